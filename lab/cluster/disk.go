package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/scenario"
)

// alterDisk does to the disk of a dead node what action calls for.
func (c *Cluster) alterDisk(index int, control *nodeControl, action scenario.Action) error {
	name := c.Nodes[index].Name
	paths := c.Directory.GetDiskPaths(name)
	switch action {
	case scenario.ActionPowerLoss:
		if !c.state.HasPowerLoss {
			return errors.New("the scenario lists no power_loss fault, so unsynced writes were not recorded")
		}
		control.powerLossCount++
		return emulator.ApplyPowerLoss(paths, rand.New(rand.NewPCG(c.spec.Seed, uint64(index)<<32|control.powerLossCount)))
	case scenario.ActionWipe:
		return errors.Join(os.RemoveAll(paths.Undo), os.RemoveAll(paths.Data), os.Mkdir(paths.Data, 0o700))
	case scenario.ActionRollback:
		return errors.Join(os.RemoveAll(paths.Undo), copyDirectory(c.Directory.getNodePath(name, "saved"), paths.Data))
	}
	return nil
}

// SaveDisk takes the copy of the node's data directory that a later rollback
// restores. The node may be running, as it would be during a backup. Start
// saves every disk if the scenario has a rollback. A node of another machine is skipped.
func (c *Cluster) SaveDisk(index int) error {
	control := c.controls[index]
	if control == nil {
		return nil
	}
	control.mutex.Lock()
	defer control.mutex.Unlock()
	node := &c.Nodes[index]
	if err := copyDirectory(node.DataDirectory, c.Directory.getNodePath(node.Name, "saved")); err != nil {
		return fmt.Errorf("save the disk of %s: %w", node.Name, err)
	}
	return nil
}

// copyDirectory replaces target with a copy of the regular files of source. It
// opens all of them first, so that a concurrent compaction cannot remove one midway.
func copyDirectory(source, target string) error {
	entries, err := os.ReadDir(source)
	if err != nil {
		return err
	}
	var files []*os.File
	defer func() { closeFiles(files) }()
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			continue
		}
		if file, err := os.Open(filepath.Join(source, entry.Name())); err == nil {
			files = append(files, file)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := errors.Join(os.RemoveAll(target), os.Mkdir(target, 0o700)); err != nil {
		return err
	}
	for _, file := range files {
		if err := copyFile(file, filepath.Join(target, filepath.Base(file.Name()))); err != nil {
			return err
		}
	}
	return nil
}

func copyFile(source *os.File, targetPath string) error {
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
