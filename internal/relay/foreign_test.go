package relay

import "testing"

func TestDeviceWithAnotherDevicesMessageIsIgnored(t *testing.T) {
	f := newFixture(t)
	f.publishClosures(testMember, testMember+1, testMember)
	f.attach(2)
	f.confirm(1, 2)
	if f.expectSent(); len(f.reportedClaims) > 0 {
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
