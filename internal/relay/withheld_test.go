package relay

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestSkippedClaimIsForwardedOnlyForARetainedMessageOfAnotherSite(t *testing.T) {
	for _, site := range []string{testSite, "s01"} {
		f := newFixture(t)
		f.publishClosures(testMember, testMember, otherMember)
		f.expire(1)
		f.attach(0)
		f.server.config.Site = site
		// Message 1 has expired, 3 has another target, and 4 does not exist.
		for last := uint64(1); last <= 4; last++ {
			f.receive(wire.Receipt{Claims: []receipt.Claim{{Sender: testSender, Epoch: 1, First: 1, Last: last, Outcome: receipt.Skipped}}}.Append(nil))
		}
		// Only the first replay is within the wait.
		f.server.ReplayClaims(f.now, "")
		f.server.ReplayClaims(f.now.Add(cursorWaitTimeout), "")
		var expected []receipt.Claim
		if site != testSender.Site() {
			expected = slices.Repeat([]receipt.Claim{{Sender: testSender, Epoch: 1, First: 2, Last: 2, Outcome: receipt.Skipped}}, 2)
		}
		if !slices.Equal(f.reportedClaims, expected) {
			t.Errorf("a relay of site %s has reported %+v, expected %+v", site, f.reportedClaims, expected)
		}
	}
}
