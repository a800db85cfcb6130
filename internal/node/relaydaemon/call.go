package relaydaemon

import (
	"context"
	"errors"
	"sync"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/parallelism"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
)

// maxQueuedResponseCount bounds the responses of one call that its handler has not yet taken.
const maxQueuedResponseCount = 1024

// ErrSlowReader ends a watch whose handler fell too far behind. Issuing the request again resumes from the current state.
var ErrSlowReader = errors.New("the reader of the stream is too slow")

// responseQueue passes responses from the core to the caller. The daemon's lock is not needed to take them.
type responseQueue struct {
	signal chan struct{}

	mutex         sync.Mutex
	responses     []*protocol.Response
	hasOverflowed bool
}

func (q *responseQueue) push(response *protocol.Response) {
	q.mutex.Lock()
	q.hasOverflowed = q.hasOverflowed || len(q.responses) == maxQueuedResponseCount
	if !q.hasOverflowed {
		q.responses = append(q.responses, response)
	}
	q.mutex.Unlock()
	select {
	case q.signal <- struct{}{}:
	default:
	}
}

func (q *responseQueue) takeAll() (responses []*protocol.Response, hasOverflowed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	responses, q.responses = q.responses, nil
	return responses, q.hasOverflowed
}

// isLongListing excludes the peers of a message to one zone, which clients read often. Each change of the processor count stops the world.
func isLongListing(request *protocol.Request, response *protocol.Response) bool {
	const minLongPeerCount = 1000
	return request.IsListing() && (response.Peers == nil || len(response.Peers.Peers) >= minLongPeerCount)
}

// Call sends request to the ledger of site, and calls handle with each response,
// on the caller's goroutine. It returns nil after a response without More, or
// when handle returns false; a failed request is a response with Err. Otherwise
// it returns the error of ctx, ErrSlowReader or the reason why the node stopped.
func (d *Daemon) Call(ctx context.Context, site string, request *protocol.Request, handle func(*protocol.Response) (keepGoing bool)) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	queue := &responseQueue{signal: make(chan struct{}, 1)}
	var cancel func()
	start := func(now monotonic.Time, core *engine.Engine) {
		cancel = relayrole.Engine{Engine: core}.Call(now, site, request, queue.push)
	}
	if err := d.requests.runRequestTurn(ctx, request, start); err != nil {
		return err
	}
	isFinished := false
	defer func() {
		if !isFinished {
			_ = d.RunEngineTurn(func(monotonic.Time, *engine.Engine) { cancel() }) // A stopped node has no calls left.
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-d.Done():
			return d.Err()
		case <-queue.signal:
		}
		responses, hasOverflowed := queue.takeAll()
		for _, response := range responses {
			isFinished = !response.More
			if isLongListing(request, response) {
				parallelism.Reserve()() // The processors remain until the next sample, and thus for the caller's conversion to JSON.
			}
			if !handle(response) || isFinished {
				return nil
			}
		}
		if hasOverflowed {
			return ErrSlowReader
		}
	}
}
