package cluster

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kernwick/kernwick/internal/base/procfs"
)

// listNodeArguments returns the arguments that every node process of the cluster starts with. Node names follow them.
func (d Directory) listNodeArguments() []string { return []string{"lab", "node", "--dir", string(d)} }

// findProcesses returns the node processes of the cluster, whoever started them.
func (d Directory) findProcesses() ([]int, error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, fmt.Errorf("the lab needs Linux: %w", err)
	}
	expected := strings.Join(d.listNodeArguments(), "\x00") + "\x00"
	var pids []int
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		commandLine, _ := os.ReadFile("/proc/" + entry.Name() + "/cmdline") // The process may have exited.
		if _, arguments, _ := strings.Cut(string(commandLine), "\x00"); strings.HasPrefix(arguments, expected) {
			pids = append(pids, pid)
		}
	}
	return pids, nil
}

// StopProcesses ends every node process of the cluster, paused and restarted
// ones too, and returns their number. It keeps the cluster's files.
func (d Directory) StopProcesses() (processCount int, err error) {
	pids, err := d.findProcesses()
	if err != nil {
		return 0, err
	}
	processCount = len(pids)
	for _, signals := range [][]syscall.Signal{{syscall.SIGTERM, syscall.SIGCONT}, {syscall.SIGKILL}} {
		for _, signal := range signals {
			for _, pid := range pids {
				if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
					return 0, fmt.Errorf("send %s to process %d: %w", signal, pid, err)
				}
			}
		}
		for deadline := time.Now().Add(stopTimeout); len(pids) > 0 && time.Now().Before(deadline); {
			time.Sleep(pollInterval)
			pids = slices.DeleteFunc(pids, procfs.HasExited)
		}
	}
	if len(pids) > 0 {
		return 0, fmt.Errorf("processes %v are still running after SIGKILL", pids)
	}
	return processCount, nil
}
