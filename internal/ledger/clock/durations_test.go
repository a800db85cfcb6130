package clock

import (
	"testing"

	"github.com/kernwick/kernwick/internal/base/testcheck"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/transport/health"
)

func TestDurationsKeepTheOrderThatSafetyNeeds(t *testing.T) {
	testcheck.ExpectDurationOrders(t, []testcheck.DurationOrder{
		{Shorter: health.MaxSilenceTimeout, Longer: VerificationTimeout,
			Consequence: "a leader keeps its quorum with voters that cannot reveal its pause"},
		{Shorter: health.IdlePollInterval, Longer: protocol.ClockChallengeTimeout,
			Consequence: "a clearance is sent before a running device can poll"},
		{Shorter: 2 * protocol.StartReportInterval, Longer: maxSampleInterval,
			Consequence: "a device that dials after a pause stops counting before it can reveal that"},
		{Shorter: 2 * protocol.StartReportInterval, Longer: clockWitnessTimeout,
			Consequence: "one lost report leaves no device as a witness"},
	})
}
