package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
	"github.com/kernwick/kernwick/lab/scenario"
)

// lostSafetyFleet has a safety message from s01 that the application of robot1 has read, and not committed.
type lostSafetyFleet struct {
	*testFleet
	payload []byte
	// earlierDisks has the disks of the gateways of s00 from before that message, and after the expiry of its predecessor.
	earlierDisks map[string]*store.MemFS
}

func startLostSafetyFleet(t *testing.T, retention time.Duration) *lostSafetyFleet {
	f := &lostSafetyFleet{earlierDisks: map[string]*store.MemFS{}, testFleet: startFleet(t, fleetOptions{
		sites: []string{defaultSite, "{gateway: 3}"}, manualApplications: []string{robot1}, limits: protocol.Limits{History: time.Second},
	})}
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{Sender: "s01/orders", Retention: time.Second})
	f.Run(5 * time.Second)
	for _, gateway := range f.listNodes("s00-gateway") {
		f.earlierDisks[gateway] = f.GetDisk(gateway).Crash(nil)
	}
	f.payload = f.generatePayload(1024)
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{Sender: "s01/orders", Retention: retention, Payload: f.payload})
	f.readEntries()
	f.Run(settleTimeout)
	return f
}

// readEntries returns the number of uncommitted messages and gap notices that robot1 can read.
func (f *lostSafetyFleet) readEntries() (count int) {
	f.Enter(robot1, func(_ monotonic.Time, target *engine.Engine) {
		target.Inbox().Subscribe(nil)
		for _, found := target.Inbox().Next(); found; _, found = target.Inbox().Next() {
			count++
		}
	})
	return count
}

func (f *lostSafetyFleet) damageMessage() {
	f.t.Helper()
	f.Run(settleTimeout)
	storetest.FlipBit(f.t, f.GetDisk(robot1), f.payload)
	if count := f.readEntries(); count != 1 || f.GetHealth(robot1).Ready {
		f.t.Fatalf("the robot has %d entries, expected 1 and no readiness", count)
	}
}

func (f *lostSafetyFleet) requireRecoveryAfter(duration time.Duration, repair func()) {
	f.t.Helper()
	if f.Run(duration); f.GetHealth(robot1).Ready {
		f.t.Fatal("the robot is ready without a retained safety message")
	}
	repair()
	f.waitUntilReady(robot1)
	if count := f.readEntries(); count != 2 {
		f.t.Errorf("the robot is ready with %d of 2 entries", count)
	}
}

func TestDamagedSafetyMessageOfACutOffSiteStopsARobotOnlyForItsRetention(t *testing.T) {
	t.Parallel()
	for _, retention := range []time.Duration{time.Second, time.Minute} {
		t.Run(retention.String(), func(t *testing.T) {
			t.Parallel()
			f := startLostSafetyFleet(t, retention)
			f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
			f.cutPower(f.listNodes("s00-gateway")...)()
			f.damageMessage()
			// The restarted relays count the retention from their last write, settleTimeout before the cut.
			f.requireRecoveryAfter(max(retention-2*settleTimeout-time.Second, 0), func() { f.Run(settleTimeout) })
		})
	}
}

func TestDamagedSafetyMessageThatItsOriginHasLostBecomesAGap(t *testing.T) {
	t.Parallel()
	f := startLostSafetyFleet(t, time.Hour)
	f.injectFault(scenario.ActionWipe, f.listNodes("s01")...)()
	f.recoverWipedSite("s01")
	f.damageMessage()
	f.requireRecoveryAfter(0, func() {})
}

func TestOutdatedSummaryDoesNotEndTheWaitForADamagedSafetyMessage(t *testing.T) {
	t.Parallel()
	f := startLostSafetyFleet(t, time.Hour)
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	restart := f.cutPower(f.listNodes("s00-gateway")...)
	for gateway, disk := range f.earlierDisks {
		f.SetDisk(gateway, disk)
	}
	restart()
	f.damageMessage()
	f.requireRecoveryAfter(2*settleTimeout, func() { f.SetFilter(nil) })
}
