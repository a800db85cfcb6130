package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// LoadLeaf returns the settings and the private key of an enrolled leaf from a fleet directory. Without
// a node.yaml there, it has the settings of its class. The key is zero if only the device has it.
func LoadLeaf(directory string, leaf roster.LocatedMember, rosters []*roster.Roster) (*Member, error) {
	member := &Member{Node: Node{Name: leaf.Name, Class: leaf.Class, Labels: leaf.Labels}, Site: leaf.Site, Index: leaf.Index}
	credentialsPath := filepath.Join(GetNodeDirectory(directory, leaf.Name), config.CredentialsFileName)
	credentials, err := os.ReadFile(credentialsPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var hasKey bool
	member.PrivateKey, hasKey = config.DecodePrivateKey(credentials)
	if hasKey && config.ComputePublicKey(member.PrivateKey) != leaf.PublicKey {
		return nil, fmt.Errorf("%s has the key of another node than %s/%s, and is never overwritten", credentialsPath, leaf.Site, leaf.Name)
	}
	settings, err := config.LoadSettings(GetConfigPath(directory, leaf.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return member, member.applyStoredClass(directory, rosters)
	} else if err != nil {
		return nil, err
	}
	member.Capabilities, member.SocketDecoders, member.Listen = settings.Capabilities, settings.SocketDecoders, settings.Listen
	nodeDirectory, err := filepath.Abs(GetNodeDirectory(directory, leaf.Name))
	member.DataDirectory, member.Socket = makeRelative(nodeDirectory, settings.DataDirectory), makeRelative(nodeDirectory, settings.Socket)
	member.MachineIDPath = makeRelative(nodeDirectory, settings.MachineIDPath)
	return member, err
}

// makeRelative returns a path outside of directory unchanged.
func makeRelative(directory, path string) string {
	if relative, err := filepath.Rel(directory, path); err == nil && filepath.IsLocal(relative) {
		return relative
	}
	return path
}

func (m *Member) applyStoredClass(directory string, rosters []*roster.Roster) error {
	stored, err := LoadClasses(directory, m.Site, rosters)
	if err != nil {
		return err
	}
	class, isKnown := stored.Classes[m.Class]
	if !isKnown {
		return cmp.Or(stored.CheckKnown(m.Class), fmt.Errorf("%s has no class %q: copy the device's %s to %s", ClassesFileName, m.Class, config.FileName, GetConfigPath(directory, m.Name)))
	}
	class.Relay = false
	return class.ConfigureNode(&m.Node, yamlfile.Position{})
}
