package relay

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

func TestDeviceWithAnotherDevicesMessageIsIgnored(t *testing.T) {
	f := newFixture(t)
	f.publishClosures(testMember, testMember+1, testMember)
	f.attach(2)
	f.confirm(1, 2)
	f.expectSent()
	if len(f.reportedClaims) > 0 {
		t.Errorf("the relay reported the claims %v", f.reportedClaims)
	}
}

func TestGapThatEndsWithAnotherDevicesMessageIsNotForeign(t *testing.T) {
	f := newFixture(t)
	f.publishClosures(testMember+1, testMember, testMember)
	f.expire(3)
	f.purge()
	f.attach(1)
	f.expectSent("safety offer 2 after 1", "bulk expired 3-3 after 2")
}

func TestExpiredMessageOfAnotherDeviceConfirmsNoRetainedOne(t *testing.T) {
	f := newFixture(t)
	f.publishClosures(testMember, testMember+1)
	f.expire(2)
	f.attach(2)
	f.confirm(1, 2)
	if len(f.reportedClaims) > 0 {
		t.Errorf("the relay reported the claims %v", f.reportedClaims)
	}
}

func TestLaggingRelayNeverReportsAForeignInboxAsCurrent(t *testing.T) {
	for _, target := range []memberset.Index{testMember, testMember + 1} {
		f := newFixture(t)
		f.attach(2)
		f.publishClosures(testMember, target)
		f.server.currentAt = 1
		if isCurrent := f.session.GetCurrentAt() != 0; isCurrent != (target == testMember) {
			t.Errorf("isCurrent is %t for member %d with a message for member %d", isCurrent, testMember, target)
		}
	}
}

func TestLaggingRelayHoldsTheClaimsOfAStartingDeviceUntilItCanCheckThem(t *testing.T) {
	for _, target := range []memberset.Index{testMember, testMember + 1} {
		f := newFixture(t)
		f.publishClosures(testMember)
		f.attach(2)
		f.confirm(1, 2)
		f.server.ReplayClaims(f.now, "")
		if len(f.reportedClaims) > 0 {
			t.Fatalf("the lagging relay reported the claims %v", f.reportedClaims)
		}
		f.publishClosures(target)
		f.server.ReplayClaims(f.now, "")
		if (len(f.reportedClaims) > 0) != (target == testMember) {
			t.Errorf("the relay reported the claims %v of member %d, whose last message is for member %d", f.reportedClaims, testMember, target)
		}
	}
}
