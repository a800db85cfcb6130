package fleet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// LoadLeaf returns the settings and the private key of an enrolled leaf from a fleet directory. The key is zero if only the device has it.
func LoadLeaf(directory string, leaf roster.LocatedMember) (*Member, error) {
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
	if err := checkCertifiedKeys(GetNodeDirectory(directory, leaf.Name), leaf); err != nil && !hasKey {
		return nil, err
	}
	settings, err := config.LoadSettings(GetConfigPath(directory, leaf.Name))
	if errors.Is(err, fs.ErrNotExist) {
		// The settings of its class could lack a decoder of the leaf, which would then confirm messages that it cannot use.
		return nil, fmt.Errorf("the settings of %s are unknown: copy the device's %s to %s", leaf.Name, config.FileName, GetConfigPath(directory, leaf.Name))
	} else if err != nil {
		return nil, err
	}
	member.Capabilities, member.SocketDecoders, member.Listen = settings.Capabilities, settings.SocketDecoders, settings.Listen
	nodeDirectory, err := filepath.Abs(GetNodeDirectory(directory, leaf.Name))
	member.DataDirectory, member.Socket = makeRelative(nodeDirectory, settings.DataDirectory), makeRelative(nodeDirectory, settings.Socket)
	member.MachineIDPath = makeRelative(nodeDirectory, settings.MachineIDPath)
	return member, err
}

// checkCertifiedKeys fails if nodeDirectory belongs to an earlier member with the name of leaf.
func checkCertifiedKeys(nodeDirectory string, leaf roster.LocatedMember) error {
	for _, name := range []string{config.CredentialsFileName, TransferFileName} {
		content, err := os.ReadFile(filepath.Join(nodeDirectory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if key, found := config.DecodeCertifiedKey(content); found && key != leaf.PublicKey {
			return fmt.Errorf("%s belongs to another node than %s/%s: move it away, and copy the device's %s there", nodeDirectory, leaf.Site, leaf.Name, config.FileName)
		}
	}
	return nil
}

// makeRelative returns a path outside of directory unchanged.
func makeRelative(directory, path string) string {
	if relative, err := filepath.Rel(directory, path); err == nil && filepath.IsLocal(relative) {
		return relative
	}
	return path
}
