package artifacts

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// A completion deletes no assignment. It moves those that it replaces to Plan.Replaced with their sequence, and later calls
// apply to them too. So a rollback leaves the plan that the other calls would have produced.

// maxNamedMemberCount bounds the names in the refusal of a rollback.
const maxNamedMemberCount = 20

func (r *Registry) rollBack(a *Artifact, rollout *protocol.Rollout, caller string) *protocol.Error {
	id := a.formatRolloutID(rollout)
	if searchAssignment(a.Plan.Assignments, rollout.Start) < 0 {
		return protocol.Errorf(protocol.Conflict, "id", "the assignment of rollout %s has been replaced or removed; assign the version that you need", id)
	}
	if active := a.FindActiveRollout(); active != nil && active.Start != rollout.Start {
		return protocol.Errorf(protocol.Conflict, "id", "the later rollout %s is %s; cancel it or roll it back first", a.formatRolloutID(active), active.State)
	}
	next := withoutRollout(a.Plan, rollout.Start)
	for _, version := range r.listNeededVersions(&next) {
		if stored, _ := a.findVersion(version.Name, protocol.Conflict); stored != version {
			return protocol.Errorf(protocol.Conflict, "id", "version %q, which rollout %s has replaced, is deleted; put it again", version.Name, id)
		}
	}
	if err := cmp.Or(checkAssignmentCount(&next), r.checkEarlierAssignments(a, rollout, &next)); err != nil {
		return err
	}
	rollout.State, rollout.Reason, rollout.RemainingSoak = protocol.RolloutRolledBack, "", nil
	r.saveRollout(a, rollout, caller, protocol.RollBackRollout.String(), "")
	r.revisePlan(a, next)
	return nil
}

// withoutRollout removes the assignment of the rollout with start, and restores those that its completion has replaced.
func withoutRollout(plan protocol.Plan, start protocol.Revision) protocol.Plan {
	plan = withoutAssignments(plan, func(assignment protocol.Assignment) bool { return assignment.Rollout == start })
	all := listAllAssignments(&plan)
	for i := range all {
		if all[i].ReplacedBy != start {
			continue
		}
		// A later completion with its ID would have replaced it.
		var successor protocol.Assignment
		for _, other := range all {
			if other.ID == all[i].ID && other.Sequence > all[i].Sequence && (successor.ID == "" || other.Sequence < successor.Sequence) {
				successor = other
			}
		}
		all[i].ReplacedBy = successor.Rollout
	}
	setAssignments(&plan, all)
	return plan
}

// followRollouts updates what next has for rollbacks. A replaced assignment stays while a sequence of rollbacks can restore it.
func (a *Artifact) followRollouts(next *protocol.Plan) {
	next.RolledBack = nil
	for i := range a.Rollouts {
		if a.Rollouts[i].State == protocol.RolloutRolledBack {
			next.RolledBack = append(next.RolledBack, a.Rollouts[i].Start)
		}
	}
	for count := -1; count != len(next.Replaced); {
		all := listAllAssignments(next)
		count = len(next.Replaced)
		next.Replaced = withoutElements(next.Replaced, func(replaced protocol.Assignment) bool {
			return a.searchRollout(replaced.ReplacedBy) < 0 || searchAssignment(all, replaced.ReplacedBy) < 0
		})
	}
}

// checkEarlierAssignments refuses a rollback to next that would leave a member with the version of rollout.
func (r *Registry) checkEarlierAssignments(a *Artifact, rollout *protocol.Rollout, next *protocol.Plan) *protocol.Error {
	var names []string
	for _, site := range r.store.Sites {
		for index := range r.selectUnassigned(a, next, site, r.selectReached(a, rollout, site)).All() {
			names = append(names, site.GetRoster().Members[index].Name)
		}
	}
	if names == nil {
		return nil
	}
	slices.Sort(names)
	list := strings.Join(names[:min(len(names), maxNamedMemberCount)], ", ")
	if len(names) > maxNamedMemberCount {
		list += fmt.Sprintf(" and %d more", len(names)-maxNamedMemberCount)
	}
	return protocol.Errorf(protocol.Conflict, "id", "rollout %s cannot be rolled back: these devices have no earlier assignment, and would keep version %s: %s; "+
		"cancel the rollout if it is unfinished, and assign them another version", a.formatRolloutID(rollout), rollout.Version.Name, list)
}

// selectReached returns the members of site that may have got the version of rollout, by this ledger's roster.
func (r *Registry) selectReached(a *Artifact, rollout *protocol.Rollout, site *core.Site) memberset.Set {
	record, live := r.getRecord(a, site, rollout.Start), site.Index.Live()
	reached, matching := record.Members.Union(record.Unknown), r.getSelector(rollout.Terms.To).Select(site.Index, nil, live)
	if rollout.State == protocol.RolloutComplete {
		reached = reached.Union(matching)
	} else if !record.IsFinal {
		reached = reached.Union(r.selectStarted(rollout.Terms.Waves, rollout.StartedCount, site, matching))
	}
	return reached.Intersection(live)
}

// selectUnassigned returns those members of site to which plan is not known to assign a version.
func (r *Registry) selectUnassigned(a *Artifact, plan *protocol.Plan, site *core.Site, members memberset.Set) memberset.Set {
	for i := range plan.Assignments {
		assignment, candidates := &plan.Assignments[i], members
		if assignment.Stage != nil {
			candidates = members.Intersection(r.getRecord(a, site, assignment.Rollout).Members)
		}
		members = members.Difference(r.getSelector(assignment.To).Select(site.Index, nil, candidates))
	}
	return members
}
