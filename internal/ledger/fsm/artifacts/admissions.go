package artifacts

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Each site decides whom it admits, and the origin records its reports. A site that loses history gets that record back, and
// offers nothing to the members that it may have admitted since.

// admission has the members to which the site has given the version of a rollout. It stays while the plan has the rollout's assignment.
type admission struct {
	Rollout protocol.Revision `cbor:"1,keyasint"`
	Members memberset.Set     `cbor:"2,keyasint"`
	// Failed has those that have refused the version or reported a failure. Only a repetition removes one.
	Failed memberset.Set `cbor:"6,keyasint,omitzero"`
	// Retried has those that have failed and were chosen for a repetition, until they confirm that. They may still exceed the failure budget.
	Retried memberset.Set `cbor:"3,keyasint,omitzero"`
	// Deferred has those of Retried that get the repetition with their next admission, and so only within the window.
	Deferred memberset.Set `cbor:"4,keyasint,omitzero"`
	// OpenedCount is the number of waves that had started at the last admission. A member of a later one has not missed a window.
	OpenedCount int `cbor:"5,keyasint,omitempty"`
	// Unknown has the other members that a lost history may have admitted, until they are sent any version.
	Unknown memberset.Set `cbor:"7,keyasint,omitzero"`
}

// selectSent returns the members that need no further admission.
func (a admission) selectSent() memberset.Set { return a.Members.Difference(a.Deferred) }

// getAdmission returns the members that the site has admitted to a rollout.
func (a *Artifact) getAdmission(rollout protocol.Revision) admission {
	for _, admitted := range a.Admissions {
		if admitted.Rollout == rollout {
			return admitted
		}
	}
	return admission{Rollout: rollout}
}

func (a *Artifact) setAdmission(changed admission) {
	a.Admissions = append(withoutElements(a.Admissions, func(other admission) bool { return other.Rollout == changed.Rollout }), changed)
}

// dropEndedAdmissions follows a change of the plan.
func (a *Artifact) dropEndedAdmissions() {
	all := listAllAssignments(&a.Plan)
	a.Admissions = withoutElements(a.Admissions, func(admitted admission) bool { return searchAssignment(all, admitted.Rollout) < 0 })
	a.Records = withoutElements(a.Records, func(record protocol.AdmissionRecord) bool { return searchAssignment(all, record.Rollout) < 0 })
}

// selectFailures returns the members of admitted that have failed with the version of staged, and were not chosen for a repetition since.
func (r *Registry) selectFailures(a *Artifact, staged *protocol.Assignment, admitted *admission) memberset.Set {
	return r.selectUnsuccessful(a, &staged.Version).Intersection(admitted.selectSent()).Union(admitted.Failed)
}

// latchFailures stores the failures of the active rollout, which a restart or another message would erase. It omits repeated.
func (r *Registry) latchFailures(a *Artifact, repeated memberset.Set) {
	staged := FindStage(&a.Plan)
	if staged == nil {
		return
	}
	admitted := a.getAdmission(staged.Rollout)
	if added := r.selectFailures(a, staged, &admitted).Difference(admitted.Failed).Difference(repeated); !added.IsEmpty() {
		admitted.Failed = admitted.Failed.Union(added)
		a.setAdmission(admitted)
	}
}

// endRetries follows the confirmation of p by members, so that a later restart of one does not hold the rollout.
func (a *Artifact) endRetries(p *publication, members memberset.Set, level protocol.Level) {
	staged := FindStage(&a.Plan)
	if staged == nil || p.Version != staged.Version || level < staged.Stage.Level {
		return
	}
	admitted := a.getAdmission(staged.Rollout)
	if answered := admitted.Retried.Intersection(members).Intersection(p.Members).Difference(admitted.Deferred); !answered.IsEmpty() {
		admitted.Retried = admitted.Retried.Difference(answered)
		a.setAdmission(admitted)
	}
}

// applyResend notes which of the members that resend selects have failed in the active rollout of plan. It returns those that get a message at once.
func (r *Registry) applyResend(a *Artifact, plan *protocol.Plan, resend *protocol.PlannedResend) (repeated memberset.Set) {
	var admitted admission
	staged := FindStage(plan)
	if staged != nil {
		admitted = a.getAdmission(staged.Rollout)
	}
	selected := r.selectMembers(resend.To, r.store.Own.Index.Live())
	if resend.FailedOnly {
		selected = selected.Intersection(r.selectUnsuccessful(a, nil).Union(admitted.Failed))
	}
	failed := selected.Intersection(admitted.Failed)
	admitted.Failed, admitted.Retried = admitted.Failed.Difference(failed), admitted.Retried.Union(failed)
	if resend.IsRetry {
		admitted.Deferred = admitted.Deferred.Union(failed)
	} else {
		admitted.Deferred, repeated = admitted.Deferred.Difference(selected), selected
	}
	if staged != nil {
		a.setAdmission(admitted)
	}
	return repeated
}

// noteMessage accompanies a message with a version to members. They then have none of a lost history, and await no repetition.
func (a *Artifact) noteMessage(members memberset.Set) {
	for _, admitted := range a.Admissions {
		if admitted.Unknown.Intersects(members) || admitted.Deferred.Intersects(members) {
			admitted.Unknown, admitted.Deferred = admitted.Unknown.Difference(members), admitted.Deferred.Difference(members)
			a.setAdmission(admitted)
		}
	}
}

// selectStarted returns the members of site among matching that are in one of the first startedCount waves.
func (r *Registry) selectStarted(waves []string, startedCount int, site *core.Site, matching memberset.Set) (started memberset.Set) {
	if startedCount > len(waves) {
		return matching
	}
	for _, wave := range waves[:startedCount] {
		started.AddAll(r.getSelector(wave).Select(site.Index, nil, matching))
	}
	return started
}

// markUnknown adds to admitted the members that a lost history may have admitted to staged. The stage of a cancelled rollout has no waves.
func (r *Registry) markUnknown(staged *protocol.Assignment, admitted *admission) {
	possible := r.selectMembers(staged.To, r.store.Own.Index.Live())
	if stage := staged.Stage; stage.StartedCount > 0 {
		possible = r.selectStarted(stage.Waves, stage.StartedCount, r.store.Own, possible)
	}
	admitted.Unknown = admitted.Unknown.Union(possible).Difference(admitted.Members)
}

// restoreAdmissions adds the origin's records to what an unconfirmed site has kept. A retried member that has not answered counts as failed again.
func (r *Registry) restoreAdmissions(a *Artifact, records []protocol.AdmissionRecord) {
	for _, assignment := range listAllAssignments(&a.Plan) {
		if assignment.Stage == nil {
			continue
		}
		admitted, record := a.getAdmission(assignment.Rollout), findRecord(records, r.store.SiteName, assignment.Rollout)
		admitted.Members = admitted.Members.Union(record.Members)
		admitted.Failed, admitted.Retried, admitted.Deferred = admitted.Failed.Union(admitted.Retried).Union(record.Failed), nil, nil
		admitted.Unknown = admitted.Unknown.Union(record.Unknown).Difference(admitted.Members)
		if !record.IsFinal && history.OfEpoch(r.GetLossEpoch()) > record.FirstHistory {
			r.markUnknown(&assignment, &admitted)
		}
		a.setAdmission(admitted)
	}
}

// applyLoss follows a loss of the site's history.
func (r *Registry) applyLoss(a *Artifact) {
	if !r.IsOwn(a) {
		a.IsUnconfirmed = true
		a.markContentsUnverified()
	} else if staged := FindStage(&a.Plan); staged != nil {
		r.markLostWaves(a, staged)
	}
}

// markLostWaves follows a loss of the origin's history, which may have started every wave of staged. The next report of a site
// replaces its record. An own member of a later wave still gets its earlier version, unless a Withhold follows.
func (r *Registry) markLostWaves(a *Artifact, staged *protocol.Assignment) {
	admitted := a.getAdmission(staged.Rollout)
	r.markUnknown(staged, &admitted)
	a.setAdmission(admitted)
	for _, site := range r.store.Sites {
		matching := r.getSelector(staged.To).Select(site.Index, nil, site.Index.Live())
		if site == r.store.Own {
			a.addUnknown(staged.Rollout, r.selectUnassigned(a, &a.Plan, site, matching))
		} else {
			record := a.FindRecord(site.Name, staged.Rollout)
			record.Unknown, record.IsFinal = record.Unknown.Union(matching).Difference(record.Members), false
			a.storeRecords([]protocol.AdmissionRecord{record})
		}
	}
}

func (a *Artifact) addUnknown(rollout protocol.Revision, members memberset.Set) {
	admitted := a.getAdmission(rollout)
	admitted.Unknown = admitted.Unknown.Union(members).Difference(admitted.Members)
	a.setAdmission(admitted)
}

// SelectWithholdable returns the own members for which a Withhold has an effect. It has none once the hold has ended, since they then have their message.
func (r *Registry) SelectWithholdable(a *Artifact) memberset.Set {
	active := a.FindActiveRollout()
	if active == nil || active.LossCount == len(r.store.Losses) || r.store.Phase.IsServing() {
		return nil
	}
	admitted := a.getAdmission(active.Start)
	return r.selectMembers(active.Terms.To, r.store.Own.Index.Live()).Difference(admitted.Members).Difference(admitted.Unknown)
}

// admitCompleted precedes the change of the plan of a to next. If the origin has lost the completion of a rollout, the members to
// which that has given the version become admitted, so that they keep it.
func (r *Registry) admitCompleted(a *Artifact, next *protocol.Plan) {
	for _, completed := range a.Plan.Assignments {
		position := searchAssignment(next.Assignments, completed.Rollout)
		if completed.Stage != nil || position < 0 || next.Assignments[position].Stage == nil {
			continue
		}
		groups, _ := r.evaluatePlan(a, &a.Plan)
		for _, group := range groups {
			if group.Rollout == completed.Rollout {
				admitted := a.getAdmission(completed.Rollout)
				admitted.Members, admitted.Unknown = admitted.Members.Union(group.members), admitted.Unknown.Difference(group.members)
				a.setAdmission(admitted)
			}
		}
	}
}

// addRecords accompanies the start of rollout. It notes the history of each other site, since no earlier one can have admitted a member.
func (r *Registry) addRecords(a *Artifact, rollout protocol.Revision) {
	var records []protocol.AdmissionRecord
	for _, site := range r.store.Sites {
		if site != r.store.Own {
			records = append(records, protocol.AdmissionRecord{Site: site.Name, Rollout: rollout, FirstHistory: site.GetRoster().History().Number})
		}
	}
	a.storeRecords(records)
}

func searchRecord(records []protocol.AdmissionRecord, site string, rollout protocol.Revision) int {
	return slices.IndexFunc(records, func(record protocol.AdmissionRecord) bool { return record.Site == site && record.Rollout == rollout })
}

// findRecord returns an empty record if records has none.
func findRecord(records []protocol.AdmissionRecord, site string, rollout protocol.Revision) protocol.AdmissionRecord {
	if position := searchRecord(records, site, rollout); position >= 0 {
		return records[position]
	}
	return protocol.AdmissionRecord{Site: site, Rollout: rollout}
}

// FindRecord returns what the origin has stored of the admissions of site, which is another one.
func (a *Artifact) FindRecord(site string, rollout protocol.Revision) protocol.AdmissionRecord {
	return findRecord(a.Records, site, rollout)
}

// ListRecords returns all that the origin has stored of site.
func (a *Artifact) ListRecords(site string) []protocol.AdmissionRecord {
	return withoutElements(a.Records, func(record protocol.AdmissionRecord) bool { return record.Site != site })
}

// getRecord is FindRecord for any site. The record of the own site has every admission so far.
func (r *Registry) getRecord(a *Artifact, site *core.Site, rollout protocol.Revision) protocol.AdmissionRecord {
	if site != r.store.Own {
		return a.FindRecord(site.Name, rollout)
	}
	admitted := a.getAdmission(rollout)
	return protocol.AdmissionRecord{
		Site: site.Name, Rollout: rollout, Members: admitted.Members, Failed: admitted.Failed.Union(admitted.Retried), Unknown: admitted.Unknown, IsFinal: true,
	}
}

// ReportAdmissions returns the site's record for each assignment of a that has a stage.
func (r *Registry) ReportAdmissions(a *Artifact) (records []protocol.AdmissionRecord) {
	for _, assignment := range listAllAssignments(&a.Plan) {
		if assignment.Stage == nil {
			continue
		}
		record := r.getRecord(a, r.store.Own, assignment.Rollout)
		if record.IsFinal = !assignment.Stage.IsOpen; assignment.Stage.StartedCount > 0 {
			record.Failed = record.Failed.Union(r.selectFailures(a, &assignment, new(a.getAdmission(assignment.Rollout))))
		}
		records = append(records, record)
	}
	return records
}

// storeRecords replaces the records of the same sites and rollouts.
func (a *Artifact) storeRecords(records []protocol.AdmissionRecord) {
	isOutdated := func(stored protocol.AdmissionRecord) bool {
		return searchRecord(records, stored.Site, stored.Rollout) >= 0
	}
	a.Records = append(withoutElements(a.Records, isOutdated), records...)
}

// reopenRecords precedes the time in which sites may admit further members to rollout.
func (a *Artifact) reopenRecords(rollout protocol.Revision) {
	a.Records = slices.Clone(a.Records)
	for i := range a.Records {
		if a.Records[i].Rollout == rollout {
			a.Records[i].IsFinal = false
		}
	}
}
