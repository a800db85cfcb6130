package clearancewatch

import (
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestDurationsKeepTheOrderThatProgressNeeds(t *testing.T) {
	testcheck.ExpectDurationOrders(t, []testcheck.DurationOrder{
		{Shorter: maxUsualAge, Longer: MaxClearanceDelay,
			Consequence: "a response of the usual age is reported as that of a distant ledger"},
		{Shorter: minRenewalInterval, Longer: client.HeartbeatInterval,
			Consequence: "a shared watch skips heartbeats that a client expects"},
		{Shorter: MaxClearanceDelay + protocol.ClearanceHeartbeatInterval, Longer: protocol.MaxClearanceValidity,
			Consequence: "a clearance lapses before the next heartbeat arrives"},
	})
}
