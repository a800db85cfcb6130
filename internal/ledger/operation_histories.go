package ledger

import (
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The operations that begin a history, and that follow the end of one.

// BeginHistory is an operator's command, which the router of any gateway carries out: it surveys the gateways, plans
// a charter, sends it to its voters and waits for their leader. It is answered with Charter. The code Unavailable means
// that a repetition may succeed.
type BeginHistory struct {
	Request charter.Request `cbor:"1,keyasint"`
	// IsDryRun ends the command before the charter is sent.
	IsDryRun bool `cbor:"2,keyasint,omitempty"`
	// Rosters has those of the fleet directory. The gateway adopts the ones that it lacks.
	Rosters []*roster.Roster `cbor:"3,keyasint,omitempty"`
}

// AcceptCharter gives a charter to one of its voters, which need not lead. It is answered once the charter is durable.
type AcceptCharter struct {
	Charter charter.Charter `cbor:"1,keyasint"`
}

func (s submission) submitAcceptCharter(a *AcceptCharter) *Error {
	return s.acceptCharter(s.now, &a.Charter, s.call)
}

// SupersededLog says where the log of a voter of an earlier history ends. It is answered once the ledger has
// accounted for any entries that it lacks.
type SupersededLog struct {
	Voter string         `cbor:"1,keyasint"`
	End   charter.LogEnd `cbor:"2,keyasint"`
	// Latest is the history that has stopped the voter.
	Latest history.Identity `cbor:"3,keyasint"`
}

func (s submission) submitSupersededLog(l *SupersededLog) *Error {
	s.ObserveHistory(s.now, l.Latest)
	switch {
	case !s.IsLeader():
		return s.newNotLeaderError()
	// A voter with a damaged charter file knows no history. It is like one with an empty disk.
	case l.End.History.Number == 0 || s.state.hasEntriesOf(l.End):
		s.call.sendResponse(&Response{})
		return nil
	}
	s.config.Logger.Error("an excluded voter has entries that this history lacks", "voter", l.Voter, "history", l.End.History, "index", l.End.Position.Index)
	return s.proposeCommand(s.now, &command{LostLog: &lostLog{Voter: l.Voter, End: l.End}}, s.makeResultHandler(nil))
}

// RestoreRemovals repeats removals and revocations that a gateway has seen, and that the site's history has lost.
type RestoreRemovals struct {
	Removals roster.Removals `cbor:"1,keyasint"`
}

func (*RestoreRemovals) validate(string, *Limits) *Error { return nil }

func (s *state) applyRestoreRemovals(o *RestoreRemovals) result {
	return result{err: s.restoreRemovals(o.Removals)}
}
