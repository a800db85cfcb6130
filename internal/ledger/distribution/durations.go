package distribution

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

const (
	// idlePollInterval is the period at which a site is asked for its plans. Only a new history of that site takes one from it.
	idlePollInterval = 5 * time.Second
	// rolloutPollInterval replaces it while a rollout is running.
	rolloutPollInterval = 500 * time.Millisecond
	// reportTimeout is how late a report may be until its site is unknown. It exceeds a failover.
	reportTimeout = 3 * time.Second
	// stageInterval is the period of admissions, and of the decisions about a running rollout.
	stageInterval = rolloutPollInterval / 2
	// soakCommitInterval is how much of a soak a leader counts before it commits that. A change of leader loses the rest.
	soakCommitInterval = time.Second
	// retryDelay follows a refusal.
	retryDelay = time.Second
)

// getPollInterval returns the period of the polls for an artifact whose active rollout, which may be nil, is rollout.
func getPollInterval(rollout *protocol.Rollout) time.Duration {
	if rollout != nil && rollout.State == protocol.RolloutRunning {
		return rolloutPollInterval
	}
	return idlePollInterval
}
