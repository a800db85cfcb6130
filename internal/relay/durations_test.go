package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/transport/health"
)

func TestDurationsKeepTheOrderThatProgressNeeds(t *testing.T) {
	testcheck.ExpectDurationOrders(t, []testcheck.DurationOrder{
		{Shorter: health.PromisedDelay + maxBatchInterval + maxBackoff, Longer: catchUpAge,
			Consequence: "a failover puts live messages behind patches"},
	})
}
