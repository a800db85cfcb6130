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

// searchAssignment returns the position of the assignment of the rollout with start, or -1.
func searchAssignment(assignments []protocol.Assignment, start protocol.Revision) int {
	return slices.IndexFunc(assignments, func(assignment protocol.Assignment) bool { return assignment.Rollout == start })
}

func (a *Artifact) newActiveError(parameter string, active *protocol.Rollout) *protocol.Error {
	return protocol.Errorf(protocol.Conflict, parameter, "rollout %s of %q to %q is %s; cancel it or roll it back first",
		a.formatRolloutID(active), a.Plan.Artifact, active.Terms.To, active.State)
}

// checkActiveRollout refuses a plan without the assignment of the active rollout.
func (a *Artifact) checkActiveRollout(next *protocol.Plan) *protocol.Error {
	if active := a.FindActiveRollout(); active != nil && searchAssignment(next.Assignments, active.Start) < 0 {
		return a.newActiveError("id", active)
	}
	return nil
}

func isSameAudience(assignment *protocol.Assignment, terms *protocol.RolloutTerms) bool {
	return assignment.To == terms.To || assignment.ID == terms.AssignmentID
}

func (r *Registry) startRollout(a *Artifact, request *protocol.Request, start *protocol.StartRollout) *protocol.Error {
	if active := a.FindActiveRollout(); active != nil {
		return a.newActiveError("artifact", active)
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
	addAssignment(&plan, protocol.Assignment{
		ID: chooseStagedID(&plan, rollout.Start), To: start.Terms.To, Version: version, Priority: start.Terms.Priority,
		AssignedAt: rollout.StartedAt, Rollout: rollout.Start, Stage: buildStage(&rollout, true),
	})
	if err := cmp.Or(checkAssignmentCount(&plan), r.checkWaves(&plan, &start.Terms), checkFinalID(&plan, &start.Terms)); err != nil {
		return err
	}
	a.Rollouts = withElement(a.Rollouts[max(len(a.Rollouts)+1-maxRolloutCount, 0):], rollout)
	r.revisePlan(a, plan)
	r.addRecords(a, rollout.Start)
	r.saveRollout(a, &rollout, request.Caller, "started", fmt.Sprintf("version %s to %q in the waves %q, with soak %s, max_failed %s and window %q",
		version.Name, start.Terms.To, start.Terms.Waves, start.Terms.Soak, start.Terms.MaxFailed, start.Terms.Window))
	return nil
}

// chooseStagedID returns an ID that no assignment of plan has.
func chooseStagedID(plan *protocol.Plan, start protocol.Revision) string {
	id, all := fmt.Sprintf("rollout-%d", start.Number), listAllAssignments(plan)
	for suffix := 2; slices.ContainsFunc(all, func(other protocol.Assignment) bool { return other.ID == id }); suffix++ {
		id = fmt.Sprintf("rollout-%d-%d", start.Number, suffix)
	}
	return id
}

// checkFinalID refuses a rollout whose completion would replace an assignment that keeps members out of its waves.
func checkFinalID(plan *protocol.Plan, terms *protocol.RolloutTerms) *protocol.Error {
	for i := range plan.Assignments {
		if other := &plan.Assignments[i]; other.ID == terms.AssignmentID && other.Priority > terms.Priority {
			return protocol.Errorf(protocol.Conflict, "priority", "the completion would replace assignment %s, whose priority %d exceeds priority %d",
				other.ID, other.Priority, terms.Priority)
		}
	}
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

func buildStage(rollout *protocol.Rollout, isOpen bool) *protocol.Stage {
	if !rollout.State.IsActive() {
		return &protocol.Stage{}
	}
	terms := &rollout.Terms
	return &protocol.Stage{
		Waves: terms.Waves, StartedCount: rollout.StartedCount, IsOpen: isOpen, Window: terms.Window, Level: terms.Level,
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
func (r *Registry) publishStage(a *Artifact, rollout *protocol.Rollout, isOpen bool, resends ...protocol.PlannedResend) {
	if isOpen {
		a.reopenRecords(rollout.Start)
	}
	r.revisePlan(a, withStage(a.Plan, rollout.Start, buildStage(rollout, isOpen)), resends...)
}

func withStage(plan protocol.Plan, start protocol.Revision, stage *protocol.Stage) protocol.Plan {
	plan.Assignments = slices.Clone(plan.Assignments)
	plan.Assignments[searchAssignment(plan.Assignments, start)].Stage = stage
	return plan
}

// WithClosedStage returns plan with the same revision and no open stage.
func WithClosedStage(plan protocol.Plan) (closedPlan protocol.Plan, wasOpen bool) {
	staged := FindStage(&plan)
	if staged == nil || !staged.Stage.IsOpen {
		return plan, false
	}
	closed := *staged.Stage
	closed.IsOpen = false
	return withStage(plan, staged.Rollout, &closed), true
}

// closeStage ends the admissions of this site without a new revision. It reports whether a stage was open.
func (r *Registry) closeStage(a *Artifact) (wasOpen bool) {
	if a.Plan, wasOpen = WithClosedStage(a.Plan); wasOpen {
		r.changeCount++
	}
	return wasOpen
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
	isOpen := false
	switch action := change.Action; {
	case action == protocol.RollBackRollout:
		return r.rollBack(a, &rollout, caller)
	case !rollout.State.IsActive():
		return protocol.Errorf(protocol.Conflict, "id", "rollout %s is %s, so %s has no effect", change.ID, rollout.State, action)
	case action == protocol.PauseRollout:
		rollout.State = protocol.RolloutPaused
	case action == protocol.CancelRollout:
		rollout.State, rollout.RemainingSoak = protocol.RolloutCancelled, nil
	case action == protocol.ResumeRollout:
		// The stage stays closed until the leader has checked the failure budget.
		rollout.State, rollout.Terms.MaxFailed = protocol.RolloutRunning, *cmp.Or(change.MaxFailed, &rollout.Terms.MaxFailed)
	case action == protocol.RetryRollout:
		// The repeated members must answer and soak again.
		rollout.State, rollout.RemainingSoak, isOpen = protocol.RolloutRunning, nil, true
		resends = []protocol.PlannedResend{{To: rollout.Terms.To, FailedOnly: true, IsRetry: true}}
	}
	rollout.Reason, rollout.LossCount = "", len(r.store.Losses)
	r.publishStage(a, &rollout, isOpen, resends...)
	r.saveRollout(a, &rollout, caller, change.Action.String(), "max_failed "+rollout.Terms.MaxFailed.String())
	return nil
}

// completeRollout makes the assignment of rollout an ordinary one, which also reaches the members that were offline.
func (r *Registry) completeRollout(a *Artifact, rollout *protocol.Rollout) {
	next, all := a.Plan, listAllAssignments(&a.Plan)
	position := searchAssignment(all, rollout.Start)
	for i := range next.Assignments {
		if i != position && (all[i].ID == rollout.Terms.AssignmentID || i < position && all[i].To == rollout.Terms.To) {
			all[i].ReplacedBy = rollout.Start
		}
	}
	all[position].ID, all[position].Stage = rollout.Terms.AssignmentID, nil
	setAssignments(&next, all)
	rollout.State = protocol.RolloutComplete
	r.revisePlan(a, next)
}

// pauseAfterLoss stops a rollout whose pause or rollback a lost history may have had. It gives the plan no new revision,
// which would replace that change in the sites that have it. InstallPlan.LossEpoch closes their stages.
func (r *Registry) pauseAfterLoss(a *Artifact) {
	active := a.FindActiveRollout()
	if active == nil || active.LossCount == len(r.store.Losses) {
		return
	}
	if r.closeStage(a); active.State == protocol.RolloutRunning {
		rollout := *active
		rollout.State, rollout.Reason = protocol.RolloutPaused, "its origin has lost history, which may have had a later change of the rollout"
		r.saveRollout(a, &rollout, "", protocol.PauseRollout.String(), rollout.Reason)
	}
}
