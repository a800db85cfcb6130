package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The answer of a site can select members whose enrollment this ledger has not imported, and never will if that site loses it.
// The ledger therefore keeps their fingerprints until an imported roster has their indexes.

// answeredMembers belongs to one other site. It is immutable.
type answeredMembers struct {
	// Fingerprints is for the indexes that follow those of the imported roster.
	Fingerprints []uint32 `cbor:"Fingerprints,omitempty"`
	// ExtensionCount is the number of times that Fingerprints has grown.
	ExtensionCount uint64 `cbor:"ExtensionCount"`
}

// NewResolve returns the request with which site evaluates the selectors of a publish.
func (r *Replica) NewResolve(site, to, require string) *Resolve {
	return &Resolve{To: to, Require: require, KnownMemberCount: len(r.state.findSite(site).getRoster().Members)}
}

// identifyTargets completes an answer on the roster home, for a ledger that has knownCount of its members.
func (t *SiteTargets) identifyTargets(home *roster.Roster, knownCount int) {
	if knownCount <= 0 {
		return
	}
	if !t.Targets.Equal(t.Required) {
		t.TargetKeySum = sumFingerprints(home, t.Targets)
	}
	end := len(home.Members)
	for end > knownCount && !t.Targets.Contains(memberset.Index(end-1)) {
		end--
	}
	for index := knownCount; index < end; index++ {
		t.FirstNewIndex, t.NewFingerprints = knownCount, append(t.NewFingerprints, home.Members[index].GetFingerprint())
	}
}

// findFingerprint returns that of the member which index names in the messages to target.
func (s *stateCore) findFingerprint(target *site, index int) (fingerprint uint32, found bool) {
	members := target.getRoster().Members
	if index < len(members) {
		return members[index].GetFingerprint(), true
	}
	if answered := s.AnsweredMembers[target.name].Fingerprints; index-len(members) < len(answered) {
		return answered[index-len(members)], true
	}
	return 0, false
}

func (s *stateCore) countKnownMembers(target *site) int {
	return len(target.getRoster().Members) + len(s.AnsweredMembers[target.name].Fingerprints)
}

// hasOtherMembers reports whether an index may name another member in answer than in the messages to target.
func (s *stateCore) hasOtherMembers(target *site, answer SiteTargets) bool {
	if answer.FirstNewIndex < 0 || answer.FirstNewIndex > s.countKnownMembers(target) {
		return true
	}
	for offset, fingerprint := range answer.NewFingerprints {
		if known, found := s.findFingerprint(target, answer.FirstNewIndex+offset); found && known != fingerprint {
			return true
		}
	}
	hasOtherSum := func(members memberset.Set, answeredSum uint64) bool {
		if answeredSum == 0 {
			return false
		}
		sum := uint64(1)
		for index := range members.All() {
			fingerprint, found := s.findFingerprint(target, int(index))
			if offset := int(index) - answer.FirstNewIndex; !found && offset >= len(answer.NewFingerprints) {
				return false
			} else if !found {
				fingerprint = answer.NewFingerprints[offset]
			}
			sum += uint64(fingerprint)
		}
		return sum != answeredSum
	}
	return hasOtherSum(answer.Required, answer.RequiredKeySum) || hasOtherSum(answer.Targets, answer.TargetKeySum)
}

// recordAnsweredMembers precedes the announcement of targets from answer, which is not outdated.
func (s *siteTable) recordAnsweredMembers(target *site, answer SiteTargets) {
	if len(answer.NewFingerprints) == 0 {
		return
	}
	if offset := s.countKnownMembers(target) - answer.FirstNewIndex; offset < len(answer.NewFingerprints) {
		known := s.AnsweredMembers[target.name]
		s.setAnsweredMembers(target, answeredMembers{slices.Concat(known.Fingerprints, answer.NewFingerprints[offset:]), known.ExtensionCount + 1})
	}
}

func (s *stateCore) setAnsweredMembers(target *site, members answeredMembers) {
	bySite := map[string]answeredMembers{}
	maps.Copy(bySite, s.AnsweredMembers)
	bySite[target.name], s.AnsweredMembers = members, bySite
}

// selectReplaced returns the indexes that name another member in next than in the messages to target.
func (s *stateCore) selectReplaced(target *site, next *roster.Roster) memberset.Set {
	imported := target.getRoster()
	replaced := imported.SelectReplaced(next)
	for offset, fingerprint := range s.AnsweredMembers[target.name].Fingerprints {
		index := memberset.Index(len(imported.Members) + offset)
		if member := next.GetMember(index); len(next.Members) < len(imported.Members) || member != nil && member.GetFingerprint() != fingerprint {
			replaced.Add(index)
		}
	}
	return replaced
}

// dropAnsweredMembers precedes the import of next, and keeps the members that a later roster may still have.
func (s *stateCore) dropAnsweredMembers(target *site, next *roster.Roster) {
	known, addedCount := s.AnsweredMembers[target.name], len(next.Members)-len(target.getRoster().Members)
	if len(known.Fingerprints) == 0 {
		return
	}
	if addedCount < 0 || addedCount >= len(known.Fingerprints) {
		known.Fingerprints = nil
	} else {
		known.Fingerprints = known.Fingerprints[addedCount:]
	}
	s.setAnsweredMembers(target, known)
}

func (s *site) getMemberName(index memberset.Index) string {
	if member := s.getRoster().GetMember(index); member != nil {
		return member.Name
	}
	return formatUnknownName(s.name, index)
}

// formatUnknownName returns the form of the HTTP API for a member that no roster has.
func formatUnknownName(site string, index memberset.Index) string {
	return fmt.Sprintf("%s#%d", site, index)
}
