package artifacts

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// migrateArtifact completes a, which is imported from record, with what an export of 0.4.0 has in another form.
func (r *Registry) migrateArtifact(a *Artifact, record *export.Artifact) {
	for i := range record.Rollouts {
		if endsAt := record.Rollouts[i].SoakEndsAt; endsAt != nil {
			a.Rollouts[i].RemainingSoak = new(max(time.Duration(*endsAt-int64(r.store.Stamp.Lower)), 0))
		}
	}
	if !r.IsOwn(a) || len(a.Plan.Assignments) == 0 || a.Plan.Assignments[0].Sequence != 0 {
		return
	}
	all := listAllAssignments(&a.Plan)
	for _, rollout := range slices.Backward(record.Rollouts) {
		for _, replaced := range slices.Backward(convertAll(rollout.Replaced, importAssignment)) {
			replaced.ReplacedBy = importRevision(rollout.Start)
			// The export has no position, so the ledger's time of each call gives the order among equal priorities.
			position := slices.IndexFunc(all, func(other protocol.Assignment) bool {
				return other.Rollout == replaced.ReplacedBy || other.Priority > replaced.Priority || other.Priority == replaced.Priority && other.AssignedAt >= replaced.AssignedAt
			})
			// An ordinary assignment with its ID is later, and would have replaced it.
			isReassigned := slices.ContainsFunc(a.Plan.Assignments, func(other protocol.Assignment) bool {
				return other.ID == replaced.ID && other.Rollout == protocol.Revision{}
			})
			if position >= 0 && !isReassigned {
				all = slices.Insert(all, position, replaced)
			}
		}
	}
	for i := range all {
		all[i].Sequence = uint64(i + 1)
	}
	setAssignments(&a.Plan, all)
	a.followRollouts(&a.Plan)
}
