package clearancewatch

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/base/queue"
)

// ErrInterrupted means that the context of a watcher of a shared watch is done.
var ErrInterrupted = errors.New("watch is interrupted")

type watchUpdate struct {
	// response may be nil if isLast.
	response timedResponse
	version  uint64
	isLast   bool
	err      error
}

// watcher is one recipient of a sharedWatch.
type watcher struct {
	// updates holds the latest update that the watcher has not taken, and handled a signal that it has passed one on.
	updates chan watchUpdate
	handled chan struct{}
	// watcherNotifier.mutex guards the remaining fields.
	pending  watchUpdate
	isQueued bool
}

func newWatcher() *watcher {
	return &watcher{updates: make(chan watchUpdate, 1), handled: make(chan struct{}, 1)}
}

func (w *watcher) receiveUpdates(ctx context.Context, handle func(timedResponse) (keepGoing bool)) error {
	defer close(w.handled)
	var previous watchUpdate
	for {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrInterrupted, ctx.Err())
		case update := <-w.updates:
			response := update.response
			if response.Response != previous.response.Response && (update.isLast && update.err == nil || time.Since(response.madeAt) <= response.maxAge) {
				response.Response = response.WithHeartbeat(update.version == previous.version)
				if !handle(response) {
					return nil
				}
				previous = update
			}
			if update.isLast {
				return update.err
			}
			if len(w.handled) == 0 {
				w.handled <- struct{}{}
			}
		}
	}
}

// watcherNotifier passes updates to watchers, changes before renewals. The zero value is ready to use.
type watcherNotifier struct {
	mutex sync.Mutex
	// An entry whose watcher is not isQueued is obsolete.
	changes, renewals queue.Queue[*watcher]
	isRunning         bool
}

func (n *watcherNotifier) notifyWatchers(recipients iter.Seq[*watcher], update watchUpdate) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for recipient := range recipients {
		if update.isLast || update.version != recipient.pending.version {
			n.changes.Push(recipient)
		} else if !recipient.isQueued {
			n.renewals.Push(recipient)
		}
		if update.isLast {
			update.response, update.version = recipient.pending.response, recipient.pending.version
		}
		recipient.pending, recipient.isQueued = update, true
	}
	if !n.isRunning {
		n.isRunning = true
		go n.runBatches()
	}
}

func (n *watcherNotifier) runBatches() {
	for batch := n.startBatch(nil); len(batch) > 0; batch = n.startBatch(batch[:0]) {
		ctx, cancel := context.WithTimeout(context.Background(), notifyTimeout)
		for _, woken := range batch {
			select {
			case <-woken.handled:
			case <-ctx.Done():
			}
		}
		cancel()
	}
}

// startBatch wakes the next watchers and appends them to batch.
func (n *watcherNotifier) startBatch(batch []*watcher) []*watcher {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, waiting := range []*queue.Queue[*watcher]{&n.changes, &n.renewals} {
		for len(batch) < notifyBatchSize && waiting.Len() > 0 {
			if next := waiting.Pop(); next.isQueued {
				discardElement(next.handled)
				discardElement(next.updates)
				next.updates <- next.pending
				next.isQueued, batch = false, append(batch, next)
			}
		}
	}
	n.isRunning = len(batch) > 0
	return batch
}

func discardElement[T any](channel <-chan T) {
	select {
	case <-channel:
	default:
	}
}
