package clock

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/transport/health"
)

func TestDurationsKeepTheOrderThatSafetyNeeds(t *testing.T) {
	ledgertest.ExpectDurationOrders(t, []ledgertest.DurationOrder{
		{Shorter: health.MaxSilenceTimeout, Longer: VerificationTimeout,
			Consequence: "a leader keeps its quorum with voters that cannot reveal its pause"},
		{Shorter: 2 * protocol.StartReportInterval, Longer: pauseRevealTime,
			Consequence: "a clearance is sent before the devices' samples can reveal a pause"},
		{Shorter: 2 * protocol.StartReportInterval, Longer: firstReportsTime,
			Consequence: "a new leader accepts a proof before it has a sample of each device"},
		{Shorter: ClockProbeInterval, Longer: maxLeafProofInterval,
			Consequence: "a leader waits for no proof between two announcements of leaves"},
		{Shorter: 2 * protocol.StartReportInterval, Longer: clockWitnessTimeout,
			Consequence: "one lost report leaves no device as a witness"},
	})
}
