package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

func TestDurationsKeepTheOrderThatSafetyNeeds(t *testing.T) {
	hold := core.Hold{NeedsWait: true}
	hold.RestartWait(0)
	resumeWait := time.Duration(hold.WaitEndsAt)
	testcheck.ExpectDurationOrders(t, []testcheck.DurationOrder{
		{Shorter: protocol.MaxPositionTTL * 101 / 100, Longer: resumeWait,
			Consequence: "a position of a replaced history outlasts the hold on a clock that is 1% slow"},
		{Shorter: roster.MaxStopDuration * 101 / 100, Longer: resumeWait,
			Consequence: "a robot moves on the lease of a replaced history after the hold"},
		{Shorter: credit.Lease + 2*protocol.StartReportInterval, Longer: protocol.SilenceTimeout,
			Consequence: "a copy gets the key before the start whose links it has replaced dials again and is reported"},
		{Shorter: keylock.OverlapTimeout + 2*protocol.StartReportInterval, Longer: protocol.SilenceTimeout,
			Consequence: "a key is granted before a running start can be reported as a duplicate"},
		{Shorter: protocol.StartReportInterval, Longer: firstReportsTimeout,
			Consequence: "a new leader grants a key before any relay has reported to it"},
		{Shorter: presenceTimeout, Longer: silentVoterTimeout,
			Consequence: "a report from before a voter's silence counts as a witness against a fork"},
		{Shorter: protocol.MaxClearanceValidity, Longer: silentVoterTimeout,
			Consequence: "a clearance from before a voter's silence outlasts the timeout"},
	})
}

func TestDurationsKeepTheOrderThatProgressNeeds(t *testing.T) {
	testcheck.ExpectDurationOrders(t, []testcheck.DurationOrder{
		{Shorter: 2 * protocol.ClearanceHeartbeatInterval, Longer: protocol.MaxClearanceValidity,
			Consequence: "one lost heartbeat ends the clearance of a watch"},
		{Shorter: presenceTimeout, Longer: outageTimeout, Consequence: "a failover is audited as an outage of every member"},
		{Shorter: exclusionTimeout, Longer: exclusionLifetime, Consequence: "an excluded voter is added again before its removal is sent"},
		{Shorter: withholdingRenewalAge + withholdingSpacing, Longer: core.WithheldReceiptTimeout,
			Consequence: "a withholding ends before it is renewed"},
	})
}
