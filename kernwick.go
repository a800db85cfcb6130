// Package kernwick embeds a Kernwick node in a Go program, which then reads each
// message that targets the device once, in its sender's order.
//
//	node, err := kernwick.Open("/etc/kernwick/node.yaml")
//	...
//	cursor, _ := node.Committed()
//	subscription, err := node.Subscribe(cursor)
//	...
//	for {
//		entry, err := subscription.Next(ctx)
//		...
//		handle(entry)
//		cursor.Advance(entry.ID)
//		err = node.Commit(cursor)
//	}
//
// After a crash, delivery resumes at the cursor that the program presents. To
// handle each entry exactly once, store the cursor atomically with the effects:
// in the program's own transaction, or with [Node.CommitState].
//
// An entry may be a gap notice: assume the worst of the messages that it stands for.
//
// A robot may move only while [Node.Zones] allows it.
package kernwick

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/engine"
)

// ErrClosed is the result of a call that overlaps or follows [Node.Close].
var ErrClosed = daemon.ErrClosed

// UnknownStaleness is the staleness of a node that has not been current since it started or was suspended. It exceeds every limit.
const UnknownStaleness = time.Duration(math.MaxInt64)

// Node is a running node. It is safe for concurrent use.
type Node struct {
	daemon     *daemon.Daemon
	suspends   *suspendDetector
	lastCommit atomic.Pointer[commitResult]
}

// Option is an optional argument of [Open].
type Option func(*daemon.Options) error

// WithLogger sends the node's log to logger instead of slog.Default.
func WithLogger(logger *slog.Logger) Option {
	return func(options *daemon.Options) error {
		options.Logger = logger
		return nil
	}
}

// WithCursor presents a cursor that the program stores itself, before the node confirms anything. Without it, a node
// on a replaced disk learns of the cursor's gaps only from the first [Node.Subscribe] or [Node.Commit].
func WithCursor(cursor Cursor) Option {
	return func(options *daemon.Options) error {
		options.AddStartHook(func(started *daemon.Daemon) { (&Node{daemon: started}).presentCursor(cursor) })
		return nil
	}
}

// Open starts the node that configPath describes: a node.yaml that `kernwick init`
// wrote, or its directory. It does not wait for the network.
func Open(configPath string, options ...Option) (*Node, error) {
	var daemonOptions daemon.Options
	for _, option := range options {
		if err := option(&daemonOptions); err != nil {
			return nil, err
		}
	}
	configuration, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	if err := engine.CheckRole(&configuration.Credentials.Certificate, daemonOptions.RelayProvider); err != nil {
		return nil, fmt.Errorf("%w: pass relay.WithRole() of package github.com/kernwick/kernwick/relay to kernwick.Open", err)
	}
	if err := requireDecoders(configuration.SocketDecoders, daemonOptions.Decoders); err != nil {
		return nil, err
	}
	suspends := newSuspendDetector(openSuspendCounter())
	started, err := daemon.Start(configuration, daemonOptions)
	if err != nil {
		return nil, err
	}
	return &Node{daemon: started, suspends: suspends}, nil
}

// Close waits for running decoders, stores the last commit and stops the node.
func (n *Node) Close() error { return n.daemon.Close() }

// ReloadCertificate adopts a renewed certificate.pem next to the node's credentials now, instead
// of within a minute. After an error the current certificate stays in use.
func (n *Node) ReloadCertificate() error { return n.daemon.ReloadCertificate() }

// Name returns the node's name in the fleet.
func (n *Node) Name() string { return n.daemon.Certificate().Name }

// Site returns the name of the node's site.
func (n *Node) Site() string { return n.daemon.Certificate().Site }

// Health is the state of a node at one instant.
type Health struct {
	// Ready means that the node has registered this start with its site, and holds
	// every retained safety message that targets it. The program may not have read them yet.
	Ready bool
	// Staleness is the time since the node last knew that it held every safety message
	// that its site had accepted for it, or UnknownStaleness. It counts suspend.
	Staleness time.Duration
	// Relay is the name of the primary relay, or empty.
	Relay string
	// Problem explains why the node is not ready, for a log.
	Problem string
}

// Health returns the node's current state.
func (n *Node) Health() Health {
	askedAt := boottime.Now()
	health := n.daemon.GetHealth()
	if health.Staleness >= wire.UnknownAge {
		health.Staleness = UnknownStaleness
	} else if n.suspends.hasSuspendedSince(askedAt.Add(-health.Staleness)) {
		health.Staleness, health.Problem = UnknownStaleness, cmp.Or(health.Problem, suspendProblem)
	}
	return Health{Ready: health.Ready, Staleness: health.Staleness, Relay: health.Primary, Problem: health.Problem}
}

// Ready returns [Health.Ready].
func (n *Node) Ready() bool { return n.Health().Ready }

// Staleness returns [Health.Staleness].
func (n *Node) Staleness() time.Duration { return n.Health().Staleness }
