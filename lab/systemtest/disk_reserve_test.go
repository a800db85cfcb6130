package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// resumptionLimit is the time from an expiry to the next accepted publish.
const resumptionLimit = 10 * time.Second

// startFleetWithSmallDisks restarts the gateways of the first site on disks of 32 MiB.
func startFleetWithSmallDisks(t *testing.T, sites ...string) (f *testFleet, gateways []string) {
	f = startFleet(t, fleetOptions{sites: sites})
	gateways = f.listNodes("s00-gateway")
	for _, gateway := range gateways {
		f.GetDisk(gateway).SetCapacity(32 << 20)
	}
	f.injectFault(scenario.ActionKill, gateways...)()
	f.requireConfirmedWithin(longOutage, protocol.Publish{})
	return f, gateways
}

func (f *testFleet) tryPatch(size uint32, retention time.Duration) *protocol.Error {
	patch := protocol.Publish{Sender: "s00/maps", To: "name=" + f.listNodes("s00-robot")[0], Priority: message.Bulk, Size: size, Retention: retention}
	return f.callLedger("s00", protocol.Request{Operation: f.buildPublish(patch)}).Err
}

func TestClosuresContinueOnFullDisksAndPublishesResumeAfterTheExpiry(t *testing.T) {
	t.Parallel()
	for name, retention := range map[string]time.Duration{"pinned": 15 * time.Second, "unpinned": time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := startFleetWithSmallDisks(t)
			// Each segment keeps a retained message.
			for f.tryPatch(1<<20, retention) == nil {
				f.publishMessage(protocol.Publish{Size: 500, Retention: time.Hour})
			}
			for expiresAt := f.Now() + retention; f.Now() < expiresAt; f.Run(time.Second) {
				f.requireConfirmedWithin(isolationLimit, protocol.Publish{})
			}
			f.Run(resumptionLimit)
			for range 10 {
				if err := f.tryPatch(1<<20, retention); err != nil {
					t.Fatalf("a patch is refused %v after the expiry: %v", resumptionLimit, err)
				}
			}
		})
	}
}

func TestClosuresOutlastTheReserveAndAPowerLossOnFullDisks(t *testing.T) {
	t.Parallel()
	f, gateways := startFleetWithSmallDisks(t)
	for _, gateway := range gateways {
		f.GetDisk(gateway).Fill()
	}
	// The log entries and the payloads each exceed the reserve of 8 MiB.
	for range 1000 {
		f.publishMessage(protocol.Publish{Size: 10_000, Retention: 2 * time.Second})
		f.Run(50 * time.Millisecond)
	}
	if err := f.tryPatch(100, time.Hour); err == nil || err.Code != protocol.Unavailable {
		t.Errorf("a small patch got %v, expected Unavailable", err)
	}
	restart := f.cutPower(gateways...)
	for _, gateway := range gateways {
		f.GetDisk(gateway).Fill()
	}
	restart()
	f.requireConfirmedWithin(longOutage, protocol.Publish{})
}

func TestPublishBeyondTheFreeSpaceLeavesNoTrace(t *testing.T) {
	t.Parallel()
	f, _ := startFleetWithSmallDisks(t)
	if f.tryPatch(40<<20, time.Hour) == nil {
		t.Fatal("a patch beyond the disks is accepted")
	}
	f.requireConfirmedWithin(isolationLimit, protocol.Publish{})
	f.Run(resumptionLimit)
	if err := f.tryPatch(10<<20, time.Hour); err != nil {
		t.Fatalf("a patch that fits is refused: %v", err)
	}
}

// fillDisksFromAnotherSite sends the site s00 more than the disks and the memory of its gateways take.
func (f *testFleet) fillDisksFromAnotherSite() {
	for range 4 {
		f.publishMessage(protocol.Publish{Sender: "s01/maps", To: "site=s00,class=gateway", Priority: message.Bulk, Size: 15 << 20, Retention: time.Hour})
	}
	f.Run(20 * time.Second)
}

func TestRobotsStayCurrentWhenAnotherSiteFillsAllTheirGateways(t *testing.T) {
	t.Parallel()
	f, _ := startFleetWithSmallDisks(t, defaultSite, "{gateway: 3}")
	f.fillDisksFromAnotherSite()
	for _, robot := range f.listNodes("s00-robot") {
		if health := f.GetHealth(robot); !health.Ready || health.Staleness > isolationLimit {
			t.Errorf("%s has the health %+v", robot, health)
		}
	}
	f.requireConfirmedWithin(isolationLimit, protocol.Publish{})
}

func TestVotersWithFullDisksRestartOneAtATime(t *testing.T) {
	t.Parallel()
	f, gateways := startFleetWithSmallDisks(t, defaultSite, "{gateway: 3}")
	f.fillDisksFromAnotherSite()
	for _, gateway := range gateways {
		f.publishMessage(protocol.Publish{})
		restart := f.cutPower(gateway)
		f.Run(2 * time.Second)
		f.requireConfirmedWithin(settleTimeout, protocol.Publish{})
		restart()
		f.Run(10 * time.Second)
	}
}

func TestVoterThatHasExhaustedItsReserveTakesPartInAColdStart(t *testing.T) {
	t.Parallel()
	f, gateways := startFleetWithSmallDisks(t)
	full := excludeNames(gateways, f.findLeader("s00"))[0]
	f.GetDisk(full).Fill()
	for f.countLogLines(full, "storage is failing") == 0 {
		f.publishMany(50, protocol.Publish{Sender: "s00/maps", Priority: message.Normal, Size: 10_000, Retention: time.Hour})
		f.Run(time.Second)
	}
	for range 2 {
		restart := f.cutPower(gateways...)
		f.GetDisk(full).Fill()
		restart()
		f.requireConfirmedWithin(longOutage, protocol.Publish{})
		f.Run(5 * time.Second)
	}
}

func TestBrieflyRetainedPayloadsFreeAFullDiskAfterTheirExpiry(t *testing.T) {
	expectFailureOnlyWithTrigger(t, "brief-retention", func(isBrief bool) error {
		retention := 15 * time.Second
		if isBrief {
			retention = 3 * time.Second
		}
		f, _ := startFleetWithSmallDisks(t)
		for f.tryPatch(1<<20, retention) == nil {
			f.Run(time.Millisecond)
		}
		f.Run(retention + resumptionLimit)
		if err := f.tryPatch(4<<20, retention); err != nil {
			return fmt.Errorf("a patch is refused %v after the expiry: %w", resumptionLimit, err)
		}
		return nil
	})
}
