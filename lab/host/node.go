package host

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/gateway/api"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/relaydaemon"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/lab/application"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/relay"
)

const (
	// pollInterval applies only until an incarnation is first ready.
	pollInterval = 50 * time.Millisecond
	// releaseTimeout bounds the wait for the exit of a killed process.
	releaseTimeout = 2 * time.Second
)

// node is one node of a cluster.
type node struct {
	name        string
	directory   cluster.Directory
	state       *emulator.SharedState
	index       int
	status      *emulator.Status
	logger      *slog.Logger
	ownsProcess bool
}

// incarnation is one start of a node.
type incarnation struct {
	*node
	daemon   *daemon.Daemon
	disk     *emulator.Disk
	reporter *emulator.CounterReporter
}

// runIncarnation runs the node until ctx ends.
func (n *node) runIncarnation(ctx context.Context) error {
	// The lab requests a kill and then reads PID, so storing PID first leaves no incarnation unnoticed.
	pid := int32(os.Getpid())
	previousPID := n.status.PID.Swap(pid)
	if n.status.IsKillRequested.Load() {
		n.status.PID.Store(0)
		return nil
	}
	current := &incarnation{node: n, reporter: emulator.NewCounterReporter(n.status)}
	startedAt := emulator.ReadClock()
	opened, err := current.openNode()
	if err != nil {
		n.status.PID.Store(previousPID) // That process may still be running the node.
		return err
	}
	defer n.status.PID.Store(0)
	tasks := []func(context.Context) error{
		func(ctx context.Context) error {
			return application.Run(ctx, opened, n.directory.GetApplicationLogPath(n.name), n.chooseCommitDelay(), current.daemon.HasEntries)
		},
		current.watchStatus,
	}
	if isRobot := n.state.Nodes[n.index].IsOnRadio; isRobot {
		tasks = append(tasks, func(ctx context.Context) error { return application.AcknowledgeZones(ctx, opened) })
		if n.state.HasClosures {
			tasks = append(tasks, func(ctx context.Context) error {
				return application.LogZones(ctx, opened, n.directory.GetZoneLogPath(n.name), startedAt)
			})
		}
	}
	if configuration := current.daemon.Config(); configuration.API.Listen.IsValid() {
		tasks = append(tasks, func(ctx context.Context) error {
			return api.Serve(ctx, relaydaemon.Wrap(current.daemon), configuration, n.logger)
		})
	}
	err = runTasks(ctx, tasks...)
	if n.status.IsKillRequested.Load() {
		_ = opened.Close() // It fails on the frozen disk.
		return err
	}
	// A failing disk is a fault that the scenario chose, and no reason for an exit code.
	if err := opened.Close(); err != nil {
		n.logger.Warn("the node did not close cleanly", "error", err)
	}
	current.reportCounters(emulator.ReadClock())
	return err
}

// chooseCommitDelay keeps the application's own syncs rare, except where a power loss should often meet one.
// The delay differs between nodes, which would otherwise all sync at once after each broadcast.
func (n *node) chooseCommitDelay() time.Duration {
	if n.state.HasPowerLoss {
		return time.Second
	}
	return 3*time.Second + rand.N(3*time.Second)
}

// openNode waits for a killed predecessor to release the data directory and the
// port, because a program that is not its parent cannot tell when that has happened.
func (i *incarnation) openNode() (*kernwick.Node, error) {
	for deadline := time.Now().Add(releaseTimeout); ; time.Sleep(pollInterval) {
		opened, err := kernwick.Open(i.directory.GetConfigPath(i.name), relay.WithRole(), i.configureDaemon)
		if isInUse := errors.Is(err, syscall.EWOULDBLOCK) || errors.Is(err, syscall.EADDRINUSE); !isInUse || time.Now().After(deadline) {
			return opened, err
		}
	}
}

// configureDaemon is a kernwick.Option.
func (i *incarnation) configureDaemon(options *daemon.Options) error {
	link := &i.state.Nodes[i.index]
	options.Logger, options.WallTime, options.TunesRuntime = i.logger, link.Faults.ReadWallClock, i.ownsProcess
	options.OnStart = func(nodeDaemon *daemon.Daemon) { i.daemon = nodeDaemon }
	options.WrapFS = func(files store.FS) store.FS {
		i.disk = emulator.NewDisk(files, link, i.directory.GetDiskPaths(i.name), i.state.HasPowerLoss)
		return i.disk
	}
	options.WrapTransport = func(socket daemon.Transport) daemon.Transport {
		transport := emulator.NewTransport(socket, i.state, i.index, i.reportCounters)
		if link.IsRelay {
			transport.StartBackgroundSender()
		}
		return transport
	}
	return nil
}

func (i *incarnation) reportCounters(now monotonic.Time) {
	counters := i.daemon.GetCounters()
	i.reporter.Report(now, emulator.Counters{
		PayloadBytes: counters.PayloadBytes, DistinctPayloadBytes: counters.DistinctPayloadBytes,
		WANPayloadBytes: counters.WANPayloadBytes, DistinctWANPayloadBytes: counters.DistinctWANPayloadBytes,
		ReceiptFrames: counters.ReceiptFrames,
	})
}

// watchStatus reports readiness, and prepares the end of the incarnation when ctx ends.
func (i *incarnation) watchStatus(ctx context.Context) error {
	// This runs at once also if the node is paused while it holds the daemon's lock.
	prepared := make(chan struct{})
	context.AfterFunc(ctx, func() {
		if i.status.IsKillRequested.Load() {
			i.disk.Freeze()
		} else {
			i.status.IsPauseRequested.Store(false)
		}
		close(prepared)
	})
	i.status.IsReady.Store(false)
	// A new node grants little credit until the grants of an earlier start have lapsed.
	warmAt := time.Now().Add(credit.ReclaimDelay)
	for ctx.Err() == nil && !i.status.IsReady.Load() {
		time.Sleep(pollInterval)
		i.status.IsReady.Store(i.daemon.GetHealth().Ready && time.Now().After(warmAt))
	}
	<-prepared
	return nil
}
