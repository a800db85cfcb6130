package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// confirmSeparately publishes count closures, and confirms each with a claim of its own.
func (f *fixture) confirmSeparately(count uint64) {
	for range count {
		f.publishClosures(testMember)
	}
	f.attach(count)
	for sequence := range count {
		f.confirm(sequence+1, sequence+1)
	}
}

// countReplayedClaims returns the number of distinct claims in passCount replays.
func (f *fixture) countReplayedClaims(passCount int) int {
	f.reportedClaims = nil
	for range passCount {
		f.server.ReplayClaims(f.now, "")
		for range ticksPerReplay {
			f.server.ContinueReplay(f.now)
		}
	}
	sequences := map[uint64]bool{}
	for _, claim := range f.reportedClaims {
		sequences[claim.Last] = true
	}
	return len(sequences)
}

func TestEveryClaimOfAnUnpurgedMessageIsReplayed(t *testing.T) {
	const count = 3 * maxStoredClaims
	f := newFixture(t)
	f.confirmSeparately(count)
	if replayedCount := f.countReplayedClaims(3); replayedCount != count {
		t.Errorf("%d of %d claims were replayed", replayedCount, count)
	}
}

func TestClaimsThatADeviceMayForgetOutlastItsSession(t *testing.T) {
	f := newFixture(t)
	f.confirmSeparately(100)
	f.session.Close()
	f.expire(1, 2, 3)
	f.purge()
	if replayedCount := f.countReplayedClaims(1); replayedCount != 97 {
		t.Errorf("%d claims were replayed, expected 97", replayedCount)
	}
	f.server.config.IsDuplicate = func(memberset.Index) bool { return true }
	f.countReplayedClaims(1)
	f.server.config.IsDuplicate = nil
	if replayedCount := f.countReplayedClaims(1); replayedCount != 0 {
		t.Errorf("%d claims of a possible clone were replayed", replayedCount)
	}
}

func TestDeviceLearnsWhichOfItsClaimsArePurged(t *testing.T) {
	f := newFixture(t)
	f.confirmSeparately(100)
	f.countReplayedClaims(1)
	f.expectSent()
	for sequence := 2; sequence <= 90; sequence++ {
		if sequence != 50 {
			f.expire(sequence)
		}
	}
	f.purge()
	if replayedCount := f.countReplayedClaims(2); replayedCount != 12 {
		t.Errorf("%d claims were replayed, expected 12", replayedCount)
	}
	f.expectSent("bulk expired 2-49 after 1", "bulk expired 51-90 after 50")
}

func TestClaimsOfAReplacedMemberAreNotRepeatedForItsSuccessor(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		f := newFixture(t)
		f.confirmSeparately(minForgettableClaimCount)
		if isClosed {
			f.session.Close()
		}
		f.server.config.GetFingerprint = func(memberset.Index) uint32 { return 1 }
		if replayedCount := f.countReplayedClaims(1); replayedCount != 0 {
			t.Errorf("%d claims were replayed with isClosed=%t, expected none", replayedCount, isClosed)
		}
	}
}
