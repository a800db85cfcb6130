package procfs

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestWaitUntilStoppedFollowsTheStateOfTheProcess(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "600")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	pid := child.Process.Pid
	if err := WaitUntilStopped(pid, 10*time.Millisecond); err == nil || errors.Is(err, os.ErrProcessDone) {
		t.Errorf("error for a running process is %v, expected a timeout", err)
	}
	if err := errors.Join(child.Process.Signal(syscall.SIGSTOP), WaitUntilStopped(pid, time.Minute), child.Process.Kill()); err != nil {
		t.Error(err)
	}
	_ = child.Wait() // It reports the kill.
	if err := WaitUntilStopped(pid, time.Minute); !errors.Is(err, os.ErrProcessDone) {
		t.Errorf("error for an exited process is %v, expected %v", err, os.ErrProcessDone)
	}
}

func TestBusyTimeIsCapacityLessIdleTime(t *testing.T) {
	earlier := ReadCPUTimes()
	if earlier.CoreCount == 0 || earlier.Idle == 0 {
		t.Fatalf("CPU times are %+v, expected cores and idle time", earlier)
	}
	later := CPUTimes{ReadAt: earlier.ReadAt.Add(time.Second), CoreCount: 4, Idle: earlier.Idle + 2*time.Second, IOWait: earlier.IOWait + time.Second/2}
	if actual, expected := later.ComputeBusyTime(earlier), 1500*time.Millisecond; actual != expected {
		t.Errorf("busy time is %v, expected %v", actual, expected)
	}
}

func TestPrivateMemoryIsPartOfThePeak(t *testing.T) {
	if memory := ReadMemory(os.Getpid()); memory.PrivateBytes == 0 || memory.PrivateBytes >= memory.PeakBytes {
		t.Errorf("memory is %+v, expected 0 < PrivateBytes < PeakBytes", memory)
	}
}
