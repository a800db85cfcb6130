package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Phase says whether a site's robots may move and its zones can be clear. journal/decisions/phases.md has the reasons.
//
//	serving -> held      a history replaces another, or an excluded voter turns out to have further entries
//	held    -> serving   Resume
//	any     -> halted    evidence that the ledger cannot explain
//	halted  -> held      only a later history
type Phase uint8

const (
	// PhaseServing is the normal phase.
	PhaseServing Phase = iota
	// PhaseHeld delivers messages, but gives no lease and no clearance, since closures may be lost.
	PhaseHeld
	// PhaseHalted also refuses every change except removals, since the ledger is not the site's only or whole history.
	PhaseHalted
)

var phaseNames = []string{"serving", "held", "halted"}

func (p Phase) String() string { return formatEnum(p, phaseNames) }

// Causes that concern the whole clearance.
const (
	CauseHeld   Cause = "held"
	CauseHalted Cause = "halted"
)

// getCause returns why no clearance holds in p, or "".
func (p Phase) getCause() Cause { return [...]Cause{PhaseHeld: CauseHeld, PhaseHalted: CauseHalted}[p] }

// phaseState is replicated. The sets in it are replaced, never modified.
type phaseState struct {
	Current Phase `cbor:"1,keyasint,omitempty"`
	// Reason tells an operator why the ledger is not serving, and Since from when.
	Reason string   `cbor:"2,keyasint,omitempty"`
	Since  wallTime `cbor:"3,keyasint,omitempty"`
	// Hold is zero unless Current is PhaseHeld, and Evidence unless it is PhaseHalted.
	Hold     hold     `cbor:"4,keyasint,omitzero"`
	Evidence evidence `cbor:"5,keyasint,omitzero"`
}

func (p *phaseState) isServing() bool { return p.Current == PhaseServing }

// evidence is something that a node has from the site, and that no predecessor of the ledger's state has produced.
type evidence struct {
	// Witness names that node, if it is known.
	Witness string `cbor:"1,keyasint,omitempty"`
	// Detail says what it has, and continues a sentence that begins with Witness.
	Detail string `cbor:"2,keyasint,omitempty"`
	// History is the number of the history that produced it, or 0 if that is unknown.
	History history.Number `cbor:"3,keyasint,omitempty"`
}

func (e evidence) String() string {
	if e.Witness == "" {
		return "a node " + e.Detail
	}
	return e.Witness + " " + e.Detail
}

// enterPhase replaces the phase. event has the operator's part of the audit record.
func (s *zoneRegistry) enterPhase(next phaseState, event audit.Event) {
	next.Since = s.Stamp.Wall
	s.Phase = next
	event.Kind, event.State, event.Detail = audit.KindPhase, next.Current.String(), next.Reason
	s.recordEvent(event)
	if !next.isServing() {
		for i := range s.zones.Zones {
			s.endClearPeriod(&s.zones.Zones[i], next.Current.getCause())
		}
	}
	s.setSiteHold(!next.isServing())
	// The state's max_staleness depends on the phase.
	s.repeatState()
	s.invalidateClearances()
}

// applyHalt keeps the first evidence, unless later evidence names a higher history, above which a recovery must begin.
func (s *zoneRegistry) applyHalt(found evidence) {
	if s.Phase.acceptsEvidence(found) {
		s.enterPhase(phaseState{Current: PhaseHalted, Reason: found.String(), Evidence: found}, audit.Event{})
	}
}

func (p *phaseState) acceptsEvidence(found evidence) bool {
	return p.Current != PhaseHalted || found.History > p.Evidence.History
}

// checkPhase refuses what a halted ledger does not accept. It still removes, so that a faulty witness can be removed
// before the recovery, and it still registers starts, whose robots get no lease.
func (s *stateCore) checkPhase(operation Operation) *Error {
	if s.Phase.Current != PhaseHalted {
		return nil
	}
	switch operation.(type) {
	case *Remove, *RevokeToken, *SetVoters, *Register, *RecordConnections:
		return nil
	}
	return s.newHaltedError()
}

func (s *stateCore) newHaltedError() *Error {
	return errorf(Halted, "site", "site %s is halted, because %s; see `kernwick sites recover --help`", s.siteName, s.Phase.Reason)
}

// PhaseStatus describes the phase of a ledger to an operator.
type PhaseStatus struct {
	Phase  Phase
	Reason string    `cbor:",omitempty"`
	Since  time.Time `cbor:",omitzero"`
	// Unmarked and Unpositioned name the robots that a Resume needs, unless it lists them as absent.
	// Unmarked includes the devices whose enrollment is lost.
	Unmarked, Unpositioned []string `cbor:",omitempty"`
	// RemainingWait is the time until a Resume is possible, if no further robot joins.
	RemainingWait time.Duration `cbor:",omitempty"`
	// WitnessedHistory is the highest history of which a halted ledger has evidence, or 0.
	WitnessedHistory history.Number `cbor:",omitempty"`
}

func (s *zoneRegistry) describePhaseAt(now lowerTime) PhaseStatus {
	status := PhaseStatus{Phase: s.Phase.Current, Reason: s.Phase.Reason, Since: s.Phase.Since.toTime()}
	switch s.Phase.Current {
	case PhaseServing:
	case PhaseHeld:
		unmarked, unpositioned := s.selectAwaitedRobots()
		status.Unmarked, status.Unpositioned = s.listNames(unmarked), s.listNames(unpositioned)
		status.Unmarked = append(status.Unmarked, s.listLostMembers()...)
		status.RemainingWait = s.Phase.Hold.computeRemainingWait(now)
	case PhaseHalted:
		// A faulty device must not use up the site's history numbers.
		if index, isMember := s.own.index.FindLatest(s.Phase.Evidence.Witness); !isMember || s.own.index.Live().Contains(index) {
			status.WitnessedHistory = s.Phase.Evidence.History
		}
	}
	return status
}

func (s *siteTable) listNames(members memberset.Set) (names []string) {
	for index := range members.All() {
		names = append(names, s.own.getRoster().Members[index].Name)
	}
	return names
}
