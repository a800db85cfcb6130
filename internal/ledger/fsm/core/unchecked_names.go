package core

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A ledger refuses a name only if a roster that it has imported has it, so sites that are cut off from each other can enroll one name.
// A new name is therefore unchecked until every other ledger has imported it, and this one has the rosters that they had then.
// From then on, this ledger knows every namesake. Until then, a message to the name needs the answer of every site.
// See journal/bugs/k35-one-name-in-two-sites.md.

// UncheckedNames describes the last members of one site.
type UncheckedNames struct {
	FirstIndex int `cbor:"FirstIndex"`
	// RosterVersion is the first that has all of those members.
	RosterVersion uint64 `cbor:"RosterVersion"`
}

// recordNewNames precedes the installation of next. The rosters with which a ledger is started count as checked.
// After the loss of its log, they may have names that were enrolled during the present partition.
func (s *SiteTable) recordNewNames(next *roster.Roster) {
	var previous []roster.Member
	if known := s.FindSite(next.Site); known != nil {
		previous = known.GetRoster().Members
	} else if s.Epoch == 0 && !s.Charters.HasLostLog {
		return
	}
	for index := range next.Members {
		// After a lost history, an index can have another member.
		if member := &next.Members[index]; !member.Removed && (index >= len(previous) || previous[index].Removed || previous[index].Name != member.Name) {
			s.SetUncheckedCount(next, max(len(next.Members)-index, s.CountUnchecked(next)))
			return
		}
	}
}

// CountUnchecked returns the number of members at the end of home whose names are unchecked.
func (s *StateCore) CountUnchecked(home *roster.Roster) int {
	if names, found := s.UncheckedNames[home.Site]; found {
		return max(len(home.Members)-names.FirstIndex, 0)
	}
	return 0
}

// SetUncheckedCount sets the result of CountUnchecked without modifying the map, which a snapshot may share.
func (s *StateCore) SetUncheckedCount(home *roster.Roster, memberCount int) {
	bySite := map[string]UncheckedNames{}
	maps.Copy(bySite, s.UncheckedNames)
	delete(bySite, home.Site)
	if memberCount > 0 {
		bySite[home.Site] = UncheckedNames{FirstIndex: len(home.Members) - memberCount, RosterVersion: home.Version}
	}
	if s.UncheckedNames = bySite; len(bySite) == 0 {
		s.UncheckedNames = nil
	}
}

func (s *StateCore) isNameUnchecked(home *Site, member memberset.Index) bool {
	names, found := s.UncheckedNames[home.Name]
	return found && int(member) >= names.FirstIndex
}

// NewRosterCheck returns the request whose success in every other site checks the unchecked names.
func (s *StateCore) NewRosterCheck() *protocol.RosterCheck {
	check := &protocol.RosterCheck{MinVersions: map[string]uint64{}}
	for site, names := range s.UncheckedNames {
		check.MinVersions[site] = names.RosterVersion
	}
	return check
}

// AnswerRosterCheck answers the leader of another site.
func (s *SiteTable) AnswerRosterCheck(check *protocol.RosterCheck) (*protocol.SiteTargets, *protocol.Error) {
	for _, site := range slices.Sorted(maps.Keys(check.MinVersions)) {
		if known := s.FindSite(site); known == nil || known.GetRoster().Version < check.MinVersions[site] {
			return nil, protocol.Errorf(protocol.PreconditionFailed, "site", "site %s has not imported version %d of the roster of site %s", s.SiteName, check.MinVersions[site], site)
		}
	}
	return &protocol.SiteTargets{Site: s.SiteName, RosterVersion: s.Own.GetRoster().Version, SiteCount: len(s.Sites)}, nil
}

// HasAnsweredRosters reports whether every other site has one of answers, and this ledger has the rosters that they name.
func (s *SiteTable) HasAnsweredRosters(answers []protocol.SiteTargets) bool {
	return !slices.ContainsFunc(s.Sites, func(other *Site) bool {
		answer := findAnswer(answers, other)
		return other != s.Own && (answer == nil || answer.RosterVersion > other.GetRoster().Version || answer.SiteCount > len(s.Sites))
	})
}

// ApplyRosterCheck follows the success of check. A site that has gained a member since stays unchecked.
func (s *SiteTable) ApplyRosterCheck(check *protocol.RosterCheck) {
	for _, home := range s.Sites {
		if names, found := s.UncheckedNames[home.Name]; found && names.RosterVersion <= check.MinVersions[home.Name] {
			s.SetUncheckedCount(home.GetRoster(), 0)
		}
	}
}
