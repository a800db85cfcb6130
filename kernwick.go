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
//		cursor.Advance(entry.ID) // or cursor.Skip, if the entry is not handled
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
	"encoding/hex"
	"fmt"
	"log/slog"
	"sync"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/node/config"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/engine"
)

// ErrClosed is the result of a call that overlaps or follows [Node.Close].
var ErrClosed = daemon.ErrClosed

// ErrNoRelayRole is wrapped by the error of [Open] for a relay or a gateway, unless it gets
// [github.com/kernwick/kernwick/relay.WithRole].
var ErrNoRelayRole = engine.ErrNoRelayRole

// Node is a running node. It is safe for concurrent use.
type Node struct {
	daemon   *daemon.Daemon
	suspends *suspendDetector
	// commitMutex guards the fields below, and keeps them in the order of the daemon's commits.
	commitMutex sync.Mutex
	// committedTree is the cursor of the last commit of this subscription, or nil.
	committedTree *positionTree
	// changedRanges is empty between commits.
	changedRanges inbox.Cursor
}

// Option is an optional argument of [Open].
type Option func(*settings) error

type settings = daemon.Options

// WithLogger sends the node's log to logger instead of slog.Default. The node logs under its lock, so the handler of either must not block.
func WithLogger(logger *slog.Logger) Option {
	return func(options *settings) error {
		options.Logger = logger
		return nil
	}
}

// WithCursor presents a cursor that the program stores itself, before the node confirms anything. Without it, a node
// on a replaced disk can confirm a message that the cursor has passed unhandled, and withdraws that at the first [Node.Subscribe] or [Node.Commit].
func WithCursor(cursor Cursor) Option {
	return func(options *settings) error {
		// It fails only if the node has stopped, which every later call reports.
		options.AddStartHook(func(core *daemon.Daemon) { _, _ = core.Subscribe(importCursor(cursor)) })
		return nil
	}
}

// WithRuntimeTuning sets up the whole process as `kernwick node` does, which lowers the CPU time per message.
// Go code then runs on one processor (up to four on a gateway) unless GOMAXPROCS is in the environment, and on a leaf
// a disk write that the kernel delays can stall every goroutine. [Node.Close] does not undo this.
//
// It is off by default. Use it in a program that does little besides running the node, and
// never in one whose goroutines must stop a motor in time. journal/decisions/device-build.md has the measurements.
func WithRuntimeTuning() Option {
	return func(options *settings) error {
		options.TunesRuntime = true
		return nil
	}
}

// Open starts the node that configPath describes: a node.yaml that `kernwick init`
// wrote, or its directory. It does not wait for the network, but it waits until 3 s after the node's previous start.
func Open(configPath string, options ...Option) (*Node, error) {
	var daemonOptions settings
	for _, option := range options {
		if err := option(&daemonOptions); err != nil {
			return nil, err
		}
	}
	loadConfig := config.LoadLeaf
	if daemonOptions.LoadRelayConfig != nil {
		loadConfig = daemonOptions.LoadRelayConfig
	}
	configuration, err := loadConfig(configPath)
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
	core, err := daemon.Start(configuration, daemonOptions)
	if err != nil {
		return nil, err
	}
	return &Node{daemon: core, suspends: suspends, changedRanges: inbox.Cursor{}}, nil
}

// Close waits for running decoders, stores the last commit and stops the node. It returns an error if that commit is not durable.
func (n *Node) Close() error { return n.daemon.Close() }

// ReloadCertificate adopts a renewed certificate.pem next to the node's credentials now, instead
// of within a minute. After an error the current certificate stays in use.
func (n *Node) ReloadCertificate() error { return n.daemon.ReloadCertificate() }

// Name returns the node's name in the fleet.
func (n *Node) Name() string { return n.daemon.Certificate().Name }

// Fleet returns the public key of the fleet's authority, in hexadecimal. Nodes of different fleets can have the same site and name.
func (n *Node) Fleet() string { return hex.EncodeToString(n.daemon.Config().Credentials.Authority) }

// Site returns the name of the node's site.
func (n *Node) Site() string { return n.daemon.Certificate().Site }
