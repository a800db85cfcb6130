package protocol

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// packedBlockers has the blocking robots of a zone list. Every robot of a site can block every zone, so each name is sent only once.
type packedBlockers struct {
	Names map[memberset.Index]string
	// Causes is parallel to ZoneList.Zones.
	Causes []map[Cause]memberset.Set
}

// EncodeReply is EncodeResponse in the shortest form that the sender of request can read.
func EncodeReply(request *Request, response *Response) []byte {
	if query, isList := request.Operation.(*ZonesQuery); isList && query.AcceptsPackedList && response.Zones != nil {
		packed := *response
		packed.Zones = response.Zones.packBlockers()
		return EncodeResponse(&packed)
	}
	return EncodeResponse(response)
}

func (l *ZoneList) packBlockers() *ZoneList {
	packed := *l
	packed.Zones = slices.Clone(l.Zones)
	packed.Packed = &packedBlockers{Names: map[memberset.Index]string{}, Causes: make([]map[Cause]memberset.Set, len(l.Zones))}
	var named memberset.Set
	for i := range l.Zones {
		causes := map[Cause]memberset.Set{}
		for _, robot := range l.Zones[i].Blocking {
			robots := causes[robot.Cause]
			robots.Add(robot.Index)
			causes[robot.Cause] = robots
			if !named.Contains(robot.Index) {
				named.Add(robot.Index)
				packed.Packed.Names[robot.Index] = robot.Name
			}
		}
		packed.Zones[i].Blocking, packed.Packed.Causes[i] = nil, causes
	}
	return &packed
}

func (l *ZoneList) unpackBlockers() error {
	if l.Packed == nil {
		return nil
	}
	if len(l.Packed.Causes) != len(l.Zones) {
		return fmt.Errorf("zone list has %d zones and the blocking robots of %d", len(l.Zones), len(l.Packed.Causes))
	}
	for i, causes := range l.Packed.Causes {
		zone := &l.Zones[i]
		for cause, robots := range causes {
			zone.Blocking = slices.Grow(zone.Blocking, robots.Len())
			for index := range robots.All() {
				zone.Blocking = append(zone.Blocking, BlockingRobot{Name: l.Packed.Names[index], Index: index, Cause: cause})
			}
		}
		slices.SortFunc(zone.Blocking, func(a, b BlockingRobot) int { return cmp.Compare(a.Index, b.Index) })
	}
	l.Packed = nil
	return nil
}
