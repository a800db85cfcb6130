package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func (f *fixture) setFeedRoster(unmatched memberset.Set, replacements ...wire.FeedReplacement) {
	f.server.SetFeedRoster(f.now, &wire.FeedRoster{Key: wire.FeedKey{Site: testSite, Origin: testSite}, Epoch: 1, Replacements: replacements}, unmatched)
}

func TestUnmatchedMemberGetsItsMessagesOnceTheRostersAgree(t *testing.T) {
	f := newFixture(t)
	f.setFeedRoster(memberset.Of(testMember))
	f.attach(0)
	f.publishClosures(testMember)
	f.expectSent()
	f.setFeedRoster(nil)
	f.expectSent("safety offer 1 after 0")
}

func TestSuccessorGetsNoOfferOrGapOfTheFormerMember(t *testing.T) {
	f := newFixture(t)
	f.publishClosures(testMember, testMember, testMember)
	f.expire(1)
	f.purge()
	f.expire(2)
	f.setFeedRoster(memberset.Of(testMember))
	f.attach(0)
	f.setFeedRoster(nil, wire.FeedReplacement{
		Members: memberset.Of(testMember), LastSequences: map[message.Sender]uint64{testSender: 5}, LateSequences: map[message.Sender][]uint64{testSender: {4}},
	})
	f.expectSent()
	f.publishClosures(testMember, testMember, testMember)
	f.expectSent("safety offer 4 after 0", "safety offer 6 after 4")
}

func TestMemberBeyondTheRosterOfItsLedgerIsNotCurrent(t *testing.T) {
	for memberCount, isCurrent := range map[int]bool{int(testMember): false, int(testMember) + 1: true} {
		f := newFixture(t)
		f.attach(0)
		f.server.SetCurrentAt(1)
		f.server.SetFeedRoster(f.now, &wire.FeedRoster{Key: wire.FeedKey{Site: testSite, Origin: testSite}, Epoch: 1, Fingerprints: make([]uint32, memberCount)}, nil)
		if actual := f.session.GetCurrentAt() != 0; actual != isCurrent {
			t.Errorf("with %d members, the device is current: %t, expected %t", memberCount, actual, isCurrent)
		}
	}
}
