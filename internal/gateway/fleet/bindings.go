package fleet

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kernwick/kernwick/internal/base/durable"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// BindingsDirectoryName is the entry of a fleet directory from which a new history restores the bindings of keys to
// machines. It has a directory for each site. That has a file for each bound key, named by its hexadecimal form, with the machine ID.
const BindingsDirectoryName = "machines"

// unfinishedBindingSuffix marks a file that is being written.
const unfinishedBindingSuffix = ".new"

// WriteBindings durably records bindings of site in the fleet directory. It deletes one whose MachineID is 0.
func WriteBindings(directory, site string, bindings []roster.Binding) error {
	siteDirectory := filepath.Join(directory, BindingsDirectoryName, site)
	if err := os.MkdirAll(siteDirectory, 0o755); err != nil {
		return err
	}
	for _, binding := range bindings {
		if err := writeBinding(filepath.Join(siteDirectory, hex.EncodeToString(binding.PublicKey[:])), binding.MachineID); err != nil {
			return err
		}
	}
	return cmp.Or(durable.SyncPath(siteDirectory), durable.SyncPath(filepath.Dir(siteDirectory)), durable.SyncPath(directory))
}

func writeBinding(path string, machineID uint64) error {
	if machineID == 0 {
		return os.RemoveAll(path)
	}
	if err := durable.WriteFile(path+unfinishedBindingSuffix, []byte(identity.FormatMachineID(machineID)+"\n"), os.O_TRUNC, 0o644); err != nil {
		return err
	}
	return os.Rename(path+unfinishedBindingSuffix, path)
}

// LoadBindings returns what WriteBindings has recorded for site.
func LoadBindings(directory, site string) (bindings []roster.Binding, err error) {
	siteDirectory := filepath.Join(directory, BindingsDirectoryName, site)
	entries, err := os.ReadDir(siteDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		key, err := hex.DecodeString(entry.Name())
		if err != nil || len(key) != len(identity.PublicKey{}) {
			continue
		}
		path := filepath.Join(siteDirectory, entry.Name())
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		machineID, err := identity.ParseMachineID(strings.TrimSpace(string(content)))
		if err != nil {
			return nil, fmt.Errorf("restore or delete %s: %w", path, err)
		}
		bindings = append(bindings, roster.Binding{PublicKey: identity.PublicKey(key), MachineID: machineID})
	}
	return bindings, nil
}

// CheckDirectory fails unless directory is a fleet directory, whose authority may be offline.
func CheckDirectory(directory string) error {
	for _, name := range []string{AuthorityFileName, AdminTokenFileName, NodesDirectoryName} {
		if _, err := os.Stat(filepath.Join(directory, name)); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s is no fleet directory: it has neither %s nor %s", directory, AuthorityFileName, NodesDirectoryName)
}
