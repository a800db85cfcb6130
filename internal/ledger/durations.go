package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// removalStepInterval is the pause after a step of a removal, which leaves the voters time for other work.
const removalStepInterval = 2 * time.Millisecond

// archiveInterval is the pause after a search that found fewer than messages.MaxArchivalLength.
const archiveInterval = 100 * time.Millisecond

// For connections.go.
const (
	// connectionCheckInterval bounds the commands that changes of connections add to a site's log.
	connectionCheckInterval = time.Second
	// outageTimeout is longer than presenceTimeout, so that a failover or a restart is not recorded.
	outageTimeout = 5 * time.Second
)

// maxWatchDelay is how long a watch waits for a proposal before it starts with a read of its own.
const maxWatchDelay = 20 * time.Millisecond

// For factqueue.go.
const (
	// reportSpacing separates two rounds that only position reports start.
	reportSpacing = 10 * time.Millisecond
	// factDelay is how long ordinary facts wait for others, and the longest that urgent ones wait for the commit of earlier ones.
	factDelay = 10 * time.Millisecond
	// factSpacing separates two proposals of ordinary facts.
	factSpacing = 20 * time.Millisecond
)

// For factqueue_applied.go.
const (
	// appliedFactSpacing separates the proposals of Applied facts while no caller waits for them.
	// A proposal stalls the leader in proportion to it: 12 to 23 ms for one second (journal/decisions/closure-tail.md).
	appliedFactSpacing = 200 * time.Millisecond
	// appliedPollTimeout is how long after a request at LevelApplied its caller is assumed to poll.
	appliedPollTimeout = 10 * time.Second
)

// firstReportsTimeout lets relays find a new leader and repeat the sightings that its predecessor has not answered.
const firstReportsTimeout = 2 * protocol.StartReportInterval

// busyRetryDelay is the wait after the group has refused a proposal of the leader's own.
const busyRetryDelay = 20 * time.Millisecond

// For pagefetch.go.
const (
	// pageRequestTimeout doubles with each repetition of a request, and stays so, since the link may be slow.
	pageRequestTimeout    = time.Second
	maxPageRequestTimeout = time.Minute
)

// predecessorTimeout is how long a publish waits for the one that Publish.After names.
const predecessorTimeout = time.Second

// For presence.go.
const (
	// presenceTimeout is how long a relay's report holds. It tolerates one lost report.
	presenceTimeout = 2500 * time.Millisecond
	// maxLeaderPause is the longest gap between two turns of a leader after which every relay's last report is still recent.
	maxLeaderPause = presenceTimeout / 3
)

// provenanceTouchInterval is the least time between two changes of the provenance file's modification time.
const provenanceTouchInterval = time.Second

// reopenInterval is the least time between two attempts to reopen a replica.
const reopenInterval = time.Second

// nameCheckInterval separates the last answer of a nameCheckRound from its evaluation and the next round.
const nameCheckInterval = 250 * time.Millisecond

// resolveRetryDelay follows a round in which a call or a proposal failed.
const resolveRetryDelay = 100 * time.Millisecond

// silentVoterTimeout is the duration of the survey that precedes a recovery without the other voters.
const silentVoterTimeout = 3 * time.Second

// For tick.go.
const (
	// maxPurgeDelay bounds the batching of purges. At 150 messages a second to 60 sites, each occupies the core for about a millisecond.
	maxPurgeDelay = 250 * time.Millisecond
	// maxPurgedPeriod bounds the period of expiries that one command purges.
	maxPurgedPeriod = 2 * time.Second
)

// voterContactInterval is the period of VoterContactMessage.
const voterContactInterval = time.Second

// For voter_exclusion.go.
const (
	// exclusionTimeout bounds the delay of a removal, which may concern a stolen gateway.
	exclusionTimeout = 3 * time.Second
	// exclusionCopyTimeout is the part of it in which the other voters may still copy payloads from that gateway.
	exclusionCopyTimeout = exclusionTimeout - time.Second
	// exclusionLifetime is the time after which a voter that was not removed is added again.
	exclusionLifetime = 15 * time.Second
)

// For voter_standing.go.
const (
	// A voter that an operator must help says so after adviceDelay, which lets it find a leader first, and then periodically.
	adviceDelay    = 3 * time.Second
	adviceInterval = time.Minute
)

// For withheld_receipts.go.
const (
	// withholdingSpacing is the least time between two proposals of withholdings, which bounds Scalars.Withholdings.
	withholdingSpacing = 200 * time.Millisecond
	// withholdingRenewalAge is the age from which a further claim of a member is proposed again.
	withholdingRenewalAge = time.Second
)

// suspensionScanInterval bounds the commands that suspend leases.
const suspensionScanInterval = protocol.StartReportInterval / 2

// Registrations.
const (
	// startReportTimeout exceeds the time between two reports of a running start, which polls a little less often than relays report.
	startReportTimeout = 2*protocol.StartReportInterval + reportJitter
	// A start that has ended before a registration is not reported later than lastReportDelay after it. One that is reported
	// later probably runs, and is displaced by the new one again and again, so it gets displacedStartTimeout.
	lastReportDelay       = protocol.StartReportInterval + reportJitter
	displacedStartTimeout = 2 * time.Second
	reportJitter          = 150 * time.Millisecond
	// duplicateSpreadTimeout lets the roster with a duplicate reach every relay, which then drops that member's claims.
	duplicateSpreadTimeout = time.Second
)
