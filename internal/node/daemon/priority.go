package daemon

import (
	"context"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxBackgroundContenderCount bounds the background requests in front of any other event at the lock. That many share one Advance.
const maxBackgroundContenderCount = maxDeferredCount

// isBackground reports whether request is a listing, or a publish below the priority safety.
func isBackground(request *ledger.Request) bool {
	return request.Publish != nil && request.Publish.Priority != message.Safety ||
		request.Members != nil || request.List != nil || request.Peers != nil || request.Audit != nil
}

// runRequestTurn is runTurn for the start of request. Background requests queue for the lock separately.
func (d *Daemon) runRequestTurn(ctx context.Context, request *ledger.Request, handle func(now monotonic.Time)) error {
	if isBackground(request) {
		select {
		case d.backgroundSlots <- struct{}{}:
			defer func() { <-d.backgroundSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return d.runTurn(handle)
}
