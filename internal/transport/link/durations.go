package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

// For accept.go.
const (
	// replySpacing is the period in which one initiator gets one new reply. It is below any interval between its requests.
	replySpacing = minDialInterval / 2
)

// For admit.go.
const (
	// unlimitedWANFlightBytes overloads a slow WAN. Each sample above maxExemptQueueDelay cuts the exemption by a quarter, and each other one restores exemptionStepBytes.
	maxExemptQueueDelay = 25 * time.Millisecond
	exemptionStepBytes  = 256
)

// For airtime.go.
const (
	// maxLiveBacklog bounds the time for which patches still yield after a peak of live data.
	maxLiveBacklog = 40 * time.Millisecond
)

// For bulk.go.
const (
	// safetyMemory is how long after safety data the limits of bulk.go apply.
	safetyMemory = time.Second
	// promotedQueueDelay and backlogQueueDelay make the windows of other relays yield too.
	promotedQueueDelay = 12 * time.Millisecond
	backlogQueueDelay  = promotedQueueDelay / 3
	// maxPatchSample keeps a throttled link from dominating patchQueueDelay.
	maxPatchSample = 100 * time.Millisecond
)

// For certificates.go.
const (
	// certificateCheckInterval has no timer of its own: the keepalives of any established link cause a Flush.
	certificateCheckInterval = time.Second
	// expiryLogInterval bounds the warnings about expired peers, which dial again and again.
	expiryLogInterval = 10 * time.Second
)

// For dial.go.
const (
	minDialInterval = 100 * time.Millisecond
	maxDialInterval = 800 * time.Millisecond
	// CreditPollInterval is the period at which a dial that waits for HasLinkCredit checks it again.
	CreditPollInterval = 50 * time.Millisecond
	// The first lease is timed from the first transmission of a request. So a request
	// is repeated only for requestRepeatPeriod, and its reply is used only within replyTimeout.
	requestRepeatPeriod = 550 * time.Millisecond
	replyTimeout        = credit.Lease - 400*time.Millisecond
	// Each request costs both ends public-key operations. Dials that have gone unanswered
	// for outageDuration share a lower rate, or a crowd of nodes could keep a slow relay
	// from ever answering in time. The leaf's rate is just below leafRequestsPerSecond.
	outageDuration             = 3 * time.Second
	leafOutageRequestInterval  = 350 * time.Millisecond
	relayOutageRequestInterval = 25 * time.Millisecond
)

// For endpoint.go.
const (
	// egressBurst is the time that the node's own link needs for one burst of data that is not urgent.
	egressBurst = 4 * time.Millisecond
)

// For hedge.go.
const (
	// hedgeAdvance shortens the probe timeout for safety data on a lossy link. Its receipt usually brings the acknowledgement early.
	hedgeAdvance = recovery.MaxAckDelay / 2
)

// For incompatible.go.
const (
	// incompatibilityLifetime is how long a peer is listed after its last handshake. It covers the slowest repetition of a dial.
	incompatibilityLifetime = 10 * outageDuration
)

// For lifecycle.go.
const (
	// pacingBurst is the time that the peer's link needs for one burst of data that is not urgent.
	pacingBurst = 8 * time.Millisecond
	// longPacingBurst replaces it while no closure would wait for that burst alone.
	longPacingBurst = 2 * pacingBurst
)

// For liveness.go.
const (
	// defaultKeepalive renews both leases: each PING also acknowledges the answer to the previous one.
	defaultKeepalive = 600 * time.Millisecond
	// leaseMargin is the remaining lease at which an idle link probes. It outlasts an outage of 400 ms.
	leaseMargin      = 750 * time.Millisecond
	maxProbeInterval = 200 * time.Millisecond
	// maxOverloadProbeInterval leaves room for four probes in a lease.
	maxOverloadProbeInterval = 2 * maxProbeInterval
)

// For patch_budget.go.
const (
	budgetUpdateInterval = 10 * time.Millisecond
	// patchBurst is the time for which the budget saves tokens. It covers a late timer.
	patchBurst = 4 * time.Millisecond
	// patchIdleTimeout spans the round trips in which a link waits for its own window.
	patchIdleTimeout = 100 * time.Millisecond
	historyInterval  = 100 * time.Millisecond
	// radioFullHold spans the fluctuations of the share.
	radioFullHold = time.Second
)

// For path.go.
const (
	// searchInterval separates the path probes of a link that gets no answer.
	searchInterval = health.HeartbeatInterval
	// directProbeInterval separates those of a working tunnel.
	directProbeInterval = 5 * searchInterval
)

// For quota.go.
const (
	// After minBacklogSaturation, the delayed messages are about to become a backlog, which is bulk data.
	minBacklogSaturation = health.PromisedDelay
	// backlogSaturationHold spans the round trips in which every link with such a backlog waits for its window.
	backlogSaturationHold = health.PromisedDelay / 2
	// maxSaturationStep keeps a pause of the process from counting as a saturation.
	maxSaturationStep = 100 * time.Millisecond
)

// For receiver.go.
const (
	// ackDelay outlasts a device's fsync, so that its receipt carries the acknowledgement.
	ackDelay = 20 * time.Millisecond
)

// For reset.go.
const (
	// resetInterval is the period in which one address gets one reset, and at most maxResetCount addresses do.
	resetInterval = health.HeartbeatInterval
	maxResetCount = maxQueuedReplyCount / 2
)

// For shared_queue.go.
const (
	// The share of the patches falls by a factor of e for each queueDelayScale of the queue's average over queueAveragingTime.
	queueDelayScale    = 2 * time.Millisecond
	queueAveragingTime = 3 * time.Second
	// queueDrainTime is the time in which the share removes the present queue. It exceeds a round trip, and damps the average.
	queueDrainTime = 60 * time.Millisecond
	// offsetPeriod contains one of the pauses that drain a full radio.
	offsetPeriod = time.Second
	// maxSharedQueueDelay bounds the effect of a stall.
	maxSharedQueueDelay = 25 * time.Millisecond
	// After emptyQueueTimeout without a queue, or without a patch that waits for tokens, the share has no effect on the queue.
	emptyQueueTimeout = 100 * time.Millisecond
	// A round that lacks samples after queueRoundTimeout counts as an empty queue.
	queueRoundTimeout = 500 * time.Millisecond
)

// For slowpath.go.
const (
	// A path is slow after minSlowSampleCount consecutive samples with slowQueueDelay, which exceeds the jitter of a radio.
	slowQueueDelay     = 40 * time.Millisecond
	minSlowSampleCount = 4
	// The limit shrinks by a quarter with each sample above slowPathTargetDelay, and grows by half with each other one.
	slowPathTargetDelay = 25 * time.Millisecond
	// minBeaconDelay is below the usual beacon interval of 102 ms less ackDelay, and above the time of a datagram at 256 Kbit/s.
	minBeaconDelay = 65 * time.Millisecond
)

// For suspicion.go.
const (
	// minAlertInterval bounds the packets that a gateway with an unsteady link causes.
	minAlertInterval = health.IdlePollInterval
)

// For throttle.go.
const (
	throttleInterval = 3 * health.HeartbeatInterval
	// minThrottleDelay is below the queue that a delay window aims at.
	minThrottleDelay = 3 * time.Millisecond
)

// For tunnel.go.
const (
	// tunnelDialDelay is how long a dial goes unanswered before it also tries tunnels.
	tunnelDialDelay = 2 * minDialInterval
	// After an envelope, a forwarder dials the target for transitDialPeriod, or keeps its link for the lease of the tunnelled one.
	transitDialPeriod = 4 * minDialInterval
)
