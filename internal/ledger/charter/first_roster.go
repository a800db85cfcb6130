package charter

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// skippedIndexCount leaves unused the member indexes that lost entries may have assigned.
const skippedIndexCount = 256

// BuildRoster returns the first roster of the history. logged is the roster at the end of the base, or nil.
// c.Roster replaces logged only if it may descend from it. Removals and revocations of both always hold.
func (c *Charter) BuildRoster(logged *roster.Roster) *roster.Roster {
	previous := c.Roster
	if logged != nil && !mayDescendFrom(c.Roster, logged) {
		previous = logged
	}
	next := previous.CloneNextVersion()
	switch {
	case previous == logged && c.Roster.Version > logged.Version:
		// A removal frees the name for a later enrollment.
		next.ApplyRemovals(roster.Removals{Members: c.Removals.Members})
		addLaterMembers(next, c.Roster)
		addZonesAndRobotClasses(next, c.Roster)
		weakenStopGuarantees(next, c.Roster)
	case logged != nil && previous.History() != logged.History():
		addZonesAndRobotClasses(next, logged)
		weakenStopGuarantees(next, logged)
	}
	next.Version, next.HistoryID = c.History.Number.BaseRosterVersion(), c.History.ID
	if _, changeCount := countChanges(previous); c.Kind != Start {
		next.Version += changeCount << inheritedCountShift
	}
	if c.Kind != Start && c.Continuity != ContinuityComplete {
		memberCount := max(len(next.Members), len(c.Roster.Members)) + skippedIndexCount
		for len(next.Members) < min(memberCount, int(roster.MaxMemberCount)) {
			next.Members = append(next.Members, roster.Member{Removed: true})
		}
		// The lost entries may have switched lapsing on.
		next.Settings.PositionsNeverLapse = false
	}
	next.Voters = nil
	for _, voter := range c.Voters {
		if voter.Member.Site == next.Site {
			enrollVoter(next, voter.Member.Index, &c.Roster.Members[voter.Member.Index])
		}
		next.Voters = append(next.Voters, voter.Member)
	}
	next.ApplyBindings(c.Bindings)
	next.ApplyRemovals(c.Removals)
	if logged != nil {
		next.ApplyRemovals(logged.ListRemovals())
	}
	return next
}

// The first roster version of a history follows its base by the number of changes that it inherits, shifted by
// inheritedCountShift. maxChangeCount leaves half of the versions for its own changes.
const inheritedCountShift, maxChangeCount = 16, 1 << 15

// countChanges returns the number of changes that have led to the first roster of the history of site, and to site.
func countChanges(site *roster.Roster) (inheritedCount, totalCount uint64) {
	if site.IsGenesis() {
		return 0, 0
	}
	offset := site.Version - site.History().Number.BaseRosterVersion()
	inheritedCount = offset >> inheritedCountShift
	return inheritedCount, min(inheritedCount+offset%(1<<inheritedCountShift), maxChangeCount)
}

// mayDescendFrom reports whether known has everything that only grows from logged to its successors. A higher version alone
// shows nothing, since a later history may have begun from an older backup, or from the files of `kernwick init`.
func mayDescendFrom(known, logged *roster.Roster) bool {
	inheritedCount, _ := countChanges(known)
	_, loggedCount := countChanges(logged)
	return known.Version > logged.Version && (known.History() == logged.History() || inheritedCount >= loggedCount) &&
		logged.SelectReplaced(known).IsEmpty() && known.FormerStopTime >= logged.FormerStopTime && len(listMissing(logged.Zones, known.Zones)) == 0
}

// listMissing returns the elements of names that present lacks.
func listMissing(names, present []string) []string {
	sorted := slices.Sorted(slices.Values(present))
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isPresent := slices.BinarySearch(sorted, name)
		return isPresent
	})
}

// addLaterMembers appends the members of known whose indexes and names are unused in next. The state refers to
// members by their indexes in next, so none of those changes.
func addLaterMembers(next, known *roster.Roster) {
	isEnrolled := map[string]bool{}
	for i := range next.Members {
		isEnrolled[next.Members[i].Name] = !next.Members[i].Removed
	}
	for _, member := range known.Members[min(len(next.Members), len(known.Members)):] {
		if isEnrolled[member.Name] {
			member = roster.Member{Removed: true}
		}
		next.Members = append(next.Members, member)
	}
}

// addZonesAndRobotClasses adds those of other to next. Either can only make a clearance wait.
func addZonesAndRobotClasses(next, other *roster.Roster) {
	next.Zones = append(next.Zones, listMissing(other.Zones, next.Zones)...)
	next.Zones = next.Zones[:min(len(next.Zones), roster.MaxZoneCount)]
	next.FormerStopTime = max(next.FormerStopTime, other.FormerStopTime)
	if added := listMissing(other.Settings.RobotClasses, next.Settings.RobotClasses); len(added) > 0 {
		next.Settings.RobotClasses = slices.Sorted(slices.Values(append(added, next.Settings.RobotClasses...)))
	}
}

// weakenStopGuarantees leaves next no guarantee that other may have lengthened or withdrawn. Each withdrawal sets FormerStopTime.
func weakenStopGuarantees(next, other *roster.Roster) {
	previous := next.Settings
	next.Settings.Classes = maps.Clone(previous.Classes)
	for name, class := range previous.Classes {
		switch own, rival := class.StopGuarantee, other.Settings.Classes[name].StopGuarantee; {
		case own != nil && rival != nil:
			class.StopGuarantee = &roster.StopGuarantee{
				MaxStaleness: max(own.MaxStaleness, rival.MaxStaleness), BrakingTime: max(own.BrakingTime, rival.BrakingTime),
			}
			if class.Validate() != nil {
				class.StopGuarantee = nil
			}
		case other.FormerStopTime > 0:
			class.StopGuarantee = nil
		}
		next.Settings.Classes[name] = class
	}
	next.FormerStopTime = max(next.FormerStopTime, previous.FindShortenedStopTime(&next.Settings))
}

// enrollVoter adds a voter that only the charter's roster has, or nobody could reach it. Its certificate fixes its index,
// so a gateway refuses an import that has assigned that. The voter replaces another enrollment of its name.
func enrollVoter(next *roster.Roster, index memberset.Index, voter *roster.Member) {
	if occupant := next.GetMember(index); occupant == nil || occupant.Name != "" {
		return
	}
	if namesake, found := next.Find(voter.Name); found {
		next.Members[namesake].Removed = true
	}
	next.Members[index] = *voter
}
