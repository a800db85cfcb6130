package artifacts

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// stateSets has the members in each protocol.ArtifactState.
type stateSets [len(protocol.ArtifactCounts{})]memberset.Set

// classifyMembers sorts the members of group by the answers to their messages with its version.
func (r *Registry) classifyMembers(a *Artifact, group assignedGroup, level protocol.Level) (sets stateSets) {
	for i := range a.Publications {
		p := &a.Publications[i]
		if p.Version != group.Version || !p.Members.Intersects(group.members) {
			continue
		}
		members := p.Members.Intersection(group.members)
		failed := members.Intersection(r.selectFailed(a, p))
		members.RemoveAll(failed)
		sets[protocol.ArtifactFailed].AddAll(failed)
		sets[protocol.ArtifactRefused].AddAll(members.Intersection(p.selectRefusers()))
		sets[protocol.ArtifactCurrent].AddAll(members.Intersection(p.Confirmed[level]))
	}
	sets[protocol.ArtifactPending] = group.members.Difference(sets[protocol.ArtifactCurrent]).Difference(sets[protocol.ArtifactRefused]).Difference(sets[protocol.ArtifactFailed])
	return sets
}

// ListPeers answers query without the causes that only presence shows. A site that lacks the artifact has no peers.
func (r *Registry) ListPeers(query *protocol.ArtifactPeersQuery) (*protocol.ArtifactPeers, *protocol.Error) {
	a := cmp.Or(r.FindArtifact(query.Artifact), &Artifact{})
	selected := r.store.Own.Index.Live()
	if query.Selector != "" {
		selector, err := r.store.ParseSelector("selector", query.Selector)
		if err != nil {
			return nil, err
		}
		selected = selector.Select(r.store.Own.Index, r.members.Members.ByZone, selected)
	}
	plan := &a.Plan
	if query.Plan != nil && query.Plan.Revision.After(plan.Revision) {
		plan = query.Plan
	}
	answer, tally := &protocol.ArtifactPeers{Revision: a.Plan.Revision, StoppedAt: a.StoppedAt}, versionTally{}
	var counted memberset.Set
	groups, unknown := r.evaluatePlan(a, plan)
	for _, group := range groups {
		if group.members = group.members.Intersection(selected); group.members.IsEmpty() {
			continue
		}
		counted.AddAll(group.members)
		tally.editCount(group.Version.Name).AssignedCount += group.members.Len()
		for state, members := range r.classifyMembers(a, group, query.Level) {
			if answer.Counts[state] += members.Len(); slices.Contains(query.States, protocol.ArtifactState(state)) {
				answer.Peers = r.appendPeers(answer.Peers, a, group.Assignment, protocol.ArtifactState(state), members, unknown)
			}
		}
	}
	slices.SortFunc(answer.Peers, func(a, b protocol.ArtifactPeer) int { return cmp.Compare(a.Index, b.Index) })
	for i := range a.Publications {
		if holders := r.selectHolders(a, &a.Publications[i]).Intersection(counted); !holders.IsEmpty() {
			tally.editCount(a.Publications[i].Version.Name).HeldCount += holders.Len()
			for index := range holders.All() {
				if position, isListed := slices.BinarySearchFunc(answer.Peers, index, comparePeerIndex); isListed {
					answer.Peers[position].Held = a.Publications[i].Version.Name
				}
			}
		}
	}
	answer.Versions = tally
	return answer, nil
}

func comparePeerIndex(peer protocol.ArtifactPeer, index memberset.Index) int {
	return cmp.Compare(peer.Index, index)
}

// selectHolders returns the members that have the version of p. A confirmation ends those of earlier messages, so each has at most one.
func (r *Registry) selectHolders(a *Artifact, p *publication) memberset.Set {
	return p.Confirmed[protocol.LevelDelivered].Difference(r.selectFailed(a, p))
}

// versionTally ascends by name.
type versionTally []protocol.VersionCount

func (t *versionTally) editCount(name string) *protocol.VersionCount {
	position, found := slices.BinarySearchFunc(*t, name, func(count protocol.VersionCount, target string) int { return cmp.Compare(count.Name, target) })
	if !found {
		*t = slices.Insert(*t, position, protocol.VersionCount{Name: name})
	}
	return &(*t)[position]
}

func (r *Registry) appendPeers(
	peers []protocol.ArtifactPeer, a *Artifact, assignment *protocol.Assignment, state protocol.ArtifactState, members, unknown memberset.Set,
) []protocol.ArtifactPeer {
	newPeer := func(index memberset.Index) protocol.ArtifactPeer {
		return protocol.ArtifactPeer{
			Index: index, Name: r.store.Own.GetRoster().Members[index].Name, State: state, Assignment: assignment.ID, Assigned: assignment.Version.Name,
		}
	}
	for i := range a.Publications {
		p := &a.Publications[i]
		if p.Version != assignment.Version || !p.Members.Intersects(members) {
			continue
		}
		for index := range members.Intersection(p.Members).All() {
			peer := newPeer(index)
			r.explainState(&peer, a, p)
			peers = append(peers, peer)
		}
		members = members.Difference(p.Members)
	}
	for index := range members.All() {
		peer := newPeer(index)
		if peer.Cause, peer.Since = protocol.ArtifactSiteBehind, assignment.AssignedAt; !r.store.Phase.IsServing() {
			peer.Cause, peer.Since = protocol.ArtifactSiteHeld, r.store.Phase.Since
		} else if unknown.Contains(index) {
			peer.Cause, peer.Detail = protocol.ArtifactAdmissionLost, "it may have the version of an unfinished rollout; resume or roll back that, or resend"
		}
		peers = append(peers, peer)
	}
	return peers
}

// explainState adds what the ledger knows about a peer whose message is p.
func (r *Registry) explainState(peer *protocol.ArtifactPeer, a *Artifact, p *publication) {
	if peer.State == protocol.ArtifactCurrent {
		return
	}
	peer.Since = p.PublishedAt
	member := &r.members.Members.States[peer.Index]
	switch {
	case peer.State == protocol.ArtifactFailed:
		result := r.findResults(a, p).FindResult(peer.Index)
		peer.Detail = strings.TrimSuffix(result.Code+": "+result.Detail, ": ")
	case peer.State == protocol.ArtifactRefused:
		peer.Detail = p.Refusals[slices.IndexFunc(p.Refusals, func(refusal protocol.Refusal) bool { return refusal.Members.Contains(peer.Index) })].Detail
	case member.Lock.State == keylock.Duplicate:
		peer.Cause = protocol.ArtifactDuplicateKey
	case p.Confirmed[protocol.LevelDelivered].Contains(peer.Index):
		peer.Cause = protocol.ArtifactNotApplied
	case !r.store.FindNumberedEntry(p.Number).Progress.Receipts.GetPending().Contains(peer.Index):
		peer.Cause = protocol.ArtifactRestarted
		if member.RegisteredAt != 0 {
			peer.Since = max(peer.Since, r.store.Stamp.Wall-ledgertime.Wall(r.store.Stamp.Upper-member.RegisteredAt))
		}
	}
}

// DescribeArtifacts describes the artifact with name or, if that is empty, all.
func (r *Registry) DescribeArtifacts(name artifact.Name) (descriptions []protocol.ArtifactDescription, err *protocol.Error) {
	if name != "" && r.FindArtifact(name) == nil {
		_, err = r.findOwnArtifact(name)
		return nil, err
	}
	for _, a := range r.Artifacts {
		if name == "" || a.Plan.Artifact == name {
			descriptions = append(descriptions, r.describeArtifact(a))
		}
	}
	return descriptions, nil
}

func (r *Registry) describeArtifact(a *Artifact) protocol.ArtifactDescription {
	description := protocol.ArtifactDescription{Plan: a.Plan, Previous: r.listPreviousVersions(a), Counts: r.countMembers(a)}
	if r.IsOwn(a) {
		description.Catalog, description.LossEpoch = a.listStoredCatalog(), r.store.History.LossEpoch
		for _, site := range r.store.Sites {
			if site == r.store.Own || r.NeedsPlan(a, site) {
				description.Sites = append(description.Sites, site.Name)
			}
		}
	}
	return description
}

// CountMembers returns the states of the site's members at LevelDelivered, by artifact.
func (r *Registry) CountMembers() map[artifact.Name]protocol.ArtifactCounts {
	counts := map[artifact.Name]protocol.ArtifactCounts{}
	for _, a := range r.Artifacts {
		counts[a.Plan.Artifact] = r.countMembers(a)
	}
	return counts
}

func (r *Registry) countMembers(a *Artifact) (counts protocol.ArtifactCounts) {
	groups, _ := r.evaluatePlan(a, &a.Plan)
	for _, group := range groups {
		for state, members := range r.classifyMembers(a, group, protocol.LevelDelivered) {
			counts[state] += members.Len()
		}
	}
	return counts
}

// ListRolloutStates returns the state of the last rollout of each artifact that has one.
func (t *Table) ListRolloutStates() map[artifact.Name]protocol.RolloutState {
	states := map[artifact.Name]protocol.RolloutState{}
	for _, a := range t.Artifacts {
		if len(a.Rollouts) > 0 {
			states[a.Plan.Artifact] = a.Rollouts[len(a.Rollouts)-1].State
		}
	}
	return states
}
