package relaydaemon

import (
	"context"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/engine"
)

// maxBackgroundContenderCount bounds the background requests in front of any other event at the lock. That many share one Advance.
const maxBackgroundContenderCount = daemon.MaxDeferredCount

// isBackground reports whether request is a listing, or has a payload below the priority safety.
func isBackground(request *protocol.Request) bool {
	return request.GetContent().Priority != message.Safety || request.IsListing()
}

// requestGate admits requests to the daemon's lock.
type requestGate struct {
	runTurn func(handle func(monotonic.Time, *engine.Engine)) error
	// backgroundSlots has an element for each goroutine that has a background request and waits for the lock or holds it.
	backgroundSlots chan struct{}
}

// runRequestTurn is runTurn for the start of request. Background requests queue for the lock separately.
func (g *requestGate) runRequestTurn(ctx context.Context, request *protocol.Request, handle func(monotonic.Time, *engine.Engine)) error {
	if isBackground(request) {
		select {
		case g.backgroundSlots <- struct{}{}:
			defer func() { <-g.backgroundSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return g.runTurn(handle)
}
