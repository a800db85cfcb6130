package clearancewatch

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestWatchersOfAZoneListShareOneLedgerWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watches Table
		var sourceCount atomic.Int64
		source := func(ctx context.Context, _ func(timedResponse) bool) error {
			sourceCount.Add(1)
			<-ctx.Done()
			return ctx.Err()
		}
		key := newWatchKey("s00", "dashboard", &protocol.Request{Operation: &protocol.ZonesQuery{Watch: true}})
		for range 3 {
			go func() {
				_ = watches.watchResponses(t.Context(), key, source, func(timedResponse) bool { return true })
			}()
		}
		synctest.Wait()
		if count := sourceCount.Load(); count != 1 {
			t.Errorf("3 watchers have %d ledger watches, expected 1", count)
		}
	})
}
