package protocol

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

func TestZoneListNamesEachBlockingRobotOnce(t *testing.T) {
	const zoneCount, robotCount, maxReplyBytes = 130, 3000, 256 << 10
	var blocking []BlockingRobot
	for index := range memberset.Index(robotCount) {
		blocking = append(blocking, BlockingRobot{Name: fmt.Sprint("s00-robot-", index), Index: index, Cause: []Cause{CausePending, CausePositionsStale}[index%2]})
	}
	response := &Response{Zones: &ZoneList{Zones: []Clearance{{Zone: "open", Cause: CauseOpen}}}}
	for number := range zoneCount {
		response.Zones.Zones = append(response.Zones.Zones, Clearance{Zone: fmt.Sprint("z", number), Blocking: blocking[number:]})
	}
	data := EncodeReply(&Request{Operation: &ZonesQuery{AcceptsPackedList: true}}, response)
	if len(data) > maxReplyBytes {
		t.Errorf("the reply has %d bytes, expected at most %d", len(data), maxReplyBytes)
	}
	decoded, err := DecodeResponse(data)
	if err != nil || !reflect.DeepEqual(decoded, response) {
		t.Errorf("the decoded list differs from the encoded one; error %v", err)
	}
}
