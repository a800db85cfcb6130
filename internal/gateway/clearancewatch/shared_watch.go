package clearancewatch

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

const (
	// MaxUnsharedWatchCount is the number of a gateway's watchers that have a ledger watch of their own. A shared
	// one restarts for new watchers, which interrupts the others for a round trip to the leader.
	MaxUnsharedWatchCount = 256
)

// watchKey is equal for watchers that get the same responses. The audit log records decisions by caller.
type watchKey struct {
	site, caller string
	clearance    protocol.ClearanceQuery
	zones        protocol.ZonesQuery
}

func newWatchKey(site, caller string, request *protocol.Request) watchKey {
	if zones, isList := request.Operation.(*protocol.ZonesQuery); isList {
		return watchKey{site: site, caller: caller, zones: *zones}
	}
	return watchKey{site: site, caller: caller, clearance: *request.Operation.(*protocol.ClearanceQuery)}
}

// timedResponse is a response and the earliest time at which the leader may have made it.
type timedResponse struct {
	*protocol.Response
	madeAt time.Time
	// maxAge is the age above which the response is discarded.
	maxAge time.Duration
}

// watchSource runs one ledger watch. Each call begins with a linearizable read.
type watchSource func(ctx context.Context, handle func(timedResponse) (keepGoing bool)) error

// Table lets equal watchers share one ledger watch. The zero value is ready to use.
type Table struct {
	notifier watcherNotifier

	mutex         sync.Mutex
	unsharedCount int
	watches       map[watchKey]*sharedWatch
}

// sharedWatch is guarded by Table.mutex.
type sharedWatch struct {
	// A watcher stays in joining until the source starts again, because it must not get a state from before its request.
	watchers, joining map[*watcher]struct{}
	// stopSource ends the current run of the source, and hasAnswered means that this run has had a response.
	stopSource  context.CancelFunc
	hasAnswered bool
	latest      *protocol.Response
	// version counts the changes of the result.
	version   uint64
	renewedAt time.Time
}

// watchResponses passes the responses of source, or of an equal one, to handle. A slow handler skips to the latest.
func (s *Table) watchResponses(ctx context.Context, key watchKey, source watchSource, handle func(timedResponse) (keepGoing bool)) error {
	self := newWatcher()
	shared := s.addWatcher(ctx, key, source, self)
	defer s.removeWatcher(shared, self)
	if shared == nil {
		return source(ctx, handle)
	}
	return self.receiveUpdates(ctx, handle)
}

// addWatcher returns nil if newWatcher may run source itself.
func (s *Table) addWatcher(ctx context.Context, key watchKey, source watchSource, newWatcher *watcher) *sharedWatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A zone list can name every robot in every zone, which is too much for the leader to send to each watcher.
	if !key.zones.Watch && s.unsharedCount < MaxUnsharedWatchCount {
		s.unsharedCount++
		return nil
	}
	if s.watches == nil {
		s.watches = map[watchKey]*sharedWatch{}
	}
	shared := s.watches[key]
	if shared == nil {
		shared = &sharedWatch{watchers: map[*watcher]struct{}{}, joining: map[*watcher]struct{}{}, stopSource: func() {}}
		s.watches[key] = shared
		go func() {
			for s.runSource(context.WithoutCancel(ctx), key, shared, source) {
			}
		}()
	}
	shared.joining[newWatcher] = struct{}{}
	if shared.hasAnswered {
		shared.stopSource()
	}
	return shared
}

func (s *Table) removeWatcher(watch *sharedWatch, oldWatcher *watcher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if watch == nil {
		s.unsharedCount--
		return
	}
	delete(watch.joining, oldWatcher)
	delete(watch.watchers, oldWatcher)
	if len(watch.watchers) == 0 {
		watch.stopSource()
	}
}

// runSource admits the joining watchers and runs source once. Without watchers it removes watch instead.
func (s *Table) runSource(ctx context.Context, key watchKey, watch *sharedWatch, source watchSource) (hasRun bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mutex.Lock()
	joined := slices.Collect(maps.Keys(watch.joining))
	maps.Copy(watch.watchers, watch.joining)
	clear(watch.joining)
	watch.stopSource, watch.hasAnswered, hasRun = cancel, false, len(watch.watchers) > 0
	if !hasRun {
		delete(s.watches, key)
	}
	s.mutex.Unlock()
	if !hasRun {
		return false
	}
	err := source(ctx, func(response timedResponse) bool {
		s.distributeResponse(watch, response, joined)
		joined = nil
		return true
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() == nil {
		s.notifier.notifyWatchers(maps.Keys(watch.watchers), watchUpdate{isLast: true, err: err})
		clear(watch.watchers)
	}
	return true
}

func (s *Table) distributeResponse(watch *sharedWatch, response timedResponse, newWatchers []*watcher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if watch.latest == nil || !watch.latest.HasSameClearances(response.Response) {
		watch.version, watch.renewedAt = watch.version+1, time.Time{}
	}
	recipients := slices.Values(newWatchers)
	if time.Since(watch.renewedAt) >= minRenewalInterval {
		recipients, watch.renewedAt = maps.Keys(watch.watchers), time.Now()
	}
	s.notifier.notifyWatchers(recipients, watchUpdate{response: response, version: watch.version})
	watch.latest, watch.hasAnswered = response.Response, true
	if len(watch.joining) > 0 {
		watch.stopSource()
	}
}
