package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// getPhase is that of the state, except that a leader acts on evidence before it is committed.
func (r *Replica) getPhase() protocol.Phase {
	if r.leadership != nil && r.leadership.haltsInFlight > 0 {
		return protocol.PhaseHalted
	}
	return r.state.Phase.Current
}

// haltOnEvidence runs on the leader. Witnesses repeat their evidence, so it ignores a refusal of the proposal.
func (r *Replica) haltOnEvidence(now monotonic.Time, found core.Evidence) {
	if r.leadership.haltsInFlight == 0 && r.state.Phase.AcceptsEvidence(found) {
		_ = r.proposeHalt(now, found, func(monotonic.Time, fsm.Result) {})
	}
}

func (r *Replica) proposeHalt(now monotonic.Time, found core.Evidence, finish func(monotonic.Time, fsm.Result)) *protocol.Error {
	lead := r.leadership
	r.config.Logger.Error("the ledger is halted until `kernwick sites recover`", "evidence", found.String())
	err := r.proposeCommand(now, &fsm.Command{Halt: &found}, func(now monotonic.Time, outcome fsm.Result) {
		lead.haltsInFlight--
		finish(now, outcome)
	})
	if err == nil {
		lead.haltsInFlight++
	}
	return err
}
