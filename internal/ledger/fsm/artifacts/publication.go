package artifacts

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxFormerCount bounds the superseded messages that are tracked for one member. Beyond it, the version that it has is unknown.
const maxFormerCount = 8

// publication is one message with a version. The message is retained while Members is not empty.
type publication struct {
	Number      uint64           `cbor:"1,keyasint"`
	Serial      message.Serial   `cbor:"2,keyasint"`
	Version     protocol.Version `cbor:"3,keyasint"`
	PublishedAt ledgertime.Wall  `cbor:"4,keyasint"`
	// Members has the targets to which the version is still assigned. Former has the others, until they confirm a later message.
	Members memberset.Set `cbor:"5,keyasint,omitzero"`
	Former  memberset.Set `cbor:"6,keyasint,omitzero"`
	// Confirmed and Refusals have what the latest start of each of those has claimed. They are disjoint.
	Confirmed receipts.LevelSets `cbor:"7,keyasint,omitzero"`
	Refusals  []protocol.Refusal `cbor:"8,keyasint,omitempty"`
}

// PublishArtifacts ends each command. It follows the changes of the roster, of the phase and of the history.
func (r *Registry) PublishArtifacts() {
	s := r.store
	if len(r.Artifacts) == 0 || !s.HasEpoch() {
		return
	}
	current := basis{RosterVersion: s.Own.GetRoster().Version, VoidNumber: s.History.VoidNumber, IsServing: s.Phase.IsServing(), LossCount: len(s.Losses)}
	if current == r.Basis {
		return
	}
	for _, a := range r.Artifacts {
		if current.LossCount != r.Basis.LossCount {
			r.applyLoss(a)
		}
		r.pauseAfterLoss(a)
		r.updatePublications(a, nil)
	}
	r.Basis = current
}

// versionGroup has the members to which one version is assigned.
type versionGroup struct {
	version protocol.Version
	members memberset.Set
}

func searchGroup(groups []versionGroup, version *protocol.Version) int {
	return slices.IndexFunc(groups, func(group versionGroup) bool { return group.version == *version })
}

// groupOffers returns the members to which the site offers each version. It merges assignments, so that a member gets no
// message if another assignment with the same version wins.
func (r *Registry) groupOffers(a *Artifact) (groups []versionGroup) {
	if a.IsUnconfirmed {
		return nil
	}
	assigned, unknown := r.evaluatePlan(a, &a.Plan)
	for _, group := range assigned {
		if a.findContent(group.Version.Digest) == nil {
			continue
		}
		if group.members = group.members.Difference(unknown); group.members.IsEmpty() {
			continue
		}
		if position := searchGroup(groups, &group.Version); position >= 0 {
			groups[position].members = groups[position].members.Union(group.members)
		} else {
			groups = append(groups, versionGroup{version: group.Version, members: group.members})
		}
	}
	return groups
}

// derivation is what the publications of an artifact were last made to match. Each enrollment adds a publication, so a change
// of the roster must not visit all of them unless it supersedes one.
type derivation struct {
	offers     []versionGroup
	live       memberset.Set
	voidNumber uint64
}

// listAdditions returns the offers of next that d, which may be nil, lacks. isExtension is false unless next keeps every offer and member of d.
func (d *derivation) listAdditions(next *derivation) (added []versionGroup, isExtension bool) {
	if d == nil || d.voidNumber != next.voidNumber || !d.live.IsSubsetOf(next.live) {
		return nil, false
	}
	added = slices.Clone(next.offers)
	for _, offer := range d.offers {
		position := searchGroup(added, &offer.version)
		if position < 0 || !offer.members.IsSubsetOf(added[position].members) {
			return nil, false
		}
		added[position].members = added[position].members.Difference(offer.members)
	}
	return added, true
}

// updatePublications gives each member its assigned version as its last message. Those in repeated get a new one.
func (r *Registry) updatePublications(a *Artifact, repeated memberset.Set) {
	r.latchFailures(a, repeated)
	a.noteMessage(repeated)
	next := derivation{offers: r.groupOffers(a), live: r.store.Own.Index.Live(), voidNumber: r.store.History.VoidNumber}
	var withdrawn memberset.Set
	var superseded []uint64
	unsent, isExtension := r.derivations[a.Plan.Artifact].listAdditions(&next)
	if isExtension = isExtension && repeated.IsEmpty(); !isExtension {
		unsent = slices.Clone(next.offers)
		withdrawn, superseded = r.supersedePublications(a, unsent, repeated)
	}
	// A history that replaces another may have an old plan. Its origin can replace that during the hold.
	for _, group := range unsent {
		if !group.members.IsEmpty() && r.store.Phase.IsServing() {
			e := r.publishMessage(a, &group.version, group.members)
			a.Publications = append(a.Publications,
				publication{Number: e.Number, Serial: e.GetSerial(), Version: group.version, PublishedAt: r.store.Stamp.Wall, Members: group.members})
			withdrawn.RemoveAll(group.members)
			a.noteMessage(group.members)
		}
	}
	if !withdrawn.IsEmpty() {
		// Their last message stays retained for others, so only a later one keeps relays from offering it.
		r.store.ExpireMessage(r.publishMessage(a, nil, withdrawn))
	}
	for _, number := range superseded {
		r.store.ExpireMessage(r.store.FindNumberedEntry(number))
	}
	if !isExtension {
		a.dropOldPublications()
	}
	if delete(r.derivations, a.Plan.Artifact); r.store.Phase.IsServing() {
		r.derivations[a.Plan.Artifact] = &next
	}
}

// supersedePublications leaves in unsent only the members that lack a valid message. It returns the members whose message is
// no longer valid for them but stays retained, and the messages that are valid for no member.
func (r *Registry) supersedePublications(a *Artifact, unsent []versionGroup, repeated memberset.Set) (withdrawn memberset.Set, superseded []uint64) {
	live := r.store.Own.Index.Live()
	for i := range a.Publications {
		p := &a.Publications[i]
		// A device may have a later message of a lost history, and its claim of that covers this one too.
		isVoid := p.Number <= r.store.History.VoidNumber
		var kept memberset.Set
		if position := searchGroup(unsent, &p.Version); position >= 0 && !isVoid {
			kept = p.Members.Intersection(unsent[position].members).Difference(repeated)
			unsent[position].members = unsent[position].members.Difference(kept)
		}
		leaving := p.Members.Difference(kept).Intersection(live)
		if !kept.IsEmpty() {
			withdrawn.AddAll(leaving)
		} else if !p.Members.IsEmpty() {
			superseded = append(superseded, p.Number)
		}
		if p.Members, p.Former = kept, p.Former.Intersection(live).Union(leaving); isVoid {
			p.Former = nil
		}
	}
	return withdrawn, superseded
}

// dropOldPublications keeps the last maxFormerCount superseded messages of each member, and the claims of tracked members.
func (a *Artifact) dropOldPublications() {
	// counted[k] has the members that are in the Former of more than k later publications.
	var counted [maxFormerCount]memberset.Set
	for i := len(a.Publications) - 1; i >= 0; i-- {
		p := &a.Publications[i]
		excess := p.Former
		for k := 0; k < maxFormerCount && !excess.IsEmpty(); k++ {
			counted[k], excess = counted[k].Union(excess), excess.Intersection(counted[k])
		}
		p.Former = p.Former.Difference(excess)
		p.dropClaims(p.selectClaimants().Difference(p.Members).Difference(p.Former))
	}
	a.dropEmptyPublications()
}

func (a *Artifact) dropEmptyPublications() {
	a.Publications = slices.DeleteFunc(a.Publications, func(p publication) bool { return p.Members.IsEmpty() && p.Former.IsEmpty() })
}

// publishMessage sends version to targets. Without a version, the message is empty and has no subject, and relays offer it to nobody.
func (r *Registry) publishMessage(a *Artifact, version *protocol.Version, targets memberset.Set) *messages.Entry {
	s := r.store
	request := protocol.Publish{Sender: a.Plan.Artifact.GetSender(s.SiteName), Priority: message.Bulk, MinFormat: message.FormatV1, Digest: message.ComputeDigest(nil)}
	if version != nil {
		request.Subject, request.ContentType = a.Plan.Artifact.FormatSubject(version.Name), version.ContentType
		request.Digest, request.Size, request.Payload = version.Digest, version.Size, a.GetInlineData(version)
	}
	audience := protocol.SiteTargets{Site: s.SiteName, RosterVersion: s.Own.GetRoster().Version, Targets: targets, Required: targets}
	e := s.AcceptMessage(&request, []protocol.SiteTargets{audience}, messages.IdempotencyKey{}, 0)
	if s.StartedThrough == e.Number-1 {
		s.StartedThrough = e.Number // It has no retention that a tick would have to start.
	}
	return e
}
