package artifacts

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Connections, time zones and other sites' reports differ between voters, so the leader decides from them, and commits a Decision.

// HasUnopenedWave reports whether the active rollout of a has started a wave since the site's last admission.
func (a *Artifact) HasUnopenedWave() bool {
	staged := FindStage(&a.Plan)
	return a.getAdmission(staged.Rollout).OpenedCount < staged.Stage.StartedCount
}

// Step is the kind of a Decision.
type Step uint8

const (
	// Admit gives Decision.Members, which may be empty, the version of the open stage. Any site takes it, and only the origin the others.
	Admit Step = iota
	// Soak begins the soak of the last started wave, or counts Decision.Elapsed toward it.
	Soak
	// Advance follows the soak, and starts the next wave or completes the rollout.
	Advance
	// Fail stops a rollout that has exceeded its failure budget.
	Fail
	// Open follows a resume, once the sites have reported failures within the budget.
	Open
	// Record stores Decision.Records.
	Record
	// Withhold follows the report of a plan that the origin has lost. That may have given the version to the origin's members of any wave.
	Withhold
)

// Decision is a leader's command about a rollout. It has no effect unless the plan still has Revision.
type Decision struct {
	Artifact artifact.Name     `cbor:"1,keyasint"`
	Revision protocol.Revision `cbor:"2,keyasint"`
	Step     Step              `cbor:"3,keyasint,omitempty"`
	Members  memberset.Set     `cbor:"4,keyasint,omitzero"`
	// Counts has the members of each wave in all sites, and Reason explains a Fail.
	Counts []protocol.WaveCounts `cbor:"5,keyasint,omitempty"`
	Reason string                `cbor:"6,keyasint,omitempty"`
	// Elapsed is a time in which the wave had a current member.
	Elapsed time.Duration              `cbor:"7,keyasint,omitempty"`
	Records []protocol.AdmissionRecord `cbor:"8,keyasint,omitempty"`
}

// FindStage returns the assignment of the active rollout in plan, or nil.
func FindStage(plan *protocol.Plan) *protocol.Assignment {
	for i := range plan.Assignments {
		if stage := plan.Assignments[i].Stage; stage != nil && stage.StartedCount > 0 {
			return &plan.Assignments[i]
		}
	}
	return nil
}

// selectWaves returns the members of site in each wave of the active rollout of plan, or nil. It omits those for which another assignment wins.
func (r *Registry) selectWaves(plan *protocol.Plan, site *core.Site) (waves []memberset.Set) {
	staged := FindStage(plan)
	if staged == nil {
		return nil
	}
	remaining := r.getSelector(staged.To).Select(site.Index, nil, site.Index.Live())
	for i := len(plan.Assignments) - 1; &plan.Assignments[i] != staged; i-- {
		later := &plan.Assignments[i]
		matching := r.getSelector(later.To).Select(site.Index, nil, remaining)
		if later.Stage != nil && site == r.store.Own {
			matching = matching.Intersection(r.FindArtifact(plan.Artifact).getAdmission(later.Rollout).Members)
		} else if later.Stage != nil {
			continue // Only that site knows whom it has admitted.
		}
		remaining = remaining.Difference(matching)
	}
	for _, selector := range staged.Stage.Waves {
		wave := r.getSelector(selector).Select(site.Index, nil, remaining)
		waves, remaining = append(waves, wave), remaining.Difference(wave)
	}
	return append(waves, remaining)
}

// CountWaveMembers returns the size of each wave of the active rollout of plan, by this ledger's roster of site.
func (r *Registry) CountWaveMembers(plan *protocol.Plan, site *core.Site) (sizes []int) {
	for _, wave := range r.selectWaves(plan, site) {
		sizes = append(sizes, wave.Len())
	}
	return sizes
}

// isAdmitting reports whether staged, which may be nil, is open and the site can offer its version.
func (r *Registry) isAdmitting(a *Artifact, staged *protocol.Assignment) bool {
	return staged != nil && staged.Stage.IsOpen && r.store.Phase.IsServing() && !a.IsUnconfirmed
}

// SelectAdmissible returns the members of the started waves that need an admission, if the stage is open and the site is serving.
func (r *Registry) SelectAdmissible(a *Artifact) (members memberset.Set) {
	staged := FindStage(&a.Plan)
	if !r.isAdmitting(a, staged) {
		return nil
	}
	for _, wave := range r.selectOwnWaves(a, staged)[:staged.Stage.StartedCount] {
		members.AddAll(wave)
	}
	return members.Difference(a.getAdmission(staged.Rollout).selectSent())
}

// selectOwnWaves is selectWaves for the own site. An admitted member that a new label has moved beyond the started waves is in the
// first one, where it counts toward the budget and tests no later wave.
func (r *Registry) selectOwnWaves(a *Artifact, staged *protocol.Assignment) []memberset.Set {
	waves, admitted := r.selectWaves(&a.Plan, r.store.Own), a.getAdmission(staged.Rollout).Members
	for later := staged.Stage.StartedCount; later < len(waves); later++ {
		waves[0], waves[later] = waves[0].Union(waves[later].Intersection(admitted)), waves[later].Difference(admitted)
	}
	return waves
}

// ReportStage divides the site's members of each wave of the active rollout of a. The report has no obstacle.
func (r *Registry) ReportStage(a *Artifact, getConnection func(memberset.Index) protocol.Connection) *protocol.StageReport {
	staged := FindStage(&a.Plan)
	admitted, waves := a.getAdmission(staged.Rollout), r.selectOwnWaves(a, staged)
	sent, failed := admitted.selectSent(), r.selectFailures(a, staged, &admitted)
	confirmed := r.classifyMembers(a, assignedGroup{Assignment: staged, members: sent}, staged.Stage.Level)[protocol.ArtifactCurrent]
	report := &protocol.StageReport{Rollout: staged.Rollout, Waves: make([]protocol.WaveCounts, len(waves)), IsOpen: staged.Stage.IsOpen}
	for i, wave := range waves {
		counts, others := &report.Waves[i], wave.Difference(failed)
		counts.Failed = wave.Len() - others.Len()
		report.UnansweredRetryCount += others.Intersection(admitted.Retried).Difference(confirmed).Len()
		isUnopened := admitted.OpenedCount <= i && i < staged.Stage.StartedCount
		for index := range others.All() {
			switch connection := getConnection(index); {
			case connection == protocol.Connected && confirmed.Contains(index) && r.store.Phase.IsServing():
				counts.Current++
			case connection == protocol.Unreachable && (sent.Contains(index) || !isUnopened):
				counts.Offline++
			case sent.Contains(index):
				counts.Pending++
			default:
				counts.Waiting++
			}
		}
	}
	return report
}

// ApplyDecision applies a leader's command.
func (r *Registry) ApplyDecision(decision *Decision) {
	a := r.FindArtifact(decision.Artifact)
	if a == nil || a.Plan.Revision != decision.Revision {
		return
	}
	if decision.Step == Record {
		a.storeRecords(decision.Records)
	} else if decision.Step == Withhold {
		if members := r.SelectWithholdable(a); !members.IsEmpty() {
			a.addUnknown(a.FindActiveRollout().Start, members)
		}
	} else if decision.Step == Admit {
		r.admitMembers(a, decision.Members.Intersection(r.SelectAdmissible(a)))
	} else if active := a.FindActiveRollout(); active != nil && active.State == protocol.RolloutRunning && r.store.Phase.IsServing() {
		r.applyStep(a, *active, decision)
	}
}

func (r *Registry) admitMembers(a *Artifact, members memberset.Set) {
	staged := FindStage(&a.Plan)
	if !r.isAdmitting(a, staged) {
		return
	}
	admitted := a.getAdmission(staged.Rollout)
	repeated := members.Intersection(admitted.Deferred)
	admitted.Members, admitted.Deferred = admitted.Members.Union(members), admitted.Deferred.Difference(members)
	admitted.OpenedCount = staged.Stage.StartedCount
	if a.setAdmission(admitted); members.IsEmpty() {
		return
	}
	a.noteMessage(members)
	r.updatePublications(a, repeated)
	r.store.RecordEvent(audit.Event{
		Kind: audit.KindRollout, State: "admitted", Members: members, Detail: protocol.RolloutID{Artifact: a.Plan.Artifact, Start: staged.Rollout}.String(),
	})
}

func (r *Registry) applyStep(a *Artifact, rollout protocol.Rollout, decision *Decision) {
	counts := &decision.Counts[rollout.StartedCount-1]
	wave := fmt.Sprintf("wave %d has %d current, %d failed and %d offline members of %d", rollout.StartedCount, counts.Current, counts.Failed, counts.Offline, counts.Sum())
	switch {
	case decision.Step == Fail:
		rollout.State, rollout.Reason = protocol.RolloutFailed, decision.Reason
		r.publishStage(a, &rollout, false)
		r.saveRollout(a, &rollout, "", "failed", decision.Reason)
	case decision.Step == Open:
		r.publishStage(a, &rollout, true)
	case decision.Step == Soak && rollout.RemainingSoak == nil:
		rollout.RemainingSoak = new(rollout.Terms.Soak)
		r.saveRollout(a, &rollout, "", "soaking", wave)
	case decision.Step == Soak:
		a.Rollouts = slices.Clone(a.Rollouts)
		a.FindActiveRollout().RemainingSoak = new(max(*rollout.RemainingSoak-decision.Elapsed, 0))
	case rollout.StartedCount <= len(rollout.Terms.Waves):
		rollout.StartedCount, rollout.RemainingSoak = rollout.StartedCount+1, nil
		r.publishStage(a, &rollout, true)
		r.saveRollout(a, &rollout, "", "advanced", wave)
	default:
		rollout.Counts, rollout.RemainingSoak = decision.Counts, nil
		r.completeRollout(a, &rollout)
		r.saveRollout(a, &rollout, "", "complete", wave)
	}
}
