package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

const coldStartEpoch = 1 << 17

// newEpochFixture has two messages in epoch 1 and two in laterEpoch, without those in purgedSequences.
func newEpochFixture(t *testing.T, laterEpoch message.Epoch, purgedSequences ...int) *fixture {
	f, targets := newFixture(t), memberset.Of(testMember)
	f.publishClosures(testMember, testMember)
	for sequence := uint64(3); sequence <= 4; sequence++ {
		header := message.Header{ID: newID(sequence), Priority: message.Safety, Digest: message.ComputeDigest(nil)}
		header.ID.Serial.Epoch = laterEpoch
		f.positions = append(f.positions, f.feed.Head()+1)
		f.appendRecord(&feed.Record{Header: feed.NewHeader(&header), Audience: &feed.Audience{Targets: targets, Required: targets}}, nil)
	}
	f.expire(purgedSequences...)
	f.purge()
	return f
}

func TestConsecutiveMessagesOfTwoEpochsHaveNoGapBetweenThem(t *testing.T) {
	for _, laterEpoch := range []message.Epoch{2, coldStartEpoch} {
		f := newEpochFixture(t, laterEpoch, 4)
		f.attach(0)
		f.expectSent("safety offer 1 after 0", "safety offer 2 after 1", "safety offer 3 after 2", "bulk expired 4-4 after 3")
	}
}

func TestPurgedPositionContinuesAcrossAnElection(t *testing.T) {
	f := newEpochFixture(t, 2, 1, 2, 4)
	f.attach(2)
	f.expectSent("safety offer 3 after 2", "bulk expired 4-4 after 3")
}

func TestPositionInALostHistoryGetsAGapForItsSequences(t *testing.T) {
	f := newEpochFixture(t, coldStartEpoch, 1, 2, 4)
	attach := wire.Attach{Resolved: []message.ID{{Sender: testSender, Serial: message.Serial{Epoch: 2, Sequence: 2}}}}
	f.receive(attach.Append(nil))
	f.passClaimTimeout()
	f.expectSent("safety expired 1-2 after 2", "safety offer 3 after 2", "bulk expired 4-4 after 3")
}
