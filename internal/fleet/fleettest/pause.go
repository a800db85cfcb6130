package fleettest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// PauseProcess sends SIGSTOP to pid and waits until /proc shows that all its threads have stopped.
// While the thread that receives the signal is in disk I/O, the others keep running and can confirm a message.
func PauseProcess(t testing.TB, pid int) {
	t.Helper()
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		t.Fatalf("send SIGSTOP to process %d: %v", pid, err)
	}
	const timeout = time.Minute
	for deadline := time.Now().Add(timeout); !isStopped(pid); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %s waiting for process %d to stop", timeout, pid)
		}
	}
}

func isStopped(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is valid.
	for _, path := range paths {
		if status, err := os.ReadFile(path); err != nil || !bytes.Contains(status, []byte("State:\tT")) {
			return false
		}
	}
	return len(paths) > 0
}
