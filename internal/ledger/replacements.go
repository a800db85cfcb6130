package ledger

import (
	"fmt"
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Replacement records that the ledger of another site has lost some members, and may assign their indexes again. It is immutable.
type Replacement struct {
	Site string `cbor:"Site"`
	// The targets that were frozen on a roster through RosterVersion, and the audit events through AuditHead, are the members in Names.
	RosterVersion uint64                     `cbor:"RosterVersion"`
	AuditHead     audit.Position             `cbor:"AuditHead"`
	Names         map[memberset.Index]string `cbor:"Names"`
	// LastSequences has the last message of each sender that had targets in Site.
	LastSequences map[message.Sender]uint64 `cbor:"LastSequences"`
	// LateSequences has, in order, those of these messages whose targets were frozen on a later roster.
	LateSequences map[message.Sender][]uint64 `cbor:"LateSequences,omitempty"`
	// Fingerprints has the same keys as Names.
	Fingerprints map[memberset.Index]uint32 `cbor:"Fingerprints,omitempty"`
}

// replaceMembers precedes the import of next. It refuses the pending messages of the members that next lacks.
func (s *messageStore) replaceMembers(target *site, next *roster.Roster) {
	previous := target.getRoster()
	replaced := s.selectReplaced(target, next)
	defer s.dropAnsweredMembers(target, next)
	if replaced.IsEmpty() {
		return
	}
	s.refuseRemoved(target, replaced)
	s.refuseRemovedInBacklogs(target, replaced)
	added := Replacement{
		Site: target.name, RosterVersion: previous.Version, AuditHead: s.AuditHead,
		Names: map[memberset.Index]string{}, Fingerprints: map[memberset.Index]uint32{}, LastSequences: map[message.Sender]uint64{},
	}
	for index := range replaced.All() {
		added.Names[index] = target.getMemberName(index)
		added.Fingerprints[index], _ = s.findFingerprint(target, int(index))
	}
	for name, origin := range s.senders {
		if origin.streams[target] != nil || len(s.backlogs.getItems(name, target)) > 0 {
			added.LastSequences[name] = origin.lastSequence
		}
	}
	s.Replacements = append(slices.Clip(s.Replacements), added)
}

// isAnswerOutdated reports whether the indexes of answer may name other members than in the imported roster.
// A target that this roster has removed either precedes the removal, or has the index of a member of a lost history.
func (s *siteTable) isAnswerOutdated(answer SiteTargets) bool {
	if home := s.findSite(answer.Site); home != nil {
		if answer.Targets.Intersects(home.index.Removed()) || s.hasOtherMembers(home, answer) {
			return true
		}
	}
	return slices.ContainsFunc(s.Replacements, func(r Replacement) bool { return r.Site == answer.Site && answer.RosterVersion <= r.RosterVersion })
}

// sumFingerprints identifies the keys of members. It returns 0 if site lacks one of them.
func sumFingerprints(site *roster.Roster, members memberset.Set) uint64 {
	sum := uint64(1)
	for index := range members.All() {
		member := site.GetMember(index)
		if member == nil {
			return 0
		}
		sum += uint64(member.GetFingerprint())
	}
	return sum
}

// omitReplaced returns members, which were selected on rosterVersion of target, without those that were replaced since.
func (s *stateCore) omitReplaced(target *site, rosterVersion uint64, members memberset.Set) memberset.Set {
	for index := range s.findFormerNames(target, members, func(r *Replacement) bool { return rosterVersion <= r.RosterVersion }) {
		members = members.Difference(memberset.Of(index))
	}
	return members
}

// listFormerNames returns the names of the targets of d, a delivery of id, that were replaced since, or nil.
// The roster version of d cannot tell, because a lost answer may have had a higher one than any imported roster.
func (s *stateCore) listFormerNames(id message.ID, d *delivery) map[memberset.Index]string {
	return s.findFormerNames(d.site, d.record.Targets, func(r *Replacement) bool {
		_, isLate := slices.BinarySearch(r.LateSequences[id.Sender], id.Serial.Sequence)
		return id.Serial.Sequence <= r.LastSequences[id.Sender] && !isLate
	})
}

func (s *stateCore) findFormerNames(target *site, members memberset.Set, followsSelection func(*Replacement) bool) (names map[memberset.Index]string) {
	for _, replacement := range slices.Backward(s.Replacements) {
		if replacement.Site != target.name || !followsSelection(&replacement) {
			continue
		}
		for index, name := range replacement.Names {
			if !members.Contains(index) {
				continue
			} else if names == nil {
				names = map[memberset.Index]string{}
			}
			names[index] = name
		}
	}
	return names
}

// addFormerNames returns report with Response.FormerNames.
func (s *stateCore) addFormerNames(report func(*entry) *Response) func(*entry) *Response {
	return func(e *entry) *Response {
		response := report(e)
		if response != nil && len(s.Replacements) > 0 {
			response.FormerNames = map[string]map[memberset.Index]string{}
			for _, d := range e.allDeliveries {
				response.FormerNames[d.site.name] = s.listFormerNames(e.getID(), &d)
			}
		}
		return response
	}
}

// splitAtReplacements removes from fact the members that may claim a message for the
// former member with their index, and returns their claims of the later messages.
func (s *stateCore) splitAtReplacements(target *site, fact *receipt.Fact) (later []receipt.Fact) {
	for _, replacement := range slices.Backward(s.Replacements) {
		last := replacement.LastSequences[fact.Sender]
		if replacement.Site != target.name || last < fact.First {
			continue
		}
		lateSequences := replacement.LateSequences[fact.Sender]
		lateIndex, isLate := slices.BinarySearch(lateSequences, fact.First)
		if isLate && fact.First == fact.Last {
			continue
		}
		var successors memberset.Set
		for index := range fact.Members.All() {
			if replacement.Names[index] != "" {
				successors.Add(index)
			}
		}
		if clipped := fact.SelectMembers(successors); !successors.IsEmpty() && last < fact.Last {
			clipped.First = last + 1
			later = append(later, clipped)
		}
		for ; !successors.IsEmpty() && lateIndex < len(lateSequences) && lateSequences[lateIndex] <= fact.Last; lateIndex++ {
			single := fact.SelectMembers(successors)
			single.First, single.Last = lateSequences[lateIndex], lateSequences[lateIndex]
			later = append(later, single)
		}
		*fact = fact.SelectMembers(fact.Members.Difference(successors))
	}
	return later
}

// listReplacements includes those that the import of the gossiped rosters will make, because a gateway names members by these already.
func (r *Replica) listReplacements() []Replacement { return r.listReplacementsThrough(auditEnd) }

// auditEnd follows every audit event.
var auditEnd = audit.Position{Epoch: math.MaxUint64}

// listReplacementsWithoutQuorum is for an export, which can have events that this replica has not applied. A member
// of another site that its state lacks may have been lost since such an event, so it gets no name but SITE#INDEX there.
func (r *Replica) listReplacementsWithoutQuorum() []Replacement {
	replacements := slices.Clip(r.listReplacementsThrough(r.state.AuditHead))
	for _, offered := range r.offeredRosters {
		if offered.Site == r.config.Site || offered.HasGenesisMembers() {
			continue
		}
		target := r.state.findSite(offered.Site)
		unverified := Replacement{Site: offered.Site, AuditHead: auditEnd, Names: map[memberset.Index]string{}}
		for index := range offered.Members {
			if target != nil {
				if known, found := r.state.findFingerprint(target, index); found && known == offered.Members[index].GetFingerprint() {
					continue
				}
			}
			unverified.Names[memberset.Index(index)] = fmt.Sprintf("%s#%d", offered.Site, index)
		}
		if len(unverified.Names) > 0 {
			replacements = append(replacements, unverified)
		}
	}
	return replacements
}

// listReplacementsThrough gives head to the replacements that are not yet imported.
func (r *Replica) listReplacementsThrough(head audit.Position) []Replacement {
	if r.state.own == nil {
		return nil
	}
	replacements := slices.Clip(r.state.listAuditReplacements())
	for _, offered := range r.offeredRosters {
		target := r.state.findSite(offered.Site)
		if target == nil || target == r.state.own || !r.state.isNewerRoster(offered) {
			continue
		}
		pending := Replacement{Site: target.name, AuditHead: head, Names: map[memberset.Index]string{}}
		for index := range r.state.selectReplaced(target, offered).All() {
			pending.Names[index] = target.getMemberName(index)
		}
		if len(pending.Names) > 0 {
			replacements = append(replacements, pending)
		}
	}
	return replacements
}

// rosterComparison caches the members of committed that gossiped replaces.
type rosterComparison struct {
	committed, gossiped *roster.Roster
	knownCount          int
	replaced            memberset.Set
}

// SelectReplacedMembers returns the indexes that have another member in gossiped than in the committed roster of its site.
func (r *Replica) SelectReplacedMembers(gossiped *roster.Roster) memberset.Set {
	target := r.state.findSite(gossiped.Site)
	if target == nil || r.leadership == nil {
		return nil
	}
	cached := r.leadership.rosterComparisons[gossiped.Site]
	committed, knownCount := target.getRoster(), r.state.countKnownMembers(target)
	if cached.committed != committed || cached.gossiped != gossiped || cached.knownCount != knownCount {
		cached = rosterComparison{committed: committed, gossiped: gossiped, knownCount: knownCount, replaced: r.state.selectReplaced(target, gossiped)}
		r.leadership.rosterComparisons[gossiped.Site] = cached
	}
	return cached.replaced
}
