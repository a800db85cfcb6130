package cluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kernwick/kernwick/internal/base/procfs"
)

const (
	// nodesPerProcessor sets GOMAXPROCS for a shared process.
	nodesPerProcessor = 64
	// maxCrashOutputBytes bounds what a crash report quotes of the process's output.
	maxCrashOutputBytes = 2048
)

// process runs one command, over any number of incarnations.
type process struct {
	command        []string
	nodes          []int
	logPath        string
	isDetached     bool
	isGateway      bool
	inheritedFiles []*os.File
	// cores is the CPU affinity, or nil for that of the lab.
	cores []int

	mutex sync.Mutex
	// running is nil between incarnations.
	running   *incarnation
	isStopped bool
	// usage has the CPU time of the incarnations that exited, and the peaks of all.
	usage   processUsage
	crashes []string
}

type incarnation struct {
	child *os.Process
	// exited is closed after the exit has been recorded.
	exited         chan struct{}
	isExitExpected bool
}

// allowThreads raises the runtime's limit, since waiting for a child takes one thread.
func allowThreads(processCount int) {
	const defaultMaxThreads = 10000
	debug.SetMaxThreads(defaultMaxThreads + processCount)
}

func (p *process) isShared() bool { return len(p.nodes) > 1 }

// start begins an incarnation, unless one is running or the cluster has stopped.
func (p *process) start() (pid int, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped || p.running != nil {
		return 0, nil
	}
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	command := exec.Command(p.command[0], p.command[1:]...)
	command.Stdout, command.Stderr, command.ExtraFiles = log, log, p.inheritedFiles
	command.SysProcAttr = p.newAttributes()
	if !p.isGateway {
		// A lone node would choose this itself, but only after the runtime has allocated state for every CPU.
		command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", 1+len(p.nodes)/nodesPerProcessor))
	}
	if err := p.startScheduled(command); err != nil {
		return 0, fmt.Errorf("start %s: %w", p.command[len(p.command)-1], err)
	}
	p.running = &incarnation{child: command.Process, exited: make(chan struct{})}
	go p.recordExit(command, p.running)
	return command.Process.Pid, nil
}

func (p *process) recordExit(command *exec.Cmd, ended *incarnation) {
	err := command.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if state := command.ProcessState; state != nil {
		p.usage.cpu += state.UserTime() + state.SystemTime()
		// A signal from the lab is expected. An exit code is not, even during a stop.
		if !ended.isExitExpected || state.ExitCode() > 0 {
			p.crashes = append(p.crashes, fmt.Sprintf("%s; %s has: %s", state, p.logPath, readCrashOutput(p.logPath)))
		}
	} else {
		p.crashes = append(p.crashes, err.Error())
	}
	p.running = nil
	close(ended.exited)
}

// readCrashOutput returns the start of the last panic in the log at path, or else the end of the log.
func readCrashOutput(path string) string {
	const searchedBytes = 1 << 20
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-searchedBytes, io.SeekEnd) // It fails for a shorter file, which is then read whole.
	content, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	output := string(content)
	start := max(strings.LastIndex(output, "panic: "), strings.LastIndex(output, "fatal error: "))
	if start < 0 {
		start = max(0, len(output)-maxCrashOutputBytes)
	}
	return strings.TrimSpace(output[start:min(len(output), start+maxCrashOutputBytes)])
}

// sendSignal does nothing between incarnations.
func (p *process) sendSignal(signal syscall.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return nil
	}
	if err := p.running.child.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send %s to process %d: %w", signal, p.running.child.Pid, err)
	}
	return nil
}

// pause returns once every thread of the running incarnation has stopped, or it has exited.
func (p *process) pause() error {
	pid, isRunning := p.getPID()
	if err := p.sendSignal(syscall.SIGSTOP); err != nil || !isRunning {
		return err
	}
	if err := procfs.WaitUntilStopped(pid, pauseTimeout); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// expectExit returns a channel that is closed once no incarnation is running.
func (p *process) expectExit() <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		exited := make(chan struct{})
		close(exited)
		return exited
	}
	p.usage.samplePeaks(p.running.child.Pid)
	p.running.isExitExpected = true
	return p.running.exited
}

func (p *process) kill() error {
	exited := p.expectExit()
	if err := p.sendSignal(syscall.SIGKILL); err != nil {
		return err
	}
	<-exited
	return nil
}

// stop ends the process in an orderly way, and for good.
func (p *process) stop() error {
	p.mutex.Lock()
	p.isStopped = true
	p.mutex.Unlock()
	exited := p.expectExit()
	if err := errors.Join(p.sendSignal(syscall.SIGTERM), p.sendSignal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-exited:
		return nil
	case <-time.After(stopTimeout):
		return p.kill()
	}
}

func (p *process) getPID() (pid int, isRunning bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return 0, false
	}
	return p.running.child.Pid, true
}

func (p *process) isRunning() bool {
	_, isRunning := p.getPID()
	return isRunning
}

func (p *process) listCrashes() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.crashes)
}
