package artifacts

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// CheckInvariants returns the first violation of those in the package's comment. It requires an epoch.
func (r *Registry) CheckInvariants() error {
	for _, a := range r.Artifacts {
		if err := r.checkArtifact(a); err != nil {
			return fmt.Errorf("artifact %s: %w", a.Plan.Artifact, err)
		}
	}
	return nil
}

func (r *Registry) checkArtifact(a *Artifact) error {
	for _, version := range append(r.listNeededVersions(&a.Plan), a.Previous...) {
		if a.findContent(version.Digest) == nil && a.StoppedAt == (protocol.Revision{}) {
			return fmt.Errorf("version %s is assigned or previous, and not stored", version.Name)
		}
	}
	if active, staged := a.FindActiveRollout(), FindStage(&a.Plan); r.IsOwn(a) && ((active == nil) != (staged == nil) || active != nil && staged.Rollout != active.Start) {
		return fmt.Errorf("the active rollout %+v does not match the stage of %+v", active, staged)
	}
	unsent := r.groupOffers(a)
	var holders memberset.Set
	for i := range a.Publications {
		p := &a.Publications[i]
		e, position := r.store.FindNumberedEntry(p.Number), searchGroup(unsent, &p.Version)
		confirmed := p.Confirmed[protocol.LevelDelivered]
		switch isRetained := e != nil && !e.Progress.IsExpired(); {
		case isRetained == p.Members.IsEmpty():
			return fmt.Errorf("message %d has %d members, and whether it is retained is %t", p.Number, p.Members.Len(), isRetained)
		case isRetained && (position < 0 || !p.Members.IsSubsetOf(unsent[position].members)):
			return fmt.Errorf("message %d has a member to which version %s is not assigned, or that has another message", p.Number, p.Version.Name)
		case !p.selectClaimants().IsSubsetOf(p.Members.Union(p.Former)) || confirmed.Intersects(p.selectRefusers()) || confirmed.Intersects(holders):
			return fmt.Errorf("message %d has a claim of another member, or one that contradicts another", p.Number)
		case isRetained:
			unsent[position].members = unsent[position].members.Difference(p.Members)
		}
		holders.AddAll(confirmed)
	}
	for _, group := range unsent {
		if !group.members.IsEmpty() && r.store.Phase.IsServing() {
			return fmt.Errorf("%d members have no message with version %s", group.members.Len(), group.version.Name)
		}
	}
	return nil
}
