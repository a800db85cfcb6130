package ledger

import "github.com/kernwick/kernwick/internal/base/monotonic"

func (*Resume) submit(s submission) *Error { return s.proposeRequest(nil) }

// getPhase is that of the state, except that a leader acts on evidence before it is committed.
func (r *Replica) getPhase() Phase {
	if r.leadership != nil && r.leadership.isHaltInFlight {
		return PhaseHalted
	}
	return r.state.Phase.Current
}

// haltOnEvidence runs on the leader. Witnesses repeat their evidence, so it ignores a refusal of the proposal.
func (r *Replica) haltOnEvidence(now monotonic.Time, found evidence) {
	lead := r.leadership
	if lead.isHaltInFlight || !r.state.Phase.acceptsEvidence(found) {
		return
	}
	r.config.Logger.Error("the ledger is halted until `kernwick sites recover`", "evidence", found.String())
	lead.isHaltInFlight = r.proposeCommand(now, &command{Halt: &found}, func(monotonic.Time, result) {
		lead.isHaltInFlight = false
	}) == nil
}
