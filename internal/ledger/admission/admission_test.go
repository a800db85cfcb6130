package admission

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func TestMinimumRateCoversTheUsualLoadOfALargeSite(t *testing.T) {
	const robotCount, interval = 2500, time.Second / 11
	now := monotonic.Time(time.Hour)
	limiter := New(now, []*roster.Roster{ledgertest.NewTestRoster("s00", robotCount)}, nil, nil).deliveryLimiter
	for index := range 200 {
		now = now.Add(interval)
		limiter.ReportCongestion()
		if wait := limiter.RequestStart(now).Sub(now); wait > 0 {
			t.Fatalf("broadcast %d waits for %v, expected 0", index, wait)
		}
		limiter.RecordStart(robotCount)
	}
}
