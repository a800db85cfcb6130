package artifacts

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/labelselector"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// ApplyChange applies an operator's change of an own artifact.
func (r *Registry) ApplyChange(request *protocol.Request, change protocol.ArtifactChange) *protocol.Error {
	a, err := r.findOwnArtifact(change.GetArtifact())
	if err != nil {
		return err
	}
	if !request.Ticket.IsZero() && request.Ticket.Index < a.ChangedIndex {
		return protocol.Errorf(protocol.PreconditionFailed, protocol.TicketParameter,
			"artifact %q has a change that is later than the ticket; check the state, then repeat the call with a new ticket", a.Plan.Artifact)
	}
	switch change := change.(type) {
	case *protocol.DeleteVersion:
		err = r.deleteVersion(a, change, request.Caller)
	case *protocol.Assign:
		err = r.assignVersion(a, change, request.Caller)
	case *protocol.Unassign:
		err = r.removeAssignment(a, change, request.Caller)
	case *protocol.ResendArtifact:
		err = r.addResend(a, change, request.Caller)
	case *protocol.StartRollout:
		err = r.startRollout(a, request, change)
	case *protocol.ChangeRollout:
		err = r.changeRollout(a, change, request.Caller)
	}
	if err == nil {
		a.ChangedIndex = r.store.Tickets.Index
	}
	return err
}

// checkSelector refuses a selector that names an unknown site, which would silently match nothing.
func (r *Registry) checkSelector(parameter, text string) *protocol.Error {
	selector, err := r.store.ParseSelector(parameter, text)
	if err != nil {
		return err
	}
	rosters := r.store.ListRosters()
	if err := selector.CheckNames(rosters, rosters); err != nil {
		return protocol.Errorf(protocol.Invalid, parameter, "%s: %v", parameter, err)
	}
	return nil
}

func (r *Registry) assignVersion(a *Artifact, request *protocol.Assign, caller string) *protocol.Error {
	version, err := a.findVersion(request.Version, protocol.Invalid)
	if err = cmp.Or(err, r.checkSelector("to", request.To)); err != nil {
		return err
	}
	added := protocol.Assignment{ID: request.ID, To: request.To, Version: version, Priority: request.Priority, AssignedAt: r.store.Stamp.Wall}
	if active := a.FindActiveRollout(); active != nil && isSameAudience(&added, &active.Terms) {
		return a.newActiveError("to", active)
	}
	// What a cancelled rollout has left for the same selector can never win again.
	next := withoutAssignments(a.Plan, func(other protocol.Assignment) bool {
		return other.ID == added.ID || other.Stage != nil && other.To == added.To && other.Priority <= added.Priority
	})
	addAssignment(&next, added)
	if err := cmp.Or(checkAssignmentCount(&next), a.checkActiveRollout(&next)); err != nil {
		return err
	}
	r.revisePlan(a, next)
	r.recordEvent(a, caller, "assigned", "version %s to %q with priority %d as assignment %s", version.Name, request.To, request.Priority, request.ID)
	return nil
}

// withoutAssignments also removes replaced ones, so that a rollback restores nothing that the call would have removed without the rollout.
func withoutAssignments(plan protocol.Plan, isRemoved func(protocol.Assignment) bool) protocol.Plan {
	plan.Assignments, plan.Replaced = withoutElements(plan.Assignments, isRemoved), withoutElements(plan.Replaced, isRemoved)
	return plan
}

// listAllAssignments returns a new slice with the assignments of plan, and then the replaced ones.
func listAllAssignments(plan *protocol.Plan) []protocol.Assignment {
	return slices.Concat(plan.Assignments, plan.Replaced)
}

// addAssignment makes added the latest of its priority.
func addAssignment(plan *protocol.Plan, added protocol.Assignment) {
	for _, other := range listAllAssignments(plan) {
		added.Sequence = max(added.Sequence, other.Sequence)
	}
	added.Sequence++
	setAssignments(plan, append(listAllAssignments(plan), added))
}

// setAssignments sorts all, and divides it by ReplacedBy.
func setAssignments(plan *protocol.Plan, all []protocol.Assignment) {
	slices.SortStableFunc(all, func(a, b protocol.Assignment) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(a.Sequence, b.Sequence))
	})
	plan.Assignments = withoutElements(all, isReplaced)
	plan.Replaced = withoutElements(all, func(assignment protocol.Assignment) bool { return !isReplaced(assignment) })
}

func isReplaced(assignment protocol.Assignment) bool {
	return assignment.ReplacedBy != protocol.Revision{}
}

func checkAssignmentCount(plan *protocol.Plan) *protocol.Error {
	if count := len(plan.Assignments); count > MaxAssignmentCount {
		return protocol.Errorf(protocol.NoCapacity, "id", "%d assignments of %q exceed the limit of %d; remove one", count, plan.Artifact, MaxAssignmentCount)
	}
	return nil
}

func (r *Registry) removeAssignment(a *Artifact, request *protocol.Unassign, caller string) *protocol.Error {
	next := withoutAssignments(a.Plan, func(other protocol.Assignment) bool { return other.ID == request.ID })
	if len(next.Assignments) == len(a.Plan.Assignments) {
		return protocol.Errorf(protocol.NotFound, "id", "artifact %q has no assignment %q", request.Artifact, request.ID)
	}
	if err := a.checkActiveRollout(&next); err != nil {
		return err
	}
	r.revisePlan(a, next)
	r.recordEvent(a, caller, "unassigned", "assignment %s", request.ID)
	return nil
}

func (r *Registry) addResend(a *Artifact, request *protocol.ResendArtifact, caller string) *protocol.Error {
	if err := r.checkSelector("to", request.To); err != nil {
		return err
	}
	r.revisePlan(a, a.Plan, protocol.PlannedResend{To: request.To, FailedOnly: request.FailedOnly})
	r.recordEvent(a, caller, "resent", "to %q, only after a failure: %t", request.To, request.FailedOnly)
	return nil
}

func (r *Registry) getNextRevision(a *Artifact) protocol.Revision {
	return protocol.Revision{Epoch: r.store.GetMessageEpoch(), Number: a.Plan.Revision.Number + 1}
}

// revisePlan gives an own artifact its next plan.
func (r *Registry) revisePlan(a *Artifact, next protocol.Plan, resends ...protocol.PlannedResend) {
	next.Revision = r.getNextRevision(a)
	for a.followRollouts(&next); len(next.Assignments)+len(next.Replaced) > maxPlanLength; a.followRollouts(&next) {
		a.Rollouts = a.Rollouts[1:]
	}
	for _, resend := range resends {
		resend.Revision = next.Revision
		next.Resends = withElement(next.Resends[max(len(next.Resends)+1-maxResendCount, 0):], resend)
	}
	for i := range next.Assignments {
		sites := r.getSelector(next.Assignments[i].To).ListValues(roster.SiteKey)
		a.IsFleetWide = a.IsFleetWide || sites == nil
		a.Sites = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Sites, sites))))
	}
	r.replacePlan(a, next)
}

// NeedsPlan reports whether site, which is not the origin, must get the plan of the own artifact a. After a loss of
// history every site must, since a lost selector may have named it.
func (r *Registry) NeedsPlan(a *Artifact, site *core.Site) bool {
	return a.Plan.Revision.Number > 0 && (a.IsFleetWide || len(r.store.Losses) > 0 || slices.Contains(a.Sites, site.Name))
}

// replacePlan is the only function that changes the revision of a plan.
func (r *Registry) replacePlan(a *Artifact, next protocol.Plan) {
	r.updatePrevious(a, &next)
	r.latchFailures(a, nil)
	r.admitCompleted(a, &next)
	var repeated memberset.Set
	for _, resend := range next.Resends {
		// An unconfirmed site may have carried it out in a lost history, and sends every version again anyway.
		if resend.Revision.After(a.Plan.Revision) && !a.IsUnconfirmed {
			repeated.AddAll(r.applyResend(a, &next, &resend))
		}
	}
	a.Plan, a.StoppedAt = next, protocol.Revision{}
	a.dropEndedAdmissions()
	r.changeCount++
	r.updatePublications(a, repeated)
	r.releaseUnusedContents(a)
}

// AllowsSite reports whether selector, which is that of an assignment, can match a member of site.
func (r *Registry) AllowsSite(selector string, site *core.Site) bool {
	return r.getSelector(selector).AllowsSite(site.Name)
}

// getSelector parses a selector of a plan. The origin has validated it, and one that is invalid here matches nothing.
func (r *Registry) getSelector(text string) *labelselector.Selector {
	selector, err := r.store.ParseSelector("to", text)
	if err != nil {
		selector, _ = r.store.ParseSelector("to", protocol.EmptySelector)
	}
	return selector
}

func (r *Registry) selectMembers(selector string, candidates memberset.Set) memberset.Set {
	return r.getSelector(selector).Select(r.store.Own.Index, nil, candidates)
}

// assignedGroup has the members for which one assignment wins.
type assignedGroup struct {
	*protocol.Assignment
	members memberset.Set
}

// evaluatePlan returns disjoint groups of live members, none of which is empty. unknown has the members for which the
// assignment of a rollout may have won in a lost history.
func (r *Registry) evaluatePlan(a *Artifact, plan *protocol.Plan) (groups []assignedGroup, unknown memberset.Set) {
	remaining := r.store.Own.Index.Live()
	for i := len(plan.Assignments) - 1; i >= 0 && !remaining.IsEmpty(); i-- {
		assignment := &plan.Assignments[i]
		candidates := remaining
		if assignment.Stage != nil {
			admitted := a.getAdmission(assignment.Rollout)
			candidates = remaining.Intersection(admitted.Members)
			if !admitted.Unknown.IsEmpty() {
				unknown.AddAll(r.selectMembers(assignment.To, remaining.Intersection(admitted.Unknown)))
			}
		}
		if matching := r.selectMembers(assignment.To, candidates); !matching.IsEmpty() {
			groups, remaining = append(groups, assignedGroup{Assignment: assignment, members: matching}), remaining.Difference(matching)
		}
	}
	return groups, unknown
}
