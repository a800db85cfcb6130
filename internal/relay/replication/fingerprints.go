package replication

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A fact names members by index, and after a lost history two relays can have different members at one index.
// A relay therefore precedes its first fact about a member on each link with that member's fingerprint, and the
// receiver drops the claims of members that its own roster lacks. The periodic replay repeats them.

// fingerprintKey has a class, since only the messages of one class arrive in order.
type fingerprintKey struct {
	site  string
	class link.Class
}

// sentFingerprints has the members of roster whose fingerprint a neighbor has been sent.
type sentFingerprints struct {
	roster  *roster.Roster
	members memberset.Set
}

// takeFingerprints returns the message that must precede facts, or nil. No two genesis rosters differ.
func (p *peer) takeFingerprints(site *roster.Roster, class link.Class, facts []receipt.Fact) *wire.Fingerprints {
	if site == nil || site.HasGenesisMembers() {
		return nil
	}
	key := fingerprintKey{site: site.Site, class: class}
	sent := p.sentFingerprints[key]
	if sent.roster != nil && sent.roster != site {
		sent.members.RemoveAll(sent.roster.SelectReplaced(site))
	}
	announcement := &wire.Fingerprints{Site: site.Site}
	for i := range facts {
		announcement.Members.AddAll(facts[i].Members)
	}
	announcement.Members.RemoveAll(sent.members)
	for index := range announcement.Members.All() {
		var fingerprint uint32
		if member := site.GetMember(index); member != nil && member.Name != "" {
			fingerprint = member.GetFingerprint()
			sent.members.Add(index)
		}
		announcement.Values = append(announcement.Values, fingerprint)
	}
	p.sentFingerprints[key] = sentFingerprints{roster: site, members: sent.members}
	if announcement.Members.IsEmpty() {
		return nil
	}
	return announcement
}

// receivedFingerprints has what a neighbor has stated about the members of one site.
type receivedFingerprints struct {
	byIndex map[memberset.Index]uint32
	// conflicts has the indexes for which roster has no member with that fingerprint.
	roster    *roster.Roster
	conflicts memberset.Set
}

func (f *receivedFingerprints) checkMember(index memberset.Index) {
	if member := f.roster.GetMember(index); member == nil || member.GetFingerprint() != f.byIndex[index] {
		f.conflicts.Add(index)
	} else {
		f.conflicts.Remove(index)
	}
}

// handleFingerprints also keeps those of a site that this relay does not know yet, since the neighbor sends each only once.
func (p *peer) handleFingerprints(announcement wire.Fingerprints) error {
	known := p.receivedFingerprints[announcement.Site]
	if known == nil {
		if len(p.receivedFingerprints) >= maxSubscriptions {
			return fmt.Errorf("fingerprints of more than %d sites", maxSubscriptions)
		}
		known = &receivedFingerprints{byIndex: map[memberset.Index]uint32{}}
		p.receivedFingerprints[announcement.Site] = known
	}
	for i, index := range slices.Collect(announcement.Members.All()) {
		if known.byIndex[index] = announcement.Values[i]; known.roster != nil {
			known.checkMember(index)
		}
	}
	return nil
}

// omitConflicts returns facts without the members that site lacks.
func (p *peer) omitConflicts(site *roster.Roster, facts []receipt.Fact) []receipt.Fact {
	known := p.receivedFingerprints[site.Site]
	if known == nil {
		return facts
	}
	if known.roster != site {
		known.roster = site
		for index := range known.byIndex {
			known.checkMember(index)
		}
	}
	return omitMembers(facts, known.conflicts)
}

func omitMembers(facts []receipt.Fact, members memberset.Set) []receipt.Fact {
	if members.IsEmpty() {
		return facts
	}
	for i := range facts {
		facts[i] = facts[i].SelectMembers(facts[i].Members.Difference(members))
	}
	return slices.DeleteFunc(facts, func(fact receipt.Fact) bool { return fact.Members.IsEmpty() })
}

func (v *siteView) getFingerprint(index memberset.Index) uint32 {
	if member := v.replicator.config.Directory.Get(v.site).GetMember(index); member != nil {
		return member.GetFingerprint()
	}
	return 0
}

// markReplacedClaims precedes each use of a receipt queue, whose claims are forwarded as those of the present roster's members.
func (v *siteView) markReplacedClaims() {
	r, previous := v.replicator, v.queuedRoster
	v.queuedRoster = r.config.Directory.Get(v.site)
	if previous == nil || previous == v.queuedRoster {
		return
	}
	if replaced := previous.SelectReplaced(v.queuedRoster); !replaced.IsEmpty() {
		for _, replica := range v.replicaList {
			replica.urgentReceipts.replaced.AddAll(replaced)
			replica.ordinaryReceipts.replaced.AddAll(replaced)
		}
	}
}

// mergeFacts passes facts about the members of this relay's roster of site to ledger, whose roster may be another.
func (r *Replicator) mergeFacts(now monotonic.Time, ledger HostedLedger, site string, facts []receipt.Fact, isUrgent bool) {
	if gossiped := r.config.Directory.Get(site); gossiped != nil {
		facts = omitMembers(facts, ledger.SelectReplacedMembers(gossiped))
	}
	ledger.MergeFacts(now, site, facts, isUrgent)
}
