package protocol

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/history"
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

// GetCause returns why no clearance holds in p, or "".
func (p Phase) GetCause() Cause { return [...]Cause{PhaseHeld: CauseHeld, PhaseHalted: CauseHalted}[p] }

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

// Resume ends a hold. It changes nothing on a ledger that is serving.
type Resume struct {
	// Absent names the robots that the operator knows to be switched off or off site.
	Absent []string `cbor:"1,keyasint,omitempty"`
}

func (*Resume) validate(string, *Limits) *Error { return nil }

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func (*Resume) describeOrder() CallOrder { return CallOrder{RequiresTicket: true} }
