package distribution

import (
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// The reference model says which version each device must have. It keeps the operator's calls, and evaluates them from the
// first, without those of the rollouts that were rolled back. It shares no code with the state machine.

type deviceSet map[*testDevice]bool

// modelRollout is a rollout as the origin must have it.
type modelRollout struct {
	start        protocol.Revision
	version      string
	terms        protocol.RolloutTerms
	state        protocol.RolloutState
	startedCount int
	// isOpen is false from a stop until a resume has found the failures within the budget.
	isOpen bool
	// evidenceTime is how long the last started wave has had a connected device that has confirmed the version.
	evidenceTime time.Duration
	// failed has the admitted devices that have failed, and retried those that have not answered a repetition.
	admitted, failed, retried deviceSet
}

type modelAssignment struct {
	id, to, version string
	priority        int32
	// rollout is nil for a call of Assign. isStaged limits the assignment to the devices that rollout has admitted.
	rollout  *modelRollout
	isStaged bool
}

type callKind int

const (
	assignCall callKind = iota
	unassignCall
	startCall
	completeCall
)

type modelCall struct {
	kind callKind
	modelAssignment
}

// modelPlan is what the origin has, or what a site knows of that.
type modelPlan struct {
	calls      []modelCall
	rolledBack []*modelRollout
	// open is nil unless a rollout admits the devices of its first startedCount waves.
	open         *modelRollout
	startedCount int
	// cached is the result of evaluateCalls for the lengths cachedLengths of calls and rolledBack, which only grow.
	cached        []modelAssignment
	cachedLengths [2]int
}

// listAssignments ascends by precedence.
func (p *modelPlan) listAssignments() []modelAssignment {
	if lengths := [2]int{len(p.calls), len(p.rolledBack)}; lengths != p.cachedLengths {
		p.cached, p.cachedLengths = p.evaluateCalls(), lengths
	}
	return p.cached
}

func (p *modelPlan) evaluateCalls() (list []modelAssignment) {
	for _, call := range p.calls {
		switch {
		case slices.Contains(p.rolledBack, call.rollout):
		case call.kind == startCall:
			list = append(list, call.modelAssignment)
		case call.kind == completeCall:
			position := slices.IndexFunc(list, func(other modelAssignment) bool { return other.rollout == call.rollout })
			list[position].id, list[position].isStaged = call.id, false
			list = slices.DeleteFunc(list, func(other modelAssignment) bool {
				position--
				return other.rollout != call.rollout && (other.id == call.id || other.to == call.to && position >= 0)
			})
		case call.kind == unassignCall:
			list = slices.DeleteFunc(list, func(other modelAssignment) bool { return other.id == call.id })
		default:
			list = append(slices.DeleteFunc(list, func(other modelAssignment) bool {
				return other.id == call.id || other.isStaged && other.to == call.to && other.priority <= call.priority
			}), call.modelAssignment)
		}
		slices.SortStableFunc(list, func(a, b modelAssignment) int { return int(a.priority - b.priority) })
	}
	return list
}

func (p *modelPlan) withRollback(rollout *modelRollout) *modelPlan {
	return &modelPlan{calls: p.calls, rolledBack: append(slices.Clip(p.rolledBack), rollout)}
}

func (p *modelPlan) hasRollout(rollout *modelRollout) bool {
	return slices.ContainsFunc(p.listAssignments(), func(other modelAssignment) bool { return other.rollout == rollout })
}

func (p *modelPlan) hasVersion(version string) bool {
	return slices.ContainsFunc(p.listAssignments(), func(other modelAssignment) bool { return other.version == version })
}

// findWinner returns the zero value if device has no assignment. It treats device as admitted to assumed, which may be nil.
func (p *modelPlan) findWinner(device *testDevice, assumed *modelRollout) modelAssignment {
	for _, assignment := range slices.Backward(p.listAssignments()) {
		if matchSelector(assignment.to, device) && (!assignment.isStaged || assignment.rollout == assumed || assignment.rollout.admitted[device]) {
			return assignment
		}
	}
	return modelAssignment{}
}

// findWave returns -1 unless the assignment of rollout can win for device.
func (p *modelPlan) findWave(rollout *modelRollout, device *testDevice, startedCount int) int {
	if p.findWinner(device, rollout).rollout != rollout {
		return -1
	}
	wave := slices.IndexFunc(rollout.terms.Waves, func(selector string) bool { return matchSelector(selector, device) })
	if wave < 0 {
		wave = len(rollout.terms.Waves)
	}
	if rollout.admitted[device] && wave >= startedCount {
		return 0
	}
	return wave
}

// matchSelector supports a conjunction of KEY=VALUE.
func matchSelector(selector string, device *testDevice) bool {
	labels := []string{"class=tugger", "site=" + device.site.name, "name=" + device.name, "ring=" + device.ring}
	for requirement := range strings.SplitSeq(selector, ",") {
		if !slices.Contains(labels, requirement) {
			return false
		}
	}
	return true
}

func allowsSite(selector string, site *testSite) bool {
	return !strings.Contains(selector, "site=") || strings.Contains(selector, "site="+site.name)
}
