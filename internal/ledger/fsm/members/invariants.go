package members

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// maxCheckedMemberCount bounds the time of a check. Of a larger table it examines only the length.
const maxCheckedMemberCount = 512

// CheckMemberInvariants returns the first violation. It requires the own roster.
func (s *MemberRegistry) CheckMemberInvariants() error {
	table := &s.Members
	if memberCount := len(s.Own.GetRoster().Members); len(table.States) != memberCount {
		return fmt.Errorf("the roster has %d members, and the table %d", memberCount, len(table.States))
	}
	if len(table.States) > maxCheckedMemberCount {
		return nil
	}
	var rebuilt memberTable
	rebuilt.GrowStates(len(table.States))
	for i := range table.States {
		member := &table.States[i]
		rebuilt.setPosition(memberset.Index(i), member.Position)
		switch zones := rebuilt.States[i].Zones; {
		case !slices.Equal(member.Zones, zones):
			return fmt.Errorf("member %d has the zones %v, and its position has %v", i, member.Zones, zones)
		case member.Lock.Start > member.Lock.Latest:
			return fmt.Errorf("start %d has the key of member %d, whose latest start is %d", member.Lock.Start, i, member.Lock.Latest)
		}
	}
	for _, byZone := range []map[string]memberset.Set{table.ByZone, rebuilt.ByZone} {
		for zone := range byZone {
			if !table.ByZone[zone].Equal(rebuilt.ByZone[zone]) {
				return fmt.Errorf("the index of zone %s has the members %v, expected %v", zone, table.ByZone[zone], rebuilt.ByZone[zone])
			}
		}
	}
	if !table.Positioned.Equal(rebuilt.Positioned) || !table.Expiring.Equal(rebuilt.Expiring) || !table.disputed.Equal(rebuilt.disputed) {
		return fmt.Errorf("the positioned, expiring and disputed members are %v, %v and %v, expected %v, %v and %v",
			table.Positioned, table.Expiring, table.disputed, rebuilt.Positioned, rebuilt.Expiring, rebuilt.disputed)
	}
	return nil
}
