package uplink

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// Monitor polls one relay and derives from the answers how current that relay
// and this node are. Ages are counted from the moment of the poll, so a delayed
// answer, or a pause of either node, can only make the result more conservative.
// The zero value is ready to use.
type Monitor struct {
	// polledAt is the time of the last poll that asked for a prompt answer, and tokenAt that of the last poll.
	polledAt, tokenAt monotonic.Time
	// deferredAnswerAt is when the answer to a deferred poll last arrived.
	deferredAnswerAt monotonic.Time
	// unansweredSince is the time of the oldest poll since the last answer, or 0.
	unansweredSince monotonic.Time
	// answeredPollAt is the time of the latest poll that was answered.
	answeredPollAt monotonic.Time
	age, usualAge  time.Duration
	peerCurrentAt  monotonic.Time
	// requiredCurrentAt is 0, or a time at which the relay must have been current to be fresh.
	requiredCurrentAt monotonic.Time
}

// GetNextPollTime returns when the next poll is due. The answer to a deferred
// poll postpones it, unless that answer was held up for longer than interval.
func (m *Monitor) GetNextPollTime(interval time.Duration) monotonic.Time {
	if m.polledAt == 0 {
		return 0
	}
	return max(m.polledAt, min(m.deferredAnswerAt, m.answeredPollAt.Add(interval))).Add(interval)
}

// StartPoll records a poll and returns its token.
func (m *Monitor) StartPoll(now monotonic.Time) uint64 {
	m.polledAt = now
	if m.unansweredSince == 0 {
		m.unansweredSince = now
	}
	return m.issueToken(now)
}

// issueToken alone starts a deferred poll, which the relay may answer whenever it next sends.
func (m *Monitor) issueToken(now monotonic.Time) uint64 {
	m.tokenAt = now
	return uint64(now) / uint64(time.Microsecond)
}

// HandleStatus records an answer. A further answer to the same poll can only lower the peer age.
func (m *Monitor) HandleStatus(now monotonic.Time, status wire.Status) {
	polledAt := monotonic.Time(status.Token) * monotonic.Time(time.Microsecond)
	if polledAt > m.tokenAt {
		return
	}
	if status.PeerAge < wire.UnknownAge {
		m.peerCurrentAt = max(m.peerCurrentAt, polledAt.Add(-status.PeerAge))
	}
	if polledAt <= m.answeredPollAt {
		return
	}
	if m.answeredPollAt == 0 {
		m.usualAge = maxUsualAge
	}
	m.answeredPollAt = polledAt
	if m.polledAt.Sub(polledAt) >= time.Microsecond {
		m.unansweredSince = max(m.unansweredSince, polledAt)
	} else {
		m.unansweredSince = 0
	}
	if polledAt > m.polledAt {
		m.deferredAnswerAt = now
	}
	// The usual age follows a lower age at once and a higher one slowly.
	m.age = status.RelayAge
	m.usualAge = min(m.age, m.usualAge+10*time.Millisecond, maxUsualAge)
}

// PeerCurrentAt returns the latest time at which this node was current according to the relay, or 0.
func (m *Monitor) PeerCurrentAt() monotonic.Time { return m.peerCurrentAt }

// IsFresh reports whether the relay answers promptly and follows the ledger as closely as it usually does.
func (m *Monitor) IsFresh(now monotonic.Time) bool {
	isLate := m.unansweredSince != 0 && now.Sub(m.unansweredSince) > staleMargin
	return m.answeredPollAt != 0 && !isLate && !m.isBehind()
}

// isBehind reports whether the last answer shows that the relay does not follow the ledger.
func (m *Monitor) isBehind() bool {
	return m.age > m.usualAge+staleMargin || m.requiredCurrentAt != 0 && m.getRelayCurrentAt() < m.requiredCurrentAt
}

func (m *Monitor) getRelayCurrentAt() monotonic.Time { return m.answeredPollAt.Add(-m.age) }

// getUnansweredTime returns the age of the oldest poll since the last answer, or 0.
func (m *Monitor) getUnansweredTime(now monotonic.Time) time.Duration {
	if m.unansweredSince == 0 {
		return 0
	}
	return now.Sub(m.unansweredSince)
}
