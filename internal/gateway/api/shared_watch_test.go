package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/clearancewatch"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// watchedGateway reports state at each heartbeat. Clearance.Zone carries the time at which the response was made.
type watchedGateway struct {
	Gateway
	state      atomic.Pointer[protocol.Response]
	watchCount atomic.Int64
}

func (g *watchedGateway) Call(ctx context.Context, _ string, _ *protocol.Request, handle func(*protocol.Response) bool) error {
	const latency = 10 * time.Millisecond
	g.watchCount.Add(1)
	defer g.watchCount.Add(-1)
	for startedAt := time.Now(); ; {
		response := *g.state.Load()
		response.Elapsed = time.Since(startedAt)
		if response.Err == nil {
			response.Clearance = &protocol.Clearance{Clear: response.Clearance.Clear, ValidFor: protocol.MaxClearanceValidity, Zone: time.Now().Format(time.RFC3339Nano)}
		}
		time.Sleep(latency)
		if !handle(&response) {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(protocol.ClearanceHeartbeatInterval - latency):
		}
	}
}

func (g *watchedGateway) setClear(isClear bool) {
	g.state.Store(&protocol.Response{More: true, Clearance: &protocol.Clearance{Clear: isClear}})
}

// watcherGroup is many equal watchers of a zone that is clear at first, in a synctest bubble.
type watcherGroup struct {
	watchedGateway
	x                       *exchange
	clearCount, failedCount atomic.Int64
	watchers                sync.WaitGroup
}

func startWatcherGroup(t *testing.T, count int) *watcherGroup {
	c := &watcherGroup{}
	c.setClear(true)
	c.x = newTestExchange(&server{gateway: c}, nil, 0)
	t.Cleanup(func() {
		c.watchers.Wait()
		time.Sleep(time.Second)
		if c.watchCount.Load() != 0 {
			t.Errorf("%d ledger watches outlive their watchers", c.watchCount.Load())
		}
	})
	for range count {
		c.startWatcher(t, 0)
	}
	time.Sleep(time.Second + protocol.ClearanceHeartbeatInterval/2)
	return c
}

// startWatcher checks that no event is valid for longer than the ledger has said.
func (c *watcherGroup) startWatcher(t *testing.T, writeDuration time.Duration) {
	c.watchers.Go(func() {
		wasClear := false
		err := c.x.watchClearance(t.Context(), protocol.ClearanceQuery{}, func(event *protocol.Clearance) bool {
			madeAt, _ := time.Parse(time.RFC3339Nano, event.Zone)
			if validity := time.Since(madeAt) + event.ValidFor; validity != protocol.MaxClearanceValidity || event.IsHeartbeat && event.Clear != wasClear {
				t.Errorf("event %+v holds until %v after the ledger made it, and follows clear=%t", event, validity, wasClear)
			}
			if event.Clear && !wasClear {
				c.clearCount.Add(1)
			} else if wasClear && !event.Clear {
				c.clearCount.Add(-1)
			}
			wasClear = event.Clear
			time.Sleep(writeDuration)
			return true
		})
		if isUnavailable(err) {
			c.failedCount.Add(1)
		}
	})
}

func TestEqualWatchersShareOneLedgerWatchThatASlowOneCannotDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const watcherCount = 15_000
		c := startWatcherGroup(t, watcherCount)
		if c.watchCount.Load() != clearancewatch.MaxUnsharedWatchCount+1 || c.clearCount.Load() != watcherCount {
			t.Errorf("%d watchers are clear through %d ledger watches, expected %d through %d", c.clearCount.Load(), c.watchCount.Load(), watcherCount, clearancewatch.MaxUnsharedWatchCount+1)
		}
		c.startWatcher(t, 1100*time.Millisecond)
		time.Sleep(2 * protocol.ClearanceHeartbeatInterval)
		c.setClear(false)
		for _, expectedCount := range []int64{1, 0} {
			time.Sleep(2 * protocol.ClearanceHeartbeatInterval)
			if c.clearCount.Load() != expectedCount {
				t.Errorf("%d watchers are clear, expected %d", c.clearCount.Load(), expectedCount)
			}
		}
	})
}

func TestJoiningWatcherGetsNoStateFromBeforeItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWatcherGroup(t, clearancewatch.MaxUnsharedWatchCount+1)
		// The response for this watcher is clear, and still in flight when the next one joins.
		c.startWatcher(t, 0)
		synctest.Wait()
		c.setClear(false)
		err := c.x.watchClearance(t.Context(), protocol.ClearanceQuery{}, func(event *protocol.Clearance) bool {
			if event.Clear || event.IsHeartbeat {
				t.Errorf("first event is %+v, expected a change to not clear", event)
			}
			return false
		})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestErrorOfASharedWatchEndsAllItsWatchers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const watcherCount = clearancewatch.MaxUnsharedWatchCount + 100
		c := startWatcherGroup(t, watcherCount)
		c.state.Store(&protocol.Response{Err: &protocol.Error{Code: protocol.Unavailable}})
		time.Sleep(time.Second)
		if c.failedCount.Load() != watcherCount {
			t.Errorf("%d watchers have failed, expected %d", c.failedCount.Load(), watcherCount)
		}
	})
}
