package kernwick

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// ErrRemoved is the result of [Node.WaitUntilReady] on a node that was removed from its site.
var ErrRemoved = errors.New("the node was removed from its site")

// UnknownStaleness is the staleness of a node that has not been current since it started or was suspended. It exceeds every limit.
const UnknownStaleness = time.Duration(math.MaxInt64)

const readinessPollInterval = 25 * time.Millisecond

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
	// Removed means that the node has learned that it is no longer a member of its site. It needs a new enrollment.
	Removed bool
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
	return Health{Ready: health.Ready, Staleness: health.Staleness, Relay: health.Primary, Removed: health.Removed, Problem: health.Problem}
}

// Ready returns [Health.Ready].
func (n *Node) Ready() bool { return n.Health().Ready }

// Staleness returns [Health.Staleness].
func (n *Node) Staleness() time.Duration { return n.Health().Staleness }

// WaitUntilReady returns nil once [Health.Ready] holds. Otherwise it returns [ErrRemoved], the reason why the node
// stopped, or the error of ctx wrapped with [Health.Problem]. Readiness permits no motion: [Node.Zones] decides that.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	for {
		switch health := n.Health(); {
		case health.Removed:
			return ErrRemoved
		case health.Ready:
			return nil
		case ctx.Err() != nil:
			return fmt.Errorf("the node is not ready (%s): %w", health.Problem, ctx.Err())
		}
		select {
		case <-n.daemon.Done():
			return n.daemon.Err()
		case <-ctx.Done():
		case <-time.After(readinessPollInterval):
		}
	}
}
