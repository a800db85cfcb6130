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

	// standbyDelay exceeds the usual round trip to a device.
	standbyDelay = 50 * time.Millisecond
	// pollTriggerDelay lets the primary's ping reach a device before the standby's, so that the poll follows the challenge.
	pollTriggerDelay = 10 * time.Millisecond
	// maxAckedPause is the longest pause that a device's link survives.
	maxAckedPause = credit.Lease
	// maxSampleInterval exceeds the time between two samples of a connected device.
	maxSampleInterval = 2*protocol.StartReportInterval + 100*time.Millisecond
	// minShortLead allows for a poll that has waited briefly on its device.
	minShortLead = 100 * time.Millisecond
	// minLongLead exceeds the time for which a poll can wait on its device, where the next poll replaces it.
	minLongLead = 600 * time.Millisecond
	// maxPollSpacing exceeds the time between two sampled polls of a running device.
	maxPollSpacing = time.Second
	// maxSuspendError is the resolution of the real-time clock by which a device may count a suspend.
	maxSuspendError = time.Second
)
