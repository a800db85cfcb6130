package cluster

import (
	"io/fs"
	"path/filepath"

	"github.com/kernwick/kernwick/internal/base/procfs"
)

// Resources is what one node holds at one instant.
type Resources struct {
	Class string
	// PrivateBytes is its share of its process's anonymous resident memory.
	PrivateBytes uint64
	// DiskBytes is the total length of the files in its data directory.
	DiskBytes uint64
}

// ListResources measures each local node whose process is running or paused.
func (c *Cluster) ListResources() (nodes []Resources) {
	for _, measured := range c.processes {
		pid, isRunning := measured.getPID()
		if !isRunning {
			continue
		}
		privateBytes := procfs.ReadMemory(pid).PrivateBytes / uint64(len(measured.nodes))
		for _, index := range measured.nodes {
			nodes = append(nodes, Resources{c.Nodes[index].Class, privateBytes, measureDirectory(c.Nodes[index].DataDirectory)})
		}
	}
	return nodes
}

// measureDirectory skips the files that the node removes meanwhile.
func measureDirectory(path string) (totalBytes uint64) {
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				totalBytes += uint64(info.Size())
			}
		}
		return nil
	})
	return totalBytes
}
