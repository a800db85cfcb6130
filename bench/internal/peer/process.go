package peer

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/kernwick/kernwick/bench/internal/link"
	"github.com/kernwick/kernwick/internal/base/procfs"
)

// processGroup is the child processes of one run. They are killed when its context ends.
type processGroup struct {
	network link.Network
	// log receives the standard error of every process.
	log *os.File
	// handleExit is called for each process that ends.
	handleExit func(error)
	waiters    sync.WaitGroup
}

func (g *processGroup) buildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr = g.log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (g *processGroup) startCommand(command *exec.Cmd) error {
	started := make(chan error)
	g.waiters.Go(func() {
		// Pdeathsig fires when the starting thread ends, which it would after a network namespace had used it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := g.network.Enter(command.Start)
		if started <- err; err != nil {
			return
		}
		_ = command.Wait() // Any exit before the end of the run is a failure, and ProcessState describes it.
		g.handleExit(fmt.Errorf("%s ended during the run: %v", command, command.ProcessState))
	})
	return <-started
}

// sumProcessCPU returns the user plus system time of the processes so far.
func sumProcessCPU(processes []*os.Process) (time.Duration, error) {
	var total time.Duration
	for _, process := range processes {
		processCPU, err := procfs.ReadProcessCPU(process.Pid)
		if err != nil {
			return 0, err
		}
		total += processCPU
	}
	return total, nil
}
