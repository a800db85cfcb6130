package kernwick_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestWaitUntilReadyEndsOnReadinessTimeoutAndClose(t *testing.T) {
	t.Parallel()
	fleet := fleettest.Start(t, "{}")
	node := openNode(t, fleet)
	if err := node.WaitUntilReady(fleet.Context); err != nil || !node.Ready() {
		t.Fatalf("WaitUntilReady = %v with health %+v, expected a ready node", err, node.Health())
	}
	fleettest.RequireSuccess(t, errors.Join(node.Close(), fleet.Gateway.Close()))

	node = openNode(t, fleet)
	ctx, cancel := context.WithTimeout(fleet.Context, 50*time.Millisecond)
	defer cancel()
	if err := node.WaitUntilReady(ctx); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "no relay is reachable") && !strings.Contains(err.Error(), "cannot connect") {
		t.Errorf("WaitUntilReady without a gateway = %v, expected a timeout that names the problem", err)
	}
	time.AfterFunc(10*time.Millisecond, func() { _ = node.Close() })
	if err := node.WaitUntilReady(fleet.Context); !errors.Is(err, kernwick.ErrClosed) {
		t.Errorf("WaitUntilReady = %v, expected %v", err, kernwick.ErrClosed)
	}
}

func TestRemovedNodeReportsItsRemoval(t *testing.T) {
	t.Parallel()
	fleet := fleettest.StartRobot(t)
	node := openNode(t, fleet)
	fleettest.RequireSuccess(t, node.WaitUntilReady(fleet.Context))
	removal := &protocol.Request{Operation: &protocol.Remove{Name: node.Name()}}
	fleettest.RequireSuccess(t, fleet.Gateway.Call(fleet.Context, node.Site(), removal, func(*protocol.Response) bool { return false }))
	fleet.WaitUntil("Health.Removed is set", func() bool { return node.Health().Removed })
	if err := node.WaitUntilReady(fleet.Context); !errors.Is(err, kernwick.ErrRemoved) {
		t.Errorf("WaitUntilReady = %v, expected %v", err, kernwick.ErrRemoved)
	}
}
