package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// node is the directory, the process and the record of one member. Only one goroutine at a time may control the process.
type node struct {
	*options
	recorder
	record.Member
	directory string
	// startedAt precedes the latest start of the process. Any goroutine may read it.
	startedAt atomic.Int64
	command   *exec.Cmd
	// exited is closed once command has ended.
	exited chan struct{}
}

// openNode installs the node of m in the data directory, unless it is there.
func openNode(o *options, m record.Member) *node {
	n := &node{options: o, recorder: openRecorder(o.recordDirectory, m.Name), Member: m, directory: filepath.Join(o.dataDirectory, m.Name)}
	if _, err := os.Stat(n.directory); err != nil {
		copyDirectory(filepath.Join(o.fleetDirectory, "nodes", m.Name), n.directory)
	}
	return n
}

func (n *node) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n *node) getStartTime() record.Timestamp { return record.Timestamp(n.startedAt.Load()) }

func (n *node) formatNodeCommand() []string {
	if n.IsReleased() {
		return []string{n.releasedBinary, "node", "--config", n.getPath("node.yaml")}
	}
	return []string{n.binary, "node", "--config", n.getPath("node.yaml")}
}

// startProcess starts a program, which is killed when ctx ends.
func (n *node) startProcess(ctx context.Context, hasNetwork bool, arguments ...string) *exec.Cmd {
	logFile, err := os.OpenFile(filepath.Join(n.recordDirectory, n.Name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	exitOnError(err)
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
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

// startNode starts `kernwick node`, as an argument of commandPrefix if that is not empty. An exit with an error is recorded.
func (n *node) startNode(ctx context.Context, commandPrefix ...string) {
	n.startedAt.Store(int64(record.GetTime()))
	command, exited := n.startProcess(ctx, true, slices.Concat(commandPrefix, n.formatNodeCommand())...), make(chan struct{})
	n.command, n.exited = command, exited
	go func() {
		defer close(exited)
		if command.Wait() != nil && command.ProcessState.Exited() {
			n.writeEvent(record.Event{Fault: &record.Fault{Interval: record.EndInterval(record.GetTime()), Action: record.ActionExit, Node: n.Name}})
		}
	}()
}

func (n *node) killNode() {
	_ = n.command.Process.Kill()
	<-n.exited
}

// pauseNode returns once every thread of the process has stopped, or the process has ended.
func (n *node) pauseNode() {
	if n.command.Process.Signal(syscall.SIGSTOP) == nil {
		for errors.Is(unix.Waitid(unix.P_PID, n.command.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
			time.Sleep(time.Millisecond)
		}
	}
}

func (n *node) resumeNode() { _ = n.command.Process.Signal(syscall.SIGCONT) }

// sleepUnreachable records that the node, which the caller has stopped or cut off, can receive nothing for duration.
func (n *node) sleepUnreachable(ctx context.Context, duration time.Duration) {
	start := record.GetTime()
	sleepFor(ctx, duration)
	n.writeEvent(record.Event{Period: &record.Period{Interval: record.EndInterval(start), Kind: record.PeriodUnreachable, Node: n.Name}})
}

// recordSocketQueue records the sum over the UDP sockets of the paused process.
func (n *node) recordSocketQueue() {
	processDirectory := fmt.Sprintf("/proc/%d/", n.command.Process.Pid)
	paths, _ := filepath.Glob(processDirectory + "fd/*")
	targets, queue := map[string]bool{}, record.SocketQueue{Node: n.Name}
	for _, path := range paths {
		target, _ := os.Readlink(path)
		targets[target] = true
	}
	for _, tableName := range []string{"net/udp", "net/udp6"} {
		table, _ := os.ReadFile(processDirectory + tableName)
		for line := range strings.Lines(string(table)) {
			// The fields are those of proc_net(5): 4 is tx_queue:rx_queue, 9 the inode and 12 the drops.
			if fields := strings.Fields(line); targets["socket:["+fields[9]+"]"] {
				_, queuedText, _ := strings.Cut(fields[4], ":")
				queuedBytes, _ := strconv.ParseInt(queuedText, 16, 64)
				dropCount, _ := strconv.Atoi(fields[12])
				queue.SocketCount, queue.QueuedBytes, queue.DropCount = queue.SocketCount+1, queue.QueuedBytes+int(queuedBytes), queue.DropCount+dropCount
			}
		}
	}
	if queue.SocketCount > 0 {
		n.writeEvent(record.Event{SocketQueue: &queue})
	}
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

// backUpData copies the data directories of nodes while all of them are paused.
func backUpData(nodes ...*node) {
	for _, n := range nodes {
		n.pauseNode()
		defer n.resumeNode()
	}
	for _, n := range nodes {
		removeDirectory(n.getPath("backup"))
		exitOnError(os.MkdirAll(n.getPath("data"), 0o700))
		exitOnError(exec.Command("cp", "-a", n.getPath("data"), n.getPath("backup")).Run())
	}
}

// replaceData gives a stopped node the backup of source, which it consumes. With a nil source, the node gets an empty disk.
func (n *node) replaceData(source *node) {
	removeDirectory(n.getPath("data"))
	if source != nil {
		exitOnError(os.Rename(source.getPath("backup"), n.getPath("data")))
	}
}
