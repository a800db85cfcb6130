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

// These bound what the handler of one call has not yet taken.
const (
	maxQueuedResponseCount = 1024
	// From backloggedCount responses and statuses, the stream of a sender pauses.
	backloggedCount = 256
	// maxQueuedStatusCount ends a stream whose leader cannot pause it. It is above the pages that can be in flight to a paused one.
	maxQueuedStatusCount = 8192
)

// ErrSlowReader ends a watch whose handler fell too far behind. Issuing the request again resumes from the current state.
var ErrSlowReader = errors.New("the reader of the stream is too slow")

// responseQueue passes responses from the core to the caller. The daemon's lock is not needed to take them.
type responseQueue struct {
	signal chan struct{}

	mutex     sync.Mutex
	responses []*protocol.Response
	// statusCount counts the statuses in the sender pages among responses.
	statusCount   int
	hasOverflowed bool
}

func (q *responseQueue) push(response *protocol.Response) {
	q.mutex.Lock()
	q.hasOverflowed = q.hasOverflowed || len(q.responses) == maxQueuedResponseCount || q.statusCount >= maxQueuedStatusCount
	if !q.hasOverflowed {
		q.responses = append(q.responses, response)
		if response.Sender != nil {
			q.statusCount += len(response.Sender.Messages)
		}
	}
	q.mutex.Unlock()
	select {
	case q.signal <- struct{}{}:
	default:
	}
}

func (q *responseQueue) isBacklogged() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.responses)+q.statusCount >= backloggedCount
}

func (q *responseQueue) takeAll() (responses []*protocol.Response, hasOverflowed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	responses, q.responses, q.statusCount = q.responses, nil, 0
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
	if request.IsSenderWatch() {
		request.IsCallerBacklogged = queue.isBacklogged
	}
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
