package ledger

import "github.com/kernwick/kernwick/internal/base/monotonic"

// getPhase is that of the state, except that a leader acts on evidence before it is committed.
func (r *Replica) getPhase() Phase {
	if r.leadership != nil && r.leadership.haltsInFlight > 0 {
		return PhaseHalted
	}
	return r.state.Phase.Current
}

// haltOnEvidence runs on the leader. Witnesses repeat their evidence, so it ignores a refusal of the proposal.
func (r *Replica) haltOnEvidence(now monotonic.Time, found evidence) {
	if r.leadership.haltsInFlight == 0 && r.state.Phase.acceptsEvidence(found) {
		_ = r.proposeHalt(now, found, func(monotonic.Time, result) {})
	}
}

func (r *Replica) proposeHalt(now monotonic.Time, found evidence, finish func(monotonic.Time, result)) *Error {
	lead := r.leadership
	r.config.Logger.Error("the ledger is halted until `kernwick sites recover`", "evidence", found.String())
	err := r.proposeCommand(now, &command{Halt: &found}, func(now monotonic.Time, outcome result) {
		lead.haltsInFlight--
		finish(now, outcome)
	})
	if err == nil {
		lead.haltsInFlight++
	}
	return err
}
