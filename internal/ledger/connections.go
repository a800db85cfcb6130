package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func (s submission) submitRecordConnections() *protocol.Error {
	return protocol.Errorf(protocol.Invalid, "", "only the leader records connections")
}

// proposeConnections compares presence with the recorded state of each member that has ever registered.
func (r *Replica) proposeConnections(now monotonic.Time) {
	if !r.IsLeader() || !r.presence.connectionTimer.IsDue(now, connectionCheckInterval) {
		return
	}
	var changes protocol.RecordConnections
	for index := range r.state.Own.Index.Live().All() {
		member, seenAt := &r.state.Members.States[index], r.presence.getMember(index).seenAt
		switch silence := now.Sub(max(seenAt, r.leadership.startedAt, r.presence.observedSince)); {
		case member.IsUnreachable && isRecent(now, seenAt):
			changes.Connected.Add(index)
		case !member.IsUnreachable && member.Lock.Latest != 0 && silence > outageTimeout && r.clock.GetUpper(now) > member.RegisteredAt+ledgertime.Upper(outageTimeout):
			changes.Unreachable.Add(index)
		}
	}
	if !changes.Unreachable.IsEmpty() || !changes.Connected.IsEmpty() {
		// The next check repeats a proposal that fails.
		_ = r.proposeCommand(now, &fsm.Command{Request: &protocol.Request{Operation: &changes}}, func(monotonic.Time, fsm.Result) {})
	}
}
