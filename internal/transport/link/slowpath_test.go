package link

import (
	"fmt"
	"testing"
	"time"
)

func TestPathIsSlowOnlyByTheQueueThatPatchesDoNotShare(t *testing.T) {
	for _, test := range []struct {
		queueDelay, patchQueueDelay time.Duration
		isSlow                      bool
	}{
		{slowQueueDelay, 0, true},
		{slowQueueDelay, slowPathTargetDelay, false},
		// Patches on throttled paths raise the mean, which must not hide those paths.
		{maxPatchSample, maxPatchSample, true},
	} {
		n, gateway, robots := newNearbyRobots(t, 1, &bottleneck{bytesPerSecond: 10 * megabit})
		gateway.sendMessage(robots[0], Safety, testPayload[:closureBytes])
		n.runFor(100 * time.Millisecond)
		link := gateway.findLink(robots[0])
		gateway.endpoint.bulk.patchQueueDelay = test.patchQueueDelay
		for range minSlowSampleCount {
			link.adjustSlowPath(n.now, link.delayWindow.GetBase(&link.rtt)+test.queueDelay)
		}
		checkEqual(t, fmt.Sprintf("with %+v, the path is limited", test), link.slowPath.limitBytes > 0, test.isSlow)
	}
}
