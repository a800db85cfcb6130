package artifacts

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A rollout is an assignment with a stage. Its origin changes the stage like any other part of the plan, and each site
// admits its own members (stages.go). An artifact has at most one active rollout, which is its last. See journal/decisions/rollouts.md.

// maxRolloutCount bounds the rollouts that an artifact remembers.
const maxRolloutCount = 16

// FindActiveRollout returns nil unless a has a rollout that can still start a wave. The caller must not modify it.
func (a *Artifact) FindActiveRollout() *protocol.Rollout {
	if last := len(a.Rollouts) - 1; last >= 0 && a.Rollouts[last].State.IsActive() {
		return &a.Rollouts[last]
	}
	return nil
}

func (a *Artifact) formatRolloutID(rollout *protocol.Rollout) string {
	return protocol.RolloutID{Artifact: a.Plan.Artifact, Start: rollout.Start}.String()
}

// searchAssignment returns -1 once the assignment of rollout has been replaced or removed.
func searchAssignment(assignments []protocol.Assignment, rollout *protocol.Rollout) int {
	return slices.IndexFunc(assignments, func(assignment protocol.Assignment) bool { return assignment.Rollout == rollout.Start })
}

// checkActiveRollout refuses assignments that would remove the assignment of the active rollout, or override it for all its members.
func (a *Artifact) checkActiveRollout(assignments []protocol.Assignment) *protocol.Error {
	active := a.FindActiveRollout()
	if active == nil {
		return nil
	}
	position := searchAssignment(assignments, active)
	if position < 0 || slices.ContainsFunc(assignments[position+1:], func(later protocol.Assignment) bool { return isSameAudience(&later, &active.Terms) }) {
		return protocol.Errorf(protocol.Conflict, "to", "rollout %s of %q to %q is %s; cancel it or roll it back first",
			a.formatRolloutID(active), a.Plan.Artifact, active.Terms.To, active.State)
	}
	return nil
}

func isSameAudience(assignment *protocol.Assignment, terms *protocol.RolloutTerms) bool {
	return assignment.To == terms.To || assignment.ID == terms.AssignmentID
}

func (r *Registry) startRollout(a *Artifact, request *protocol.Request, start *protocol.StartRollout) *protocol.Error {
	if active := a.FindActiveRollout(); active != nil {
		return protocol.Errorf(protocol.Conflict, "artifact", "rollout %s of %q is %s; cancel it or roll it back first", a.formatRolloutID(active), start.Artifact, active.State)
	}
	version, err := a.findVersion(start.Version, protocol.Invalid)
	if err = cmp.Or(err, r.checkSelector("to", start.Terms.To)); err != nil {
		return err
	}
	rollout := protocol.Rollout{
		Start: r.getNextRevision(a), Version: version, Terms: start.Terms, StartedCount: 1, StartedAt: r.store.Stamp.Wall,
		LossCount: len(r.store.Losses), Nonce: request.Nonce,
	}
	plan := a.Plan
	plan.Assignments = insertAssignment(plan.Assignments, protocol.Assignment{
		ID: fmt.Sprintf("rollout-%d", rollout.Start.Number), To: start.Terms.To, Version: version, Priority: start.Terms.Priority,
		AssignedAt: rollout.StartedAt, Rollout: rollout.Start, Stage: buildStage(&rollout),
	})
	if err := cmp.Or(checkAssignmentCount(&plan, plan.Assignments), r.checkWaves(&plan, &start.Terms)); err != nil {
		return err
	}
	a.Rollouts = withElement(a.Rollouts[max(len(a.Rollouts)+1-maxRolloutCount, 0):], rollout)
	r.revisePlan(a, plan.Assignments)
	r.saveRollout(a, &rollout, request.Caller, "started", fmt.Sprintf("version %s to %q in the waves %q, with soak %s, max_failed %s and window %q",
		version.Name, start.Terms.To, start.Terms.Waves, start.Terms.Soak, start.Terms.MaxFailed, start.Terms.Window))
	return nil
}

// checkWaves refuses a wave without a member, which would skip a test, and a window in a site without a time zone.
func (r *Registry) checkWaves(plan *protocol.Plan, terms *protocol.RolloutTerms) *protocol.Error {
	for _, wave := range terms.Waves {
		if err := r.checkSelector("waves", wave); err != nil {
			return err
		}
	}
	sizes := make([]int, len(terms.Waves)+1)
	for _, site := range r.store.Sites {
		for wave, size := range r.CountWaveMembers(plan, site) {
			if sizes[wave] += size; size > 0 && !terms.Window.IsWholeDay() && site.GetRoster().Settings.TimeZone == "" {
				return protocol.Errorf(protocol.Invalid, "window", "window %s needs the time zone of site %s; set it with `kernwick sites settings %[2]s --time-zone ZONE`",
					terms.Window, site.Name)
			}
		}
	}
	switch empty := slices.Index(sizes, 0); {
	case slices.Max(sizes) == 0:
		return protocol.Errorf(protocol.Invalid, "to", "to %q matches no member for which no assignment has a higher priority", terms.To)
	case empty >= 0 && empty < len(terms.Waves):
		return protocol.Errorf(protocol.Invalid, "waves", "wave %q matches no member of %q that is not in an earlier wave", terms.Waves[empty], terms.To)
	default:
		return nil
	}
}

func buildStage(rollout *protocol.Rollout) *protocol.Stage {
	if !rollout.State.IsActive() {
		return &protocol.Stage{}
	}
	terms := &rollout.Terms
	return &protocol.Stage{
		Waves: terms.Waves, StartedCount: rollout.StartedCount, IsOpen: rollout.State == protocol.RolloutRunning, Window: terms.Window, Level: terms.Level,
	}
}

// saveRollout replaces the stored state of rollout, and audits that.
func (r *Registry) saveRollout(a *Artifact, rollout *protocol.Rollout, caller, state, detail string) {
	rollout.ChangedAt = r.store.Stamp.Wall
	a.Rollouts = slices.Clone(a.Rollouts)
	a.Rollouts[a.searchRollout(rollout.Start)] = *rollout
	r.changeCount++
	if detail != "" {
		detail = ": " + detail
	}
	r.store.RecordEvent(audit.Event{Kind: audit.KindRollout, Caller: caller, State: state, Detail: a.formatRolloutID(rollout) + detail})
}

func (a *Artifact) searchRollout(start protocol.Revision) int {
	return slices.IndexFunc(a.Rollouts, func(rollout protocol.Rollout) bool { return rollout.Start == start })
}

// publishStage gives the sites the present state of rollout, whose assignment exists.
func (r *Registry) publishStage(a *Artifact, rollout *protocol.Rollout, resends ...protocol.PlannedResend) {
	assignments := slices.Clone(a.Plan.Assignments)
	assignments[searchAssignment(assignments, rollout)].Stage = buildStage(rollout)
	r.revisePlan(a, assignments, resends...)
}

// finalStates has the state in which repeating an action is harmless although the rollout is no longer active.
var finalStates = map[protocol.RolloutAction]protocol.RolloutState{
	protocol.CancelRollout: protocol.RolloutCancelled, protocol.RollBackRollout: protocol.RolloutRolledBack,
}

func (r *Registry) changeRollout(a *Artifact, change *protocol.ChangeRollout, caller string) *protocol.Error {
	position := a.searchRollout(change.ID.Start)
	if position < 0 {
		return protocol.Errorf(protocol.NotFound, "id", "rollout %s does not exist, or is not among the last %d of its artifact", change.ID, maxRolloutCount)
	}
	rollout := a.Rollouts[position]
	if final, isFinal := finalStates[change.Action]; isFinal && rollout.State == final {
		return nil
	}
	var resends []protocol.PlannedResend
	switch action := change.Action; {
	case action == protocol.RollBackRollout:
		return r.rollBack(a, &rollout, caller)
	case !rollout.State.IsActive():
		return protocol.Errorf(protocol.Conflict, "id", "rollout %s is %s, so %s has no effect", change.ID, rollout.State, action)
	case action == protocol.PauseRollout:
		rollout.State = protocol.RolloutPaused
	case action == protocol.CancelRollout:
		rollout.State, rollout.SoakEndsAt = protocol.RolloutCancelled, nil
	case action == protocol.ResumeRollout:
		rollout.State, rollout.Terms.MaxFailed = protocol.RolloutRunning, *cmp.Or(change.MaxFailed, &rollout.Terms.MaxFailed)
	case action == protocol.RetryRollout:
		// The repeated members must answer and soak again.
		rollout.State, rollout.SoakEndsAt = protocol.RolloutRunning, nil
		resends = []protocol.PlannedResend{{To: rollout.Terms.To, FailedOnly: true, IsRetry: true}}
	}
	rollout.Reason, rollout.LossCount = "", len(r.store.Losses)
	r.publishStage(a, &rollout, resends...)
	r.saveRollout(a, &rollout, caller, change.Action.String(), "max_failed "+rollout.Terms.MaxFailed.String())
	return nil
}

// rollBack removes the assignment of rollout, and restores those that its completion has replaced.
func (r *Registry) rollBack(a *Artifact, rollout *protocol.Rollout, caller string) *protocol.Error {
	id, position := a.formatRolloutID(rollout), searchAssignment(a.Plan.Assignments, rollout)
	if position < 0 {
		return protocol.Errorf(protocol.Conflict, "id", "the assignment of rollout %s has been replaced or removed; assign the version that you need", id)
	}
	if active := a.FindActiveRollout(); active != nil && active.Start != rollout.Start {
		return protocol.Errorf(protocol.Conflict, "id", "the later rollout %s is %s; cancel it or roll it back first", a.formatRolloutID(active), active.State)
	}
	assignments := slices.Delete(slices.Clone(a.Plan.Assignments), position, position+1)
	for _, replaced := range slices.Backward(rollout.Replaced) {
		if stored, _ := a.findVersion(replaced.Version.Name, protocol.Conflict); stored != replaced.Version {
			return protocol.Errorf(protocol.Conflict, "id", "version %q, which rollout %s has replaced, is deleted; put it again", replaced.Version.Name, id)
		}
		if !slices.ContainsFunc(assignments, func(other protocol.Assignment) bool { return other.ID == replaced.ID }) {
			assignments = slices.Insert(assignments, position, replaced)
		}
	}
	if len(assignments) == 0 {
		return protocol.Errorf(protocol.Conflict, "id", "artifact %q has no earlier assignment, so devices would keep version %s; cancel rollout %s, and assign another version",
			a.Plan.Artifact, rollout.Version.Name, id)
	}
	if err := checkAssignmentCount(&a.Plan, assignments); err != nil {
		return err
	}
	sortByPriority(assignments)
	rollout.State, rollout.Reason, rollout.SoakEndsAt, rollout.Replaced = protocol.RolloutRolledBack, "", nil, nil
	r.revisePlan(a, assignments)
	r.saveRollout(a, rollout, caller, protocol.RollBackRollout.String(), "")
	return nil
}

// completeRollout makes the assignment of rollout an ordinary one, which also reaches the members that were offline.
func (r *Registry) completeRollout(a *Artifact, rollout *protocol.Rollout) {
	position := searchAssignment(a.Plan.Assignments, rollout)
	var assignments []protocol.Assignment
	for i, assignment := range a.Plan.Assignments {
		switch {
		case i == position:
			assignment.ID, assignment.Stage = rollout.Terms.AssignmentID, nil
			fallthrough
		case i > position || !isSameAudience(&assignment, &rollout.Terms):
			assignments = append(assignments, assignment)
		case assignment.Stage == nil:
			rollout.Replaced = withElement(rollout.Replaced, assignment)
		}
	}
	rollout.State = protocol.RolloutComplete
	r.revisePlan(a, assignments)
}

// pauseAfterLoss stops a rollout whose pause or rollback a lost history may have had. It leaves the plan unchanged, since a
// new revision would replace that change in the sites that have it.
func (r *Registry) pauseAfterLoss(a *Artifact) {
	if active := a.FindActiveRollout(); active != nil && active.State == protocol.RolloutRunning && active.LossCount != len(r.store.Losses) {
		rollout := *active
		rollout.State, rollout.Reason = protocol.RolloutPaused, "its origin has lost history, which may have had a later change of the rollout"
		r.saveRollout(a, &rollout, "", protocol.PauseRollout.String(), rollout.Reason)
	}
}
