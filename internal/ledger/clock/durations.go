package clock

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

const (
	// clockSyncInterval bounds the drift of a follower's upper clock, and clockRetryInterval spaces failed attempts.
	clockSyncInterval  = 10 * time.Second
	clockRetryInterval = 500 * time.Millisecond
	// maxClockRoundTrip is the slowest exchange that may replace a usable bound.
	maxClockRoundTrip = 500 * time.Millisecond

	// maxPollDelay bounds the time from a device's reading of its clock to the arrival of that poll.
	maxPollDelay = credit.Lease
	// Two samples are consistent if their tokens and their dates differ equally, within sampleTolerance.
	sampleTolerance = 3 * protocol.StartReportInterval
	// clockWitnessTimeout is how long a device counts among the witnesses after a sample.
	clockWitnessTimeout = 2 * time.Second

	// ClockProbeInterval is how long a voter whose clock has stopped cannot reveal that this one's has stopped too.
	ClockProbeInterval = time.Second
	// verificationProbeInterval applies while a new run waits to join the quorum, and until each voter has been heard.
	verificationProbeInterval = 100 * time.Millisecond

	// VerificationTimeout outlasts the time for which a leader continues without a quorum.
	VerificationTimeout = 1500 * time.Millisecond

	// pauseRevealTime covers a device's new link and two reports.
	pauseRevealTime = 2500 * time.Millisecond
	// maxLeafProofInterval exceeds the time between two acknowledgements of an idle link, and ClockProbeInterval.
	maxLeafProofInterval = 1500 * time.Millisecond
	// A leader without a proof or an announcement of leaves within maxLeafProofAge has no leaf to ask.
	maxLeafProofAge = pauseRevealTime + maxLeafProofInterval
	// LeafPingInterval separates the pings for one request.
	LeafPingInterval = 50 * time.Millisecond
	// firstReportsTime covers the two reports in which a new leader gets a sample of each connected device.
	firstReportsTime = 2*protocol.StartReportInterval + 100*time.Millisecond
	// After maxLeaderlessTime, a link that opened after a pause may give a proof before firstReportsTime ends.
	maxLeaderlessTime = 1500 * time.Millisecond
)
