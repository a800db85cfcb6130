package relay

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/transport/link"
)

func newLongID(senderIndex int) message.ID {
	return message.ID{Sender: message.Sender(fmt.Sprintf("s00/%063d", senderIndex)), Serial: message.Serial{Epoch: 1, Sequence: 1}}
}

func (f *fixture) publishFromNewSender(senderIndex int, priority message.Priority, target memberset.Index) {
	header := message.Header{ID: newLongID(senderIndex), Priority: priority, Digest: message.ComputeDigest(nil)}
	f.appendRecord(&feed.Record{Header: feed.NewHeader(&header), Audience: &feed.Audience{Targets: memberset.Of(target), Required: memberset.Of(target)}}, nil)
}

func (f *fixture) attachPartially() {
	var attach wire.Attach
	attach.MarkPartial()
	f.receive(attach.Append(nil))
}

func TestSendersOfOtherDevicesCostASessionNoCursor(t *testing.T) {
	f := newFixture(t)
	for index := range 100 {
		f.publishFromNewSender(index, message.Bulk, otherMember)
	}
	f.publishClosures(testMember)
	f.attach(1)
	f.server.Unload(f.now, testSite)
	f.server.Load(f.now, testSite, f.feed, nil)
	if len(f.session.cursors) != 1 {
		t.Errorf("the session has %d cursors, expected 1", len(f.session.cursors))
	}
}

func TestDeviceThatListsEverySenderCanAlwaysAttach(t *testing.T) {
	const senderCount = 4000
	f := newFixture(t)
	f.attach(0)
	for index := range senderCount {
		f.publishFromNewSender(index, message.Bulk, testMember)
	}
	offerCount := len(f.takeSent())
	attach := wire.Attach{Resolved: slices.Repeat([]message.ID{newLongID(0)}, offerCount+100)}
	if size := len(attach.Append(nil)); size > link.MaxLeafMessageBytes || !f.server.GetPresence().StorageFailed.Contains(testMember) {
		t.Fatalf("100 further senders make an Attach of %d bytes; the presence is %+v", size, f.server.GetPresence())
	}
	f.publishClosures(testMember)
	f.expectSent("safety offer 1 after 0")
	f.attachPartially()
	if len(f.takeSent()) != senderCount+1 {
		t.Error("a device with a partial Attach is not offered every sender")
	}
}

func TestSafetySendersNeverExceedTheLimitsOfADeviceThatListsEverySender(t *testing.T) {
	const senderCount, firstReleaseSenderCount = 9000, 8192
	for _, nameLength := range []int{4, 63} {
		f := newFixture(t)
		f.attach(0)
		var published []message.ID
		publishFrom := func(sender message.Sender) {
			id := message.ID{Sender: sender, Serial: message.Serial{Epoch: 1, Sequence: 1}}
			header := feed.NewHeader(&message.Header{ID: id, Priority: message.Safety, Digest: message.ComputeDigest(nil)})
			f.appendRecord(&feed.Record{Header: header, Audience: &feed.Audience{Targets: memberset.Of(testMember), Required: memberset.Of(testMember)}}, nil)
			published = append(published, id)
		}
		for index := range senderCount {
			publishFrom(message.Sender(fmt.Sprintf("s00/%0*d", nameLength, index)))
		}
		attach := wire.Attach{Resolved: slices.Clone(published[:len(f.takeSent())])}
		publishFrom(zonestate.GetStateSender(testSite))
		publishFrom(zonestate.GetPayloadSender(testSite))
		f.expectSent("safety offer 1 after 0", "safety offer 1 after 0")
		attach.Resolved = append(attach.Resolved, published[senderCount:]...)
		if size := len(attach.Append(nil)); size > link.MaxLeafMessageBytes || len(attach.Resolved) > firstReleaseSenderCount {
			t.Errorf("nameLength %d: the device's Attach has %d senders in %d bytes", nameLength, len(attach.Resolved), size)
		}

		f.receive(attach.Append(nil))
		for position := range feed.Position(senderCount) {
			f.appendRecord(&feed.Record{Kind: feed.Expire, Reference: position + 1}, nil)
		}
		f.appendRecord(&feed.Record{Kind: feed.Purge, Reference: f.feed.Head()}, nil)
		f.receive(attach.Append(nil))
		f.server.SetCurrentAt(f.now)
		if f.session.GetCurrentAt() != 0 {
			t.Errorf("nameLength %d: the device is current after the purge of the withheld safety messages", nameLength)
		}
	}
}

func TestClaimOfAnOmittedSenderEndsItsRepeatedOffers(t *testing.T) {
	f := newFixture(t)
	f.publishClosures(testMember, testMember, testMember)
	f.attachPartially()
	f.confirm(1, 2)
	f.expectSent("safety offer 3 after 2")
}

func TestOnlyAClaimThatFollowsARepeatedAttachEndsItsOffers(t *testing.T) {
	for class, expected := range map[link.Class][]string{
		link.Control: {"safety offer 2 after 1"},
		link.Safety:  {"safety offer 1 after 0", "safety offer 2 after 1"},
	} {
		f := newFixture(t)
		f.attachPartially()
		f.publishClosures(testMember, testMember)
		f.takeSent()
		f.attachPartially()
		claim := receipt.Claim{Sender: testSender, Epoch: 1, First: 1, Last: 1}
		if err := f.session.HandleMessageOfClass(f.now, class, wire.Receipt{Claims: []receipt.Claim{claim}}.Append(nil)); err != nil {
			t.Fatal(err)
		}
		f.expectSent(expected...)
	}
}

func TestManyUnknownSendersDoNotCloseTheLink(t *testing.T) {
	f := newFixture(t)
	var attach wire.Attach
	for index := range 2 * maxReportedSenders {
		attach.Resolved = append(attach.Resolved, newLongID(index))
	}
	f.receive(attach.Append(nil))
	f.publishClosures(testMember)
	f.expectSent("safety offer 1 after 0")
	if len(f.session.cursors) > maxReportedSenders+1 {
		t.Errorf("the session has %d cursors", len(f.session.cursors))
	}
}
