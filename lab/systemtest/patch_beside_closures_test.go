package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/lab/scenario"
)

// startTimedPublish sends a publish through gateway without waiting, and passes the time until its acceptance to handleAccepted.
func (f *testFleet) startTimedPublish(gateway string, template protocol.Publish, handleAccepted func(time.Duration)) {
	request, startedAt := &protocol.Request{Operation: f.buildPublish(template)}, f.Now()
	f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
		relayrole.Engine{Engine: target}.Call(now, "s00", request, func(response *protocol.Response) {
			if response.Err != nil {
				f.t.Errorf("publish of %s failed: %v", template.Sender, response.Err)
			}
			handleAccepted(f.Now() - startedAt)
		})
	})
}

// measurePatch publishes 4 MiB of sender through a gateway that serves no device, among closures if hasClosures.
// It returns when that gateway began to send the patch, and the longest acceptance of a closure.
func measurePatch(t *testing.T, sender message.Sender, hasClosures bool) (sendDelay, longestAcceptance time.Duration) {
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 8, robot: 3}"}, robotClass: fastRobotClass})
	f.Run(5 * time.Second)
	leader := f.findLeader("s00")
	source := excludeNames(f.listNodes("s00-gateway"), leader)[0]
	sendClosures := func(count int) {
		for range count {
			if hasClosures {
				f.startTimedPublish(leader, protocol.Publish{Priority: message.Safety}, func(delay time.Duration) { longestAcceptance = max(longestAcceptance, delay) })
			}
			f.Run(11 * time.Millisecond)
		}
	}
	sendClosures(10)
	startedAt, sentBytes := f.Now(), 0
	f.SetFilter(func(from, _ *scenario.Node, data []byte) bool {
		if from.Name == source && len(data) > 1000 && sentBytes < 100_000 {
			sentBytes, sendDelay = sentBytes+len(data), f.Now()-startedAt
		}
		return true
	})
	f.startTimedPublish(source, protocol.Publish{Sender: sender, Priority: message.Bulk, Size: 4 << 20}, func(time.Duration) {})
	sendClosures(100)
	return sendDelay, longestAcceptance
}

func TestLeaderWithoutDevicesKeepsAPatchFromDelayingCommits(t *testing.T) {
	t.Parallel()
	const limit = 3500 * time.Microsecond
	if _, acceptance := measurePatch(t, "s00/maps", true); acceptance > limit {
		t.Errorf("a closure was accepted after %v, expected at most %v", acceptance, limit)
	}
}

func TestPatchIsStoredSlowlyOnlyBesideClosuresOfOtherSenders(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		sender              message.Sender
		hasClosures, isSlow bool
	}{{"s00/maps", true, true}, {"s00/maps", false, false}, {defaultSender, true, false}} {
		if delay, _ := measurePatch(t, test.sender, test.hasClosures); (delay > 80*time.Millisecond) != test.isSlow {
			t.Errorf("%+v: the patch left its gateway after %v", test, delay)
		}
	}
}
