package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestDefaultClockCountsSuspend(t *testing.T) {
	client, err := New(Config{Addresses: []string{"127.0.0.1:1"}})
	if err != nil {
		t.Fatal(err)
	}
	if before, now, after := boottime.Now(), client.readClock(), boottime.Now(); now < before || now > after {
		t.Errorf("the default readClock returned %d, expected %d to %d", now, before, after)
	}
}

// The validity outlasts the test, so only the clock that counts suspend can end it.
func TestSuspendEndsAClearanceThatGoTimersWouldKeep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startGateways(t, sendThenStaySilent("event: clearance\ndata: {\"clear\": true, \"valid_for_ms\": 3600000}\n\n"))
		client.routes[0].streamTransport.HTTP2 = nil
		var now, suspendPerRead atomic.Int64
		client.readClock = func() monotonic.Time { return monotonic.Time(now.Add(suspendPerRead.Load())) }
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for clearance, err := range client.WatchClearance(ctx, "m1", "z01", LevelDelivered) {
			switch {
			case err != nil:
				t.Fatal(err)
			case clearance.Clear:
				suspendPerRead.Store(int64(2 * time.Hour))
			case suspendPerRead.Load() > 0:
				return
			}
		}
		t.Error("the watch stayed clear after a suspend of 2 h")
	})
}
