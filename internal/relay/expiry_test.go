package relay

import "testing"

func TestExpiredOfferThatStaysUnresolvedBecomesAGap(t *testing.T) {
	f := newFixture(t)
	f.attach(0)
	f.publishClosures(testMember, testMember)
	f.takeSent()
	f.countReplayedClaims(3)
	f.expectSent()
	f.expire(1)
	f.countReplayedClaims(2)
	f.expectSent("safety expired 1-1 after 0", "safety offer 2 after 1")
	f.countReplayedClaims(3)
	f.expectSent()
}
