package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func (s submission) submitAcceptCharter(a *protocol.AcceptCharter) *protocol.Error {
	return s.acceptCharter(s.now, &a.Charter, s.call)
}

func (s submission) submitSupersededLog(l *protocol.SupersededLog) *protocol.Error {
	s.ObserveHistory(s.now, l.Latest)
	switch {
	case !s.IsLeader():
		return s.newNotLeaderError()
	case l.IsReleased && slices.Contains(s.state.Charters.ExcludedFromRestore, l.Voter):
	// A voter with a damaged charter file knows no history. It is like one with an empty disk.
	case l.End.History.Number == 0 || s.state.HasEntriesOf(l.End):
		s.call.SendResponse(&protocol.Response{})
		return nil
	}
	s.config.Logger.Error("an excluded voter has entries that this history lacks", "voter", l.Voter, "is_earlier_release", l.IsReleased, "history", l.End.History, "index", l.End.Position.Index)
	return s.proposeCommand(s.now, &fsm.Command{LostLog: &core.LostLog{Voter: l.Voter, End: l.End}}, s.makeResultHandler(nil))
}
