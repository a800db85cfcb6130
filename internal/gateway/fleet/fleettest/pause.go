package fleettest

import (
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/procfs"
)

// PauseProcess sends SIGSTOP to pid and waits until all its threads have stopped.
func PauseProcess(t testing.TB, pid int) {
	t.Helper()
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		t.Fatalf("send SIGSTOP to process %d: %v", pid, err)
	}
	if err := procfs.WaitUntilStopped(pid, time.Minute); err != nil {
		t.Fatal(err)
	}
}
