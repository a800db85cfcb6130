package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/lab/emulator"
)

// Directory is the absolute path of a cluster's files:
//
//	cluster.json                the Manifest
//	emulator.state              the emulator.SharedState
//	fleet/                      what `kernwick init` would write
//	nodes/NAME/data/            the node's data directory
//	nodes/NAME/application.log  what its application was handed
//	nodes/NAME/node.log         the output of its process
//	nodes/NAME/undo/, saved/    what power_loss and rollback restore
type Directory string

// ResolveDirectory returns the canonical form of the existing directory at path.
func ResolveDirectory(path string) (Directory, error) {
	resolved, err := filepath.Abs(path)
	if err == nil {
		resolved, err = filepath.EvalSymlinks(resolved)
	}
	if err != nil {
		return "", fmt.Errorf("cluster directory %q: %w", path, err)
	}
	return Directory(resolved), nil
}

// GetManifestPath returns the path of cluster.json.
func (d Directory) GetManifestPath() string { return filepath.Join(string(d), "cluster.json") }

// GetStatePath returns the path of the emulator's shared state.
func (d Directory) GetStatePath() string { return filepath.Join(string(d), "emulator.state") }

// GetTokenPath returns the path of the file that holds Manifest.Token.
func (d Directory) GetTokenPath() string {
	return filepath.Join(d.getFleetPath(), fleet.AdminTokenFileName)
}

// GetConfigPath returns the path of the named node's configuration.
func (d Directory) GetConfigPath(name string) string {
	return fleet.GetConfigPath(d.getFleetPath(), name)
}

// GetApplicationLogPath returns the path of the named node's application log.
func (d Directory) GetApplicationLogPath(name string) string {
	return d.getNodePath(name, "application.log")
}

// GetZoneLogPath locates what the named robot knew of the zones.
func (d Directory) GetZoneLogPath(name string) string { return d.getNodePath(name, "zones.log") }

// GetDiskPaths locates the named node's disk.
func (d Directory) GetDiskPaths(name string) emulator.DiskPaths {
	return emulator.DiskPaths{Data: d.getNodePath(name, "data"), Undo: d.getNodePath(name, "undo")}
}

func (d Directory) getFleetPath() string { return filepath.Join(string(d), "fleet") }

func (d Directory) getNodesPath() string { return filepath.Join(string(d), "nodes") }

func (d Directory) getNodePath(name, entry string) string {
	return filepath.Join(d.getNodesPath(), name, entry)
}

// removeCluster removes the files of an earlier cluster, and refuses to remove any others.
func (d Directory) removeCluster() error {
	_, err := os.Lstat(d.GetStatePath())
	hasCluster := err == nil
	for _, path := range []string{d.GetManifestPath(), d.getFleetPath(), d.getNodesPath(), d.GetStatePath()} {
		if _, err := os.Lstat(path); err == nil && !hasCluster {
			return fmt.Errorf("%s exists and does not belong to a lab cluster: use another --dir", path)
		}
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}

// Manifest is the content of cluster.json.
type Manifest struct {
	// Token permits every API request.
	Token string `json:"token"`
	// TLSAuthority is the path of the CA certificate of the gateways, if any of them serves HTTPS.
	TLSAuthority string `json:"tls_ca,omitempty"`
	// Nodes is indexed as the scenario's nodes are.
	Nodes []Node `json:"nodes"`
}

// Node describes one node. The fields from PID on are set only on its own machine.
type Node struct {
	Name  string `json:"name"`
	Site  string `json:"site"`
	Class string `json:"class"`
	// Zone is the node's position at the start.
	Zone string `json:"zone"`
	// API is the base URL of a gateway.
	API     string `json:"api,omitempty"`
	UDP     string `json:"udp"`
	Machine int    `json:"machine,omitempty"`

	// PID is the process that first ran the node.
	PID            int    `json:"pid,omitempty"`
	DataDirectory  string `json:"data_directory,omitempty"`
	ApplicationLog string `json:"application_log,omitempty"`
	// Command runs the node's process in the foreground.
	Command []string `json:"command,omitempty"`
}

// ReadManifest reads cluster.json.
func (d Directory) ReadManifest() (Manifest, error) {
	var manifest Manifest
	content, err := os.ReadFile(d.GetManifestPath())
	if errors.Is(err, fs.ErrNotExist) {
		return manifest, fmt.Errorf("%s holds no cluster: %w", d, err)
	} else if err != nil {
		return manifest, err
	}
	if err := json.Unmarshal(content, &manifest); err != nil {
		return manifest, fmt.Errorf("%s: %w", d.GetManifestPath(), err)
	}
	return manifest, nil
}

// writeManifest replaces cluster.json atomically.
func (d Directory) writeManifest(manifest *Manifest) error {
	content, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	temporaryPath := d.GetManifestPath() + ".new"
	if err := os.WriteFile(temporaryPath, append(content, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, d.GetManifestPath())
}
