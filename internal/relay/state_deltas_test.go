package relay

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// publishState appends the next zone state, in which closedCount zones of 8 bytes each are closed.
func (f *fixture) publishState(closedCount int) {
	var state zonestate.State
	for index := range closedCount {
		state.Closed = append(state.Closed, fmt.Sprintf("z%04d", index))
	}
	f.positions = append(f.positions, f.feed.Head()+1)
	data, targets := state.Encode(), memberset.Of(testMember)
	header := message.Header{ID: newID(uint64(len(f.positions))), Priority: message.Safety, Size: uint32(len(data)), Digest: message.ComputeDigest(data)}
	header.ID.Sender = f.server.stateSender
	f.appendRecord(&feed.Record{Header: feed.NewHeader(&header), Audience: &feed.Audience{Targets: targets, Required: f.getRequired(testMember)}}, data)
}

func TestOnlyADeviceWithTheExtensionGetsDeltas(t *testing.T) {
	for hasDeltas, expected := range map[bool]string{false: "safety offer 2 after 1", true: "safety offer 2 after 1 from 1"} {
		f := newFixture(t)
		f.capabilities.HasStateDeltas = hasDeltas
		f.attach(0)
		f.publishState(100)
		f.expectSent("safety offer 1 after 0")
		f.publishState(101)
		f.expectSent(expected)
	}
}

func TestDeltaOutlastsItsBaseAndAWantEndsTheChain(t *testing.T) {
	const closedCount, stateBytes = 3000, 24_000
	f := newFixture(t)
	f.capabilities.HasStateDeltas = true
	f.attach(0)
	f.publishState(closedCount)
	f.expectSent("safety offer 1 after 0")
	f.expire(1)
	f.publishState(closedCount + 1)
	f.publishState(closedCount + 2)
	f.expectSent("safety offer 2 after 1 from 1", "safety offer 3 after 2 from 2")
	if f.inlineBytes < stateBytes || f.inlineBytes > stateBytes+200 {
		t.Errorf("the offers have %d bytes of payloads, expected one state of %d and two deltas", f.inlineBytes, stateBytes)
	}
	id := newID(3)
	id.Sender = f.server.stateSender
	f.receive((&wire.Want{Transfer: 1, ID: id, Ranges: []wire.ByteRange{{End: 100}}}).Append(nil))
	f.takeSent()
	f.publishState(closedCount + 3)
	f.expectSent("safety offer 4 after 3")
}

func TestRepeatedAttachEndsTheChainOfDeltas(t *testing.T) {
	f := newFixture(t)
	f.capabilities.HasStateDeltas = true
	f.attach(0)
	f.publishState(100)
	f.expectSent("safety offer 1 after 0")
	f.expire(1)
	f.takeSent()
	id := newID(1)
	id.Sender = f.server.stateSender
	f.receive(wire.Attach{Resolved: []message.ID{id}}.Append(nil))
	f.publishState(101)
	f.expectSent("safety offer 2 after 1")
}
