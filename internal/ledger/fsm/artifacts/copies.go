package artifacts

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A site adopts the plan of another only once it stores its versions. That can take any time, so it applies the stops of
// such a plan to its older copy at once: it closes the stage, and removes the rollouts that were rolled back.

// GetLossEpoch returns the first epoch after the site's last loss of history, or 0.
func (r *Registry) GetLossEpoch() message.Epoch {
	if losses := r.store.Losses; len(losses) > 0 {
		return losses[len(losses)-1].Epoch
	}
	return 0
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

// InstallPlan adopts the plan of request if it is newer than the site's copy or confirms that, and the site stores its versions.
func (r *Registry) InstallPlan(request *protocol.InstallPlan) *protocol.Error {
	plan := &request.Plan
	a := r.FindArtifact(plan.Artifact)
	if a != nil {
		if a.Plan.Revision.Epoch < request.LossEpoch && r.closeStage(a) {
			r.recordEvent(a, "", "installed", "the pause after the origin's loss of history")
		}
		if !plan.Revision.After(a.Plan.Revision) && (plan.Revision != a.Plan.Revision || !a.IsUnconfirmed) {
			return nil
		}
		if a.StoppedAt.After(plan.Revision) {
			return protocol.Errorf(protocol.Conflict, "plan", "site %s has stopped a rollout of %q by revision %s, which follows revision %s; assign a version again",
				r.store.SiteName, plan.Artifact, a.StoppedAt, plan.Revision)
		}
	}
	if len(r.ListMissingVersions(a, plan)) > 0 {
		if a != nil {
			r.applyStops(a, plan)
		}
		return nil
	}
	if plan.Revision == (protocol.Revision{}) {
		return nil
	}
	if err := r.checkArtifactCount(plan.Artifact); err != nil {
		return err
	}
	a = r.findOrAddArtifact(plan.Artifact)
	if r.replacePlan(a, *plan); a.IsUnconfirmed {
		r.restoreAdmissions(a, request.Admissions)
		a.IsUnconfirmed = false
		r.updatePublications(a, nil)
	}
	r.recordEvent(a, "", "installed", "revision %s", plan.Revision)
	return nil
}

// applyStops gives the plan of a the stops of later. It releases no content, since later may need it.
func (r *Registry) applyStops(a *Artifact, later *protocol.Plan) {
	isChanged := false
	if staged := FindStage(&a.Plan); staged != nil {
		position := searchAssignment(later.Assignments, staged.Rollout)
		if position < 0 || later.Assignments[position].Stage != nil && !later.Assignments[position].Stage.IsOpen {
			isChanged = r.closeStage(a)
		}
	}
	for _, start := range slices.Backward(later.RolledBack) {
		if searchAssignment(a.Plan.Assignments, start) >= 0 {
			a.Plan, isChanged = withoutRollout(a.Plan, start), true
		}
	}
	// An earlier plan that is still in transit may lack a stop, also if the site's copy needs none.
	if a.StoppedAt = later.Revision; isChanged {
		r.changeCount++
		r.updatePublications(a, nil)
		r.recordEvent(a, "", "installed", "the stops of revision %s", later.Revision)
	}
}
