package router

import "time"

// For histories.go.
const (
	// gatherTimeout is how long a command dials the gateways before it asks for their final reports. A command that
	// replaces a history always waits that long, so that a quorum shows and gossip brings the newest rosters.
	gatherTimeout = 2 * time.Second
	// reportTimeout bounds the wait for those reports. A voter that stays silent through both is excluded.
	reportTimeout = 1500 * time.Millisecond
	// foundingTimeout bounds the wait for the voters to store the charter, and then that for their leader.
	foundingTimeout = 10 * time.Second
	// BeginHistoryTimeout bounds the time in which a BeginHistory is answered.
	BeginHistoryTimeout    = gatherTimeout + reportTimeout + 2*foundingTimeout + time.Second
	minRestorationInterval = 2 * time.Second
	maxRestorationInterval = time.Hour
)

// For hosted.go.
const (
	// importInterval is the period at which a ledger and the directory exchange the rosters of all sites.
	importInterval = 100 * time.Millisecond
	// openRetryInterval follows an attempt to open a ledger in which a read has failed.
	openRetryInterval = time.Second
)

// For link_query.go.
const (
	// linkQueryTimeout covers a handshake and one repetition with a relay on a radio.
	linkQueryTimeout = 600 * time.Millisecond
)

// For loss.go.
const (
	lossInterval = 500 * time.Millisecond
)

// For payloadwrite.go.
const (
	pacedSliceInterval = 2 * time.Millisecond
)

// For pins.go.
const (
	// pinDuration exceeds the time from a voter's confirmation of a payload to the commit of its message.
	pinDuration = 2 * confirmationLifetime
	// maxStagingLag is how long a replica may be behind its leader and still stage payloads. It bounds the pins.
	maxStagingLag = 30 * time.Second
	// checkpointInterval is far more than a node needs, after a pause, to read the entries that were sent to it.
	checkpointInterval = time.Second
	// maxPinDuration applies to a replica that stays current.
	maxPinDuration = pinDuration + 3*checkpointInterval
)

// For probe.go.
const (
	// maxDistantRTT bounds the extension of health.StreamTimeout for a distant ledger, whose link may have been made while the gateway was throttled.
	maxDistantRTT = 700 * time.Millisecond
)

// For publication.go.
const (
	// A site that has not answered after resolveTimeout and resolveRoundTripCount round trips
	// stays unresolved. That covers one retransmission, and keeps the sender's next closure below 500 ms.
	resolveTimeout        = 150 * time.Millisecond
	resolveRoundTripCount = 2
	// confirmationLifetime is the age at which a voter must confirm a payload again, because its pin ends.
	confirmationLifetime = 10 * time.Second
	// stageInterval is the period at which voters that have not confirmed a payload are asked again.
	stageInterval = 500 * time.Millisecond
)

// For reclaim.go.
const (
	// reclaimInterval is the period of the queries, and how long a replica must be behind before the first.
	reclaimInterval = time.Second
	// storeFailureLifetime is how long a voter counts as unable to store payloads after its last report.
	storeFailureLifetime = 2 * time.Second
)

// For rosterload.go.
const (
	// rosterLoadTimeout lets a gateway serve without its site's leader, which a forced recovery needs.
	rosterLoadTimeout = 5 * time.Second
)

// For route.go.
const (
	// routeIdleTimeout is how long the links of an unused route stay open.
	routeIdleTimeout = 5 * time.Minute
	// A route links to all voters until searchHold after its leader's packets have queued for health.SwitchMargin.
	// A throttled leader stays responsive, and its notice that it was replaced can take seconds.
	// searchHold is long, because the handshakes of every site would add to the load of a busy one each time.
	searchHold = 15 * time.Second
)

// For saturation.go.
const (
	// minSaturationTime exceeds the time in which a gateway with spare CPU time sends what a stall of the ledger has held back.
	minSaturationTime = 500 * time.Millisecond
)

// For stage.go.
const (
	// stageTimeout ends a stage that the leader no longer asks for.
	stageTimeout = 4 * stageInterval
)

// For survey.go.
const (
	// surveyTimeout is how long a report of a site's health waits for a voter.
	surveyTimeout = 400 * time.Millisecond
)

// For transfer.go.
const (
	// TransferStepTimeout bounds the time in which a protocol.Transfer is answered.
	TransferStepTimeout = 6 * time.Second
	// TransferIdleTimeout ends a session whose command has disappeared.
	TransferIdleTimeout = 2 * time.Minute
)

// resumePollInterval separates the checks of whether the readers of paused streams have caught up.
const resumePollInterval = 5 * time.Millisecond
