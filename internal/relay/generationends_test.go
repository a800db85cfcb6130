package relay

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestPurgedPositionContinuesAcrossAColdStart(t *testing.T) {
	for _, purges := range [][][]int{{{1, 2, 4}}, {{1, 2}, {4}}, {{4}, {1}, {2}}} {
		f := newEpochFixture(t, coldStartEpoch, purges[0]...)
		for _, sequences := range purges[1:] {
			f.expire(sequences...)
			f.purge()
		}
		f.attach(2)
		f.expectSent("safety offer 3 after 2", "bulk expired 4-4 after 3")
	}
}

func TestPositionAfterTheEndOfItsGenerationGetsAGap(t *testing.T) {
	f := newEpochFixture(t, coldStartEpoch, 1, 2, 3)
	attach := wire.Attach{Resolved: []message.ID{{Sender: testSender, Serial: message.Serial{Epoch: 1, Sequence: 3}}}}
	f.receive(attach.Append(nil))
	f.expectSent("safety expired 3-3 after 3", "safety offer 4 after 3")
}

func (f *fixture) attachAt(epoch message.Epoch, sequence uint64) {
	f.receive(wire.Attach{Resolved: []message.ID{{Sender: testSender, Serial: message.Serial{Epoch: epoch, Sequence: sequence}}}}.Append(nil))
}

func TestGapAfterALostPositionCoversTheReusedSequences(t *testing.T) {
	f := newEpochFixture(t, coldStartEpoch, 1, 2, 3, 4)
	f.attachAt(1, 3)
	f.expectSent("bulk expired 3-4 after 3")
}

func TestLostPositionGetsNoGapIfOnlyCommonMessagesArePurged(t *testing.T) {
	f := newEpochFixture(t, coldStartEpoch, 1, 2, 4)
	f.attachAt(1, 9)
	f.expectSent("safety offer 3 after 9", "bulk expired 4-4 after 3")
}

func TestGapAfterALostEpochStartsAfterTheClaimsOfTheDevice(t *testing.T) {
	f := newEpochFixture(t, coldStartEpoch, 1, 2, 3, 4)
	f.attachAt(2, 9)
	f.confirm(1, 1)
	f.expectSent("bulk expired 2-4 after 9")
}

// The device has handled sequences 1 and 2 of epoch 1, and its claims arrive in a later packet than its Attach.
func TestGapAfterALostEpochCoversNoHandledMessage(t *testing.T) {
	f := newEpochFixture(t, coldStartEpoch, 1, 2, 3, 4)
	f.attachAt(2, 9)
	f.expectSent()
	f.confirm(1, 2)
	f.expectSent("bulk expired 3-4 after 9")
}

func TestGapAfterALostEpochLeavesWithoutClaimsAfterATimeout(t *testing.T) {
	f := newEpochFixture(t, coldStartEpoch, 1, 2, 3, 4)
	f.attachAt(2, 9)
	f.passClaimTimeout()
	f.expectSent("bulk expired 1-4 after 9")
}

// The device has handled sequences 1 and 2 in an epoch of which the feed has no record. A recovered history may have
// reused them for messages that it has since purged, so the gap is an upper bound.
func TestGapAfterForgottenEpochsCoversEverySequenceThatMayBeReused(t *testing.T) {
	f := newEpochFixture(t, coldStartEpoch, 1, 2, 3, 4)
	f.server.streams[testSender].origin.feed.Base.RemoveGenerationEnds(testSender)
	f.attachAt(1, 2)
	f.confirm(1, 2)
	f.expectSent("bulk expired 1-4 after 2")
}

func (f *fixture) passClaimTimeout() {
	f.now = f.now.Add(claimTimeout)
	f.server.Advance(f.now)
	f.server.ReplayClaims(f.now, "")
}

func TestGapOfAWipedDeviceIsSplitAtAColdStart(t *testing.T) {
	f := newEpochFixture(t, coldStartEpoch, 1, 2, 3, 4)
	f.attach(0)
	f.expectSent("bulk expired 1-2 after 0", "bulk expired 3-4 after 2")
}

func TestGapAfterALostEpochCoversTheReusedSequences(t *testing.T) {
	f := newEpochFixture(t, coldStartEpoch, 1, 2, 3, 4)
	f.attachAt(2, 3)
	f.confirm(1, 2)
	f.expectSent("bulk expired 3-4 after 3")
}

// newPurgedEpochsFixture has purged sequences 1 and 2 of epoch 1, and each further one through lastSequence in an epoch of its own.
func newPurgedEpochsFixture(t *testing.T, lastSequence, epochDistance uint64) *fixture {
	f, targets := newFixture(t), memberset.Of(testMember)
	f.publishClosures(testMember, testMember)
	f.expire(1, 2)
	for sequence := uint64(3); sequence <= lastSequence; sequence++ {
		header := message.Header{ID: newID(sequence), Priority: message.Safety, Digest: message.ComputeDigest(nil)}
		header.ID.Serial.Epoch = message.Epoch(sequence * epochDistance)
		f.positions = append(f.positions, f.feed.Head()+1)
		f.appendRecord(&feed.Record{Header: feed.NewHeader(&header), Audience: &feed.Audience{Targets: targets, Required: targets}}, nil)
		f.expire(int(sequence))
		f.purge()
	}
	return f
}

func listSingleGaps(first, last int) (gaps []string) {
	for sequence := first; sequence <= last; sequence++ {
		gaps = append(gaps, fmt.Sprintf("bulk expired %d-%d after %d", sequence, sequence, sequence-1))
	}
	return gaps
}

func TestGapAfterManyColdStartsCoversNoHandledMessage(t *testing.T) {
	f := newPurgedEpochsFixture(t, 42, coldStartEpoch)
	f.attachAt(1, 2)
	f.confirm(1, 2)
	f.expectSent(listSingleGaps(3, 42)...)
}

// The device trims only a gap that ends in an epoch which continues that of its application's cursor.
func TestGapOfAWipedDeviceIsSplitAtEveryColdStart(t *testing.T) {
	f := newPurgedEpochsFixture(t, 42, coldStartEpoch)
	f.attach(0)
	f.expectSent(append([]string{"bulk expired 1-2 after 0"}, listSingleGaps(3, 42)...)...)
}

func TestGapAfterManyElectionsCoversNoHandledMessage(t *testing.T) {
	f := newPurgedEpochsFixture(t, 30, 100)
	f.attachAt(1, 2)
	f.confirm(1, 2)
	f.expectSent("bulk expired 3-10 after 2", "bulk expired 11-20 after 10", "bulk expired 21-30 after 20")
}

func TestGapOfAWipedDeviceIsSplitAtEachBlockOfElections(t *testing.T) {
	f := newPurgedEpochsFixture(t, 30, 100)
	f.attach(0)
	f.expectSent("bulk expired 1-10 after 0", "bulk expired 11-20 after 10", "bulk expired 21-30 after 20")
}
