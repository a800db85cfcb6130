package ledger

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// mergeDisputedZones returns disputed with the zones that are in only one of previous and current.
func mergeDisputedZones(disputed, previous, current []string) []string {
	differing := slices.DeleteFunc(slices.Concat(previous, current), func(zone string) bool {
		return slices.Contains(previous, zone) && slices.Contains(current, zone)
	})
	return slices.Compact(slices.Sorted(slices.Values(append(differing, disputed...))))
}

func (t *memberTable) setDisputedZones(index memberset.Index, zones []string) {
	t.states[index].DisputedZones = zones
	if len(zones) == 0 {
		t.disputed.Remove(index)
	} else {
		t.disputed.Add(index)
	}
}

// computeZoneBounds returns, for each zone, the members that may be in it and those that are.
func (t *memberTable) computeZoneBounds() (possible, certain map[string]memberset.Set) {
	if t.disputed.IsEmpty() {
		return t.byZone, t.byZone
	}
	disputedByZone := map[string]memberset.Set{}
	for index := range t.disputed.All() {
		for _, zone := range t.states[index].DisputedZones {
			members := disputedByZone[zone]
			members.Add(index)
			disputedByZone[zone] = members
		}
	}
	possible, certain = maps.Clone(t.byZone), maps.Clone(t.byZone)
	for zone, members := range disputedByZone {
		certain[zone] = t.byZone[zone].Difference(members)
		members.AddAll(t.byZone[zone])
		possible[zone] = members
	}
	return possible, certain
}

// selectOwnTargets includes each member that matches by any of the reports of its contradicted position.
func (s *memberRegistry) selectOwnTargets(selectors selection) SiteTargets {
	possible, certain := s.members.computeZoneBounds()
	targets := selectors.to.SelectPossible(s.own.index, possible, certain, s.own.index.Live())
	required := targets
	if selectors.require != nil && !targets.IsEmpty() {
		required = selectors.require.SelectPossible(s.own.index, possible, certain, targets)
	}
	return SiteTargets{Site: s.own.name, RosterVersion: s.own.getRoster().Version, Targets: targets, Required: required}
}
