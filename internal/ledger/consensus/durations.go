package consensus

import (
	"time"

	"github.com/kernwick/kernwick/internal/transport/health"
)

// For appendbatch.go.
const (
	// batchInterval is the least time between two appends to any other follower.
	batchInterval = 50 * time.Millisecond
	// hedgeDelay is how long an entry may be uncommitted before every follower gets it.
	hedgeDelay = 5 * time.Millisecond
	// commitNoticeDelay is how long an append without entries waits for the next one, which makes it redundant.
	commitNoticeDelay = 10 * time.Millisecond
)

// For catchup.go.
const (
	// maxCatchUpDelay is the queueing delay from which a catchUpWindow shrinks. It is below leaderLease.
	maxCatchUpDelay = 100 * time.Millisecond
	// catchUpProbeInterval is how long a full window holds the next append, whose answer reveals a loss.
	catchUpProbeInterval = time.Second
)

// For coldstart.go.
const (
	// electionWait leaves time for an ordinary election if some voters did not restart.
	electionWait = 500 * time.Millisecond
	// missingVoterTimeout leaves time for a voter to coordinate, if the best log is that of a node that was being added or removed.
	missingVoterTimeout = 2 * time.Second
	// stalledElectionTimeout applies if a majority claims to be voters, and yet elects nobody.
	stalledElectionTimeout = 10 * time.Second
	// A node that joined a cold start begins no other for attemptTimeout, doubled for each attempt in a row.
	attemptTimeout = 1500 * time.Millisecond
)

// For deferral.go.
const (
	// deferredRoundSpacing is the least time between a round and the next one that only deferrable proposals start.
	deferredRoundSpacing = 25 * time.Millisecond
	// Callers that need each answer before they propose again are silent for the last idleWait of every round.
	// deferralSuspension follows maxIdleRoundCount such rounds in a row. At 150 independent proposals a second, one round in 2,000 ends such a series.
	idleWait           = deferredRoundSpacing / 2
	maxIdleRoundCount  = 4
	deferralSuspension = 1500 * time.Millisecond
)

// For demotion.go.
const (
	// demotionTimeout outlasts a reboot, which thus changes no quorum.
	demotionTimeout = time.Minute
)

// For download.go.
const (
	// fetchTimeout is how long a follower waits for a chunk before it probes. It doubles with each unanswered probe.
	fetchTimeout = time.Second
)

// For election.go.
const (
	// newLeaderPeriod outlasts the work that a change of leader causes in an overloaded site.
	newLeaderPeriod = 10 * time.Second
)

// For holdings.go.
const (
	// reportLifetime bounds the time for which a run that has ended still counts as complete.
	reportLifetime = 4 * health.HeartbeatInterval
)

// For identity.go.
const (
	// lineageTimeout is how long a run waits for a leader of its own lineage before it joins an older one.
	lineageTimeout = 2 * time.Second
)

// For node.go.
const (
	// syncTimeout is the age of an unfinished sync at which the disk counts as failing.
	syncTimeout = 2 * time.Second
	// maxBypassedSyncTime is the age of an unfinished sync from which a leader waits for it. Its slow commits then cause a handover.
	maxBypassedSyncTime = 50 * time.Millisecond
)

// For peers.go.
const (
	// statusLifetime is how long a peer counts as reachable, and its status as current.
	statusLifetime = time.Second
)

// For slowness.go.
const (
	// A leader is slow if, in slowTickLimit heartbeat intervals in a row, even the fastest entry
	// took longer to apply than both minSlowLatency and slowLatencyFactor times the usual latency.
	minSlowLatency    = 200 * time.Millisecond
	slowLatencyFactor = 4
	slowTickLimit     = 4
	// A penalty lasts minPenalty, or twice the previous one if that ended less than maxPenalty ago.
	minPenalty = 10 * time.Second
	maxPenalty = 160 * time.Second
)

// For snapshot.go.
const (
	snapshotRetryInterval = time.Second
	// laggingFollowerTimeout is the silence after which a follower no longer postpones a snapshot.
	laggingFollowerTimeout = 5 * time.Second
)
