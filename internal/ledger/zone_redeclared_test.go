package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

func TestZoneThatIsDeclaredDuringARecoveryIsClosed(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.closeZone("door", "")
	lost := c.findLatestMessage(stateSender, robot0).getID()
	c.restartFromDisks(func(*testNode) *store.MemFS { return store.NewMemFS() })
	c.runFor(time.Second)
	c.mergeFact(newFact(lost, receipt.Delivered, 1, robot0))
	expectState := func(fields string) {
		t.Helper()
		c.runFor(2 * zoneBroadcastInterval)
		c.expectLatestMessage(stateSender, robot1, `{"max_staleness_ms":2000,`+fields+`}`)
	}
	releaseZones := func(indexes ...int) {
		zones := c.mustCall(&Request{Operation: &ZonesQuery{}}).Zones.Zones
		for _, index := range indexes {
			c.mustCall(&Request{Operation: &ReleaseZone{Zone: zones[index].Zone, Holder: RecoveryHolder, ClosureID: zones[index].Holders[0].ClosureID, IsAdministrator: true}})
		}
	}
	c.runFor(2 * zoneBroadcastInterval)
	c.immobilizeRobots(time.Minute, allRobots...)
	releaseZones(0)
	c.mustCall(&Request{Operation: &DeclareZones{Zones: []string{"z8"}}})
	expectState(`"closed":["empty","z1","z8"],"recovering":true,"open":["z0"]`)
	releaseZones(1, 2, 3)
	c.mustCall(&Request{Operation: &DeclareZones{Zones: []string{"z9"}}})
	expectState(`"closed":[]`)
}

func TestRobotOfTheSecondReleaseHasNoValidStateDuringARecovery(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	c.closeZone("door", "")
	lost := c.findLatestMessage(stateSender, robot0).getID()
	c.restartFromDisks(func(*testNode) *store.MemFS { return store.NewMemFS() })
	c.runFor(time.Second)
	c.mergeFact(newFact(lost, receipt.Delivered, 1, robot0))
	for _, registration := range []*Register{
		{Member: robot1, Capabilities: identity.Capabilities{SoftwareVersion: "v2"}},
		{Member: robot2, Capabilities: identity.Capabilities{SoftwareVersion: "v3", KeepsLostZonesClosed: true}},
	} {
		registration.Resolved = append(registration.Resolved, lost)
		c.mustCall(&Request{Operation: registration})
	}
	c.runFor(5 * time.Second)
	const fields = `,"closed":["empty","z0","z1"],"recovering":true}`
	c.expectLatestMessage(stateSender, robot1, `{"max_staleness_ms":0`+fields)
	c.expectLatestMessage(stateSender, robot2, `{"max_staleness_ms":2000`+fields)
}
