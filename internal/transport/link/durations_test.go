package link

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

func TestDurationsKeepTheOrderThatSafetyNeeds(t *testing.T) {
	testcheck.ExpectDurationOrders(t, []testcheck.DurationOrder{
		{Shorter: replyTimeout, Longer: credit.Lease,
			Consequence: "a late reply opens a link whose first lease has lapsed"},
		{Shorter: credit.FullWindowLease, Longer: credit.Lease,
			Consequence: "a sender fills a leaf's window until the end of its lease"},
	})
}

func TestDurationsKeepTheOrderThatProgressNeeds(t *testing.T) {
	testcheck.ExpectDurationOrders(t, []testcheck.DurationOrder{
		{Shorter: requestRepeatPeriod, Longer: replyTimeout,
			Consequence: "the reply to the last repetition of a request is discarded"},
		{Shorter: 2*defaultKeepalive + leaseMargin, Longer: credit.Lease,
			Consequence: "an idle link probes for its lease although every PING is answered"},
		{Shorter: ackDelay, Longer: recovery.MaxAckDelay,
			Consequence: "a sender probes for an acknowledgement that is only delayed"},
	})
}
