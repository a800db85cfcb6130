package cleaf

import (
	"fmt"
	"strings"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/fleet/fleettest"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// waitForZones returns the name of a valid state that has the closed zones.
func (l *leaf) waitForZones(closedZones ...string) (name string) {
	l.t.Helper()
	l.WaitUntil(fmt.Sprintf("%d zones are closed", len(closedZones)), func() bool {
		fields, deadline := l.getStatus("zones")
		name = fields["state"]
		return boottime.Now() < deadline && fields["closed"] == strings.Join(closedZones, ",")
	})
	return name
}

func (f *fixture) closeZone(zone string) client.Release {
	closure, err := f.gateways.CloseZone(f.Context, client.Closure{Site: "s00", Zone: zone, Holder: "door"})
	fleettest.RequireSuccess(f.t, err)
	return client.Release{Site: "s00", Zone: zone, Holder: "door", ClosureID: closure.ClosureID}
}

func (f *fixture) isZoneClear(level client.Level) bool {
	clearance, err := f.gateways.GetZoneClearance(f.Context, "s00", fleettest.Zone, level)
	fleettest.RequireSuccess(f.t, err)
	return clearance.Clear
}

func testStandingClosure(f *fixture) {
	device := f.startLeaf(f.getRelay())
	device.acknowledgeEntry(device.waitForZones())
	release := f.closeZone(fleettest.Zone)
	for _, isRestarted := range []bool{false, true} {
		if isRestarted {
			device.kill()
			device = f.startLeaf(f.getRelay())
		}
		name := device.waitForZones(fleettest.Zone)
		f.WaitUntil("the closure is delivered", func() bool { return f.isZoneClear(client.LevelDelivered) })
		if f.isZoneClear(client.LevelApplied) {
			f.t.Fatal("the closure is applied without an acknowledgement since the start")
		}
		device.acknowledgeEntry(name)
		f.WaitUntil("the closure is applied", func() bool { return f.isZoneClear(client.LevelApplied) })
	}
	fleettest.RequireSuccess(f.t, f.gateways.ReleaseZone(f.Context, release))
	device.waitForZones()
	if lines := device.output.GetLines("file"); len(lines) > 0 {
		f.t.Errorf("zone states became the files %q", lines)
	}
	fleettest.RequireSuccess(f.t, f.Gateway.Close())
	f.WaitUntil("the zone state has lapsed", func() bool {
		_, deadline := device.getStatus("zones")
		return boottime.Now() > deadline
	})
}

// The state exceeds the limit of an inline payload.
func testLargeZoneState(f *fixture) {
	zones := f.closeManyZones()
	f.startLeaf(f.getRelay()).waitForZones(zones...)
}

func (f *fixture) closeManyZones() []string {
	var zones []string
	for index := range 80 {
		zones = append(zones, fmt.Sprintf("z%062d", index))
	}
	fleettest.RequireSuccess(f.t, f.gateways.DeclareZones(f.Context, "s00", zones))
	for _, zone := range zones {
		f.closeZone(zone)
	}
	return zones
}

func testHeldSite(f *fixture) {
	// Evidence of an unknown epoch halts the ledger, which permits a recovery.
	for _, operation := range []protocol.Operation{
		&protocol.FeedWitness{Site: "s00", Epoch: charter.FirstNumber.BaseEpoch() + 1},
		&protocol.BeginHistory{Request: charter.Request{Kind: charter.Recover}},
	} {
		fleettest.RequireSuccess(f.t, f.Gateway.Call(f.Context, "s00", &protocol.Request{Operation: operation}, func(*protocol.Response) bool { return false }))
	}
	f.closeZone(fleettest.Zone)
	device := f.startLeaf(f.getRelay())
	f.WaitUntil("the leaf has confirmed the closure", func() bool {
		fleettest.RequireSuccess(f.t, apitest.MoveMember(f.Context, f.gateways, "s00", "device", fleettest.Zone))
		clearance, err := f.gateways.GetZoneClearance(f.Context, "s00", fleettest.Zone, client.LevelDelivered)
		return err == nil && clearance.Cause == client.CauseHeld && len(clearance.Blocking) == 0
	})
	if _, deadline := device.getStatus("zones"); boottime.Now() < deadline {
		f.t.Fatal("the state of a held site permits motion")
	}
}
