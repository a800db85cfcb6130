package main

import (
	"context"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const (
	gatewayFaultPeriod = 12 * time.Second
	// restartDelay is the downtime that P3 assumes.
	restartDelay = 3 * time.Second
	// actionExit records a node that ended without a signal from the host.
	actionExit faultAction = "exit"
)

// supervisor runs one node and its application, and injects its faults.
type supervisor struct {
	*options
	recorder
	node      member
	directory string
}

func runHost(ctx context.Context, o *options) {
	var supervisors []*supervisor
	for _, m := range members {
		if o.machine >= 0 && m.machine != o.machine {
			continue
		}
		s := &supervisor{o, openRecorder(o.recordDirectory, m.name), m, filepath.Join(o.dataDirectory, m.name)}
		if _, err := os.Stat(s.directory); err != nil {
			copyDirectory(filepath.Join(o.fleetDirectory, "nodes", m.name), s.directory)
		}
		supervisors = append(supervisors, s)
	}
	var group sync.WaitGroup
	for _, s := range supervisors {
		group.Go(func() { s.runNode(ctx) })
	}
	group.Wait()
}

// copyDirectory syncs only the copy, so that the unsynced writes of running nodes stay exposed to a power loss.
func copyDirectory(source, destination string) {
	exitOnError(os.MkdirAll(filepath.Dir(destination), 0o700))
	temporary := destination + ".partial"
	exitOnError(os.RemoveAll(temporary))
	exitOnError(exec.Command("cp", "-a", source, temporary).Run())
	exitOnError(exec.Command("find", temporary, "-exec", "sync", "{}", "+").Run())
	exitOnError(os.Rename(temporary, destination))
}

// removeDirectory is atomic, also in a power loss.
func removeDirectory(path string) {
	exitOnError(os.RemoveAll(path + ".removed"))
	if os.Rename(path, path+".removed") == nil {
		exitOnError(os.RemoveAll(path + ".removed"))
	}
}

// startProcess starts a kernwick command, which is killed when ctx ends.
func (s *supervisor) startProcess(ctx context.Context, hasNetwork bool, arguments ...string) *exec.Cmd {
	logFile, err := os.OpenFile(filepath.Join(s.recordDirectory, s.node.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	exitOnError(err)
	defer logFile.Close()
	command := exec.Command(s.binary, arguments...)
	command.Stderr = logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if !hasNetwork {
		command.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	exitOnError(command.Start())
	context.AfterFunc(ctx, func() { _ = command.Process.Kill() })
	return command
}

func (s *supervisor) runNode(ctx context.Context) {
	app := newApplication(s)
	var group sync.WaitGroup
	defer group.Wait()
	if s.node.class == "scanner" {
		group.Go(func() { s.consumeFiles(ctx) })
	}
	data, backup := filepath.Join(s.directory, "data"), filepath.Join(s.directory, "backup")
	for ctx.Err() == nil {
		if _, err := os.Stat(data); err == nil && s.node.class != "gateway" {
			app.probeDisk(ctx)
		}
		action := s.runUntilCrash(ctx, app)
		_, backupError := os.Stat(backup)
		if action.losesDisk() {
			removeDirectory(data)
		}
		switch {
		case action == actionKill && backupError != nil:
			exitOnError(os.MkdirAll(data, 0o700))
			copyDirectory(data, backup)
		case action == actionRestore && backupError == nil:
			exitOnError(os.Rename(backup, data))
		case action == actionReset:
			app.resetCursor()
		}
		sleepFor(ctx, restartDelay)
	}
}

// runUntilCrash runs the node through its pauses, and returns the fault that ended it.
func (s *supervisor) runUntilCrash(ctx context.Context, app *application) faultAction {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command := s.startProcess(ctx, true, "node", "--config", filepath.Join(s.directory, "node.yaml"))
	group.Go(func() {
		if command.Wait() != nil && command.ProcessState.Exited() {
			s.writeEvent(event{Fault: &fault{interval: endInterval(getTime()), Action: actionExit, Node: s.node.name}})
		}
		cancel()
	})
	switch s.node.class {
	case "robot":
		group.Go(func() { app.handleEntries(ctx) })
		group.Go(func() { app.pollZones(ctx) })
	case "scanner":
		group.Go(func() { s.runReceive(ctx) })
	}
	for {
		next := s.drawFault()
		if !sleepFor(ctx, next.Start-getTime()) {
			return actionExit
		}
		if getTime()-next.Start > time.Second {
			continue // The machine was paused, and a late fault could overlap that of another gateway.
		}
		s.writeEvent(event{Fault: &next})
		if next.Action != actionPause {
			return next.Action
		}
		_ = command.Process.Signal(syscall.SIGSTOP)
		sleepFor(ctx, next.End-getTime())
		_ = command.Process.Signal(syscall.SIGCONT)
	}
}

// drawFault returns the node's next fault. All hosts draw the same gateway for each period, and
// only each third period loses a disk, so that a ledger never lacks two disks at once.
func (s *supervisor) drawFault() fault {
	start := max(getTime(), s.start) + 5*time.Second + rand.N(80*time.Second)
	actions := []faultAction{actionKill, actionKill, actionPause, actionPause, actionWipe, actionRestore, actionReset}
	if s.node.class == "scanner" {
		actions = actions[:len(actions)-1]
	}
	if s.node.class == "gateway" {
		gateways := selectNames("", "gateway")
		period := int64(max(getTime()-s.start, 0)/gatewayFaultPeriod) + 1
		for gateways[rand.New(rand.NewPCG(uint64(s.start), uint64(period))).IntN(len(gateways))] != s.node.name {
			period++
		}
		start, actions = s.start+time.Duration(period)*gatewayFaultPeriod, []faultAction{actionKill, actionPause}
		if period%3 == 0 {
			actions = []faultAction{actionWipe, actionRestore}
		}
	}
	if start > s.start+s.faultDuration {
		start = maxTimestamp
	}
	next := fault{interval: interval{start, start + restartDelay}, Action: drawElement(actions), Node: s.node.name}
	if next.Action == actionPause {
		next.End += rand.N(6 * time.Second)
	}
	return next
}

func drawElement[T comparable](elements []T) T { return elements[rand.IntN(len(elements))] }
