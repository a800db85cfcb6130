package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

const (
	// connectionCheckInterval bounds the commands that changes of connections add to a site's log.
	connectionCheckInterval = time.Second
	// outageTimeout is longer than presenceTimeout, so that a failover or a restart is not recorded.
	outageTimeout = 5 * time.Second
)

// RecordConnections writes to the audit log which members the leader no longer hears, and which it hears again.
// Only the leader proposes it.
type RecordConnections struct {
	Unreachable, Connected memberset.Set
}

func (*RecordConnections) validate(string, *Limits) *Error { return nil }

func (s submission) submitRecordConnections() *Error {
	return errorf(Invalid, "", "only the leader records connections")
}

func (s *state) applyRecordConnections(r *RecordConnections) result {
	s.recordConnection(r.Unreachable, Unreachable)
	s.recordConnection(r.Connected, Connected)
	return result{}
}

// recordConnection skips the members for which an earlier command has recorded connection.
func (s *memberRegistry) recordConnection(members memberset.Set, connection Connection) {
	var changed memberset.Set
	for index := range members.Intersection(s.own.index.Live()).All() {
		if member := &s.members.states[index]; member.IsUnreachable != (connection == Unreachable) {
			member.IsUnreachable = !member.IsUnreachable
			changed.Add(index)
		}
	}
	if !changed.IsEmpty() {
		s.recordEvent(audit.Event{Kind: audit.KindConnection, Members: changed, State: connection.String()})
	}
}

// proposeConnections compares presence with the recorded state of each member that has ever registered.
func (r *Replica) proposeConnections(now monotonic.Time) {
	if !r.IsLeader() || !r.presence.connectionTimer.IsDue(now, connectionCheckInterval) {
		return
	}
	var changes RecordConnections
	for index := range r.state.own.index.Live().All() {
		member, seenAt := &r.state.members.states[index], r.presence.getMember(index).seenAt
		switch silence := now.Sub(max(seenAt, r.leadership.startedAt, r.presence.observedSince)); {
		case member.IsUnreachable && isRecent(now, seenAt):
			changes.Connected.Add(index)
		case !member.IsUnreachable && member.Lock.Latest != 0 && silence > outageTimeout && r.clock.getUpper(now) > member.RegisteredAt+upperTime(outageTimeout):
			changes.Unreachable.Add(index)
		}
	}
	if !changes.Unreachable.IsEmpty() || !changes.Connected.IsEmpty() {
		// The next check repeats a proposal that fails.
		_ = r.proposeCommand(now, &command{Request: &Request{Operation: &changes}}, func(monotonic.Time, result) {})
	}
}
