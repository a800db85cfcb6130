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
	assignments := insertAssignment(a.Plan.Assignments, added)
	if err := cmp.Or(checkAssignmentCount(&a.Plan, assignments), a.checkActiveRollout(assignments)); err != nil {
		return err
	}
	// What a cancelled rollout has left for the same selector can never win again.
	assignments = withoutElements(assignments, func(other protocol.Assignment) bool {
		return other.Stage != nil && other.To == added.To && other.Priority <= added.Priority
	})
	r.revisePlan(a, assignments)
	r.recordEvent(a, caller, "assigned", "version %s to %q with priority %d as assignment %s", version.Name, request.To, request.Priority, request.ID)
	return nil
}

// insertAssignment returns a new list, in which added replaces the assignment with its ID, and is the latest of its priority.
func insertAssignment(assignments []protocol.Assignment, added protocol.Assignment) []protocol.Assignment {
	assignments = append(withoutElements(assignments, func(other protocol.Assignment) bool { return other.ID == added.ID }), added)
	sortByPriority(assignments)
	return assignments
}

func sortByPriority(assignments []protocol.Assignment) {
	slices.SortStableFunc(assignments, func(a, b protocol.Assignment) int { return cmp.Compare(a.Priority, b.Priority) })
}

func checkAssignmentCount(plan *protocol.Plan, assignments []protocol.Assignment) *protocol.Error {
	if len(assignments) > MaxAssignmentCount {
		return protocol.Errorf(protocol.NoCapacity, "id", "%d assignments of %q exceed the limit of %d; remove one", len(assignments), plan.Artifact, MaxAssignmentCount)
	}
	return nil
}

func (r *Registry) removeAssignment(a *Artifact, request *protocol.Unassign, caller string) *protocol.Error {
	assignments := withoutElements(a.Plan.Assignments, func(other protocol.Assignment) bool { return other.ID == request.ID })
	if len(assignments) == len(a.Plan.Assignments) {
		return protocol.Errorf(protocol.NotFound, "id", "artifact %q has no assignment %q", request.Artifact, request.ID)
	}
	if err := a.checkActiveRollout(assignments); err != nil {
		return err
	}
	r.revisePlan(a, assignments)
	r.recordEvent(a, caller, "unassigned", "assignment %s", request.ID)
	return nil
}

func (r *Registry) addResend(a *Artifact, request *protocol.ResendArtifact, caller string) *protocol.Error {
	if err := r.checkSelector("to", request.To); err != nil {
		return err
	}
	r.revisePlan(a, a.Plan.Assignments, protocol.PlannedResend{To: request.To, FailedOnly: request.FailedOnly})
	r.recordEvent(a, caller, "resent", "to %q, only after a failure: %t", request.To, request.FailedOnly)
	return nil
}

func (r *Registry) getNextRevision(a *Artifact) protocol.Revision {
	return protocol.Revision{Epoch: r.store.GetMessageEpoch(), Number: a.Plan.Revision.Number + 1}
}

// revisePlan gives an own artifact its next plan.
func (r *Registry) revisePlan(a *Artifact, assignments []protocol.Assignment, resends ...protocol.PlannedResend) {
	next := a.Plan
	next.Revision, next.Assignments = r.getNextRevision(a), assignments
	for _, resend := range resends {
		resend.Revision = next.Revision
		next.Resends = withElement(next.Resends[max(len(next.Resends)+1-maxResendCount, 0):], resend)
	}
	for i := range assignments {
		sites := r.getSelector(assignments[i].To).ListValues(roster.SiteKey)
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

// DescribeInstallation returns what the site has and lacks for plan, which is of another site.
func (r *Registry) DescribeInstallation(plan *protocol.Plan) *protocol.Installation {
	installation, a := &protocol.Installation{}, r.FindArtifact(plan.Artifact)
	if a != nil {
		installation.Revision = a.Plan.Revision
		if len(a.Contents) > 0 {
			installation.Base = a.Contents[len(a.Contents)-1].Digest
		}
	}
	if !installation.Revision.After(plan.Revision) {
		installation.Missing = r.ListMissingVersions(a, plan)
	}
	return installation
}

// InstallPlan adopts plan if it is newer than the site's copy, and the site stores its versions.
func (r *Registry) InstallPlan(plan *protocol.Plan) *protocol.Error {
	if installation := r.DescribeInstallation(plan); !plan.Revision.After(installation.Revision) || len(installation.Missing) > 0 {
		return nil
	}
	if err := r.checkArtifactCount(plan.Artifact); err != nil {
		return err
	}
	a := r.findOrAddArtifact(plan.Artifact)
	r.replacePlan(a, *plan)
	r.recordEvent(a, "", "installed", "revision %s", plan.Revision)
	return nil
}

// replacePlan is the only function that changes a plan.
func (r *Registry) replacePlan(a *Artifact, next protocol.Plan) {
	needed := r.listNeededVersions(&next)
	isNeeded := func(version protocol.Version) bool { return slices.Contains(needed, version) }
	if replaced := withoutElements(r.listNeededVersions(&a.Plan), isNeeded); replaced != nil {
		a.Previous = replaced
	} else {
		a.Previous = withoutElements(a.Previous, isNeeded)
	}
	var repeated memberset.Set
	for _, resend := range next.Resends {
		if resend.Revision.After(a.Plan.Revision) {
			selected := r.selectMembers(resend.To, r.store.Own.Index.Live())
			if resend.FailedOnly {
				selected = selected.Intersection(r.selectUnsuccessful(a))
			}
			if r.recordRetries(a, &next, selected, resend.IsRetry); !resend.IsRetry {
				repeated.AddAll(selected)
			}
		}
	}
	a.Plan = next
	a.dropEndedAdmissions()
	r.changeCount++
	r.updatePublications(a, repeated)
	r.releaseUnusedContents(a)
}

// listNeededVersions returns the versions that plan can assign in this site or, at its origin, in any.
func (r *Registry) listNeededVersions(plan *protocol.Plan) (versions []protocol.Version) {
	for i := range plan.Assignments {
		assignment, site := &plan.Assignments[i], r.store.SiteName
		if (plan.Artifact.Site() == site || r.getSelector(assignment.To).AllowsSite(site)) && !slices.Contains(versions, assignment.Version) {
			versions = append(versions, assignment.Version)
		}
	}
	return versions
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

// evaluatePlan returns disjoint groups of live members, none of which is empty.
func (r *Registry) evaluatePlan(a *Artifact, plan *protocol.Plan) (groups []assignedGroup) {
	remaining := r.store.Own.Index.Live()
	for i := len(plan.Assignments) - 1; i >= 0 && !remaining.IsEmpty(); i-- {
		assignment := &plan.Assignments[i]
		candidates := remaining
		if assignment.Stage != nil {
			candidates = remaining.Intersection(a.getAdmission(assignment.Rollout).Members)
		}
		if matching := r.selectMembers(assignment.To, candidates); !matching.IsEmpty() {
			groups, remaining = append(groups, assignedGroup{Assignment: assignment, members: matching}), remaining.Difference(matching)
		}
	}
	return groups
}
