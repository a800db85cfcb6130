package systemtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

const shortFsyncGatewayClass = "{formats: [1, 2], rate: 1Gbit, buffer: 16MiB, latency: 1ms, fsync: 3ms}"

// requireServing checks that site serves without an operator.
func (f *testFleet) requireServing(gateway, site string) {
	f.t.Helper()
	response := f.tryCall(gateway, site, protocol.Request{Operation: &protocol.HealthQuery{}}, 3*settleTimeout)
	if response == nil || response.Err != nil {
		f.t.Fatalf("t=%v: site %s has no ledger: %s", f.Now(), site, f.diagnoseSite(gateway, site).Advice)
	}
	if phase := response.Health.Phase; phase.Phase != protocol.PhaseServing {
		f.t.Fatalf("t=%v: site %s is %s, because %s", f.Now(), site, phase.Phase, phase.Reason)
	}
}

func TestPowerCutDuringAChangeOfVotersNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for step := range 60 {
		delay := time.Duration(step*step) * 250 * time.Microsecond // The former voters give up their logs after 0.8 s.
		t.Run(fmt.Sprint("after ", delay), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5}"}, gatewayClass: shortFsyncGatewayClass,
				configure: func(config *engine.Config, _ *fleet.Authority) { setInitialRoster(config, 1, 5, 0, 1, 2) }})
			gateways := f.listNodes("s00-gateway")
			f.closeZoneAs(gateways[0], "door")
			f.mustCallGateway(gateways[0], &protocol.SetVoters{Names: gateways[2:]})
			f.Run(delay)
			f.cutPower(gateways...)()
			f.requireServing(gateways[2], "s00")
			f.requireState(gateways[2], protocol.PhaseServing, "door")
		})
	}
}

func TestRepeatedPowerCutsNeedNoOperator(t *testing.T) {
	t.Parallel()
	for name, sites := range map[string][]string{
		"own voters":      {"{gateway: 3, relay: 1, robot: 2}"},
		"borrowed voters": {"{gateway: 1, robot: 2}", "{gateway: 3}"},
	} {
		for _, prefix := range []string{"", "s00-gateway"} {
			t.Run(fmt.Sprintf("%s prefix=%s", name, prefix), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{sites: sites, gatewayClass: shortFsyncGatewayClass, hasZoneState: true})
				gateway := f.listNodes("s00-gateway")[0]
				victims := f.listNodes(prefix)
				for step := range 12 {
					f.closeZoneAs(gateway, "door")
					f.publishMessage(protocol.Publish{To: "site=s00"})
					f.Run(time.Duration(step) * time.Millisecond)
					f.cutPower(victims...)()
					f.Run(time.Duration(step*step) * 5 * time.Millisecond)
					f.cutPower(victims...)()
					f.Run(settleTimeout)
					f.requireServing(gateway, "s00")
				}
			})
		}
	}
}

func TestVoterThatMissedItsDemotionDoesNotDisturbAColdStart(t *testing.T) {
	t.Parallel()
	for _, isFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("returns first=", isFirst), func(t *testing.T) {
			t.Parallel()
			f, gateways := startFiveGatewaysWithThreeVoters(t)
			startDemoted := f.injectFault(scenario.ActionKill, gateways[1])
			f.changeVoters(settleTimeout, "s00", gateways[2:]...)
			f.closeZoneAs(gateways[2], "door")
			startOthers := f.cutPower(excludeNames(gateways, gateways[1])...)
			startDemoted()
			if isFirst {
				f.Run(2 * settleTimeout)
			}
			startOthers()
			f.Run(settleTimeout)
			f.requireState(gateways[1], protocol.PhaseServing, "door")
		})
	}
}

// The borrowed voters are a majority, and keep running beyond the WAN.
func TestRecoveryWithoutBorrowedVotersSurvivesAPowerCutAndTheirReturn(t *testing.T) {
	t.Parallel()
	// The survey of a site with a silent voter takes this long.
	const surveyDuration = 3500 * time.Millisecond
	for step := range 10 {
		delay := surveyDuration + time.Duration(step)*8*time.Millisecond
		t.Run(fmt.Sprint("after ", delay), func(t *testing.T) {
			t.Parallel()
			sites := []string{"{gateway: 1, robot: 2}", "{gateway: 3}"}
			f := startFleet(t, fleetOptions{sites: sites, gatewayClass: shortFsyncGatewayClass, hasZoneState: true})
			gateway, lenders := f.listNodes("s00-gateway")[0], f.listNodes("s01")
			f.closeZoneAs(gateway, "door")
			f.Run(time.Second)
			f.cutPaths(f.listNodes("s00"), lenders)
			f.cutPower(gateway)()
			f.Run(settleTimeout)
			f.interruptCommand(gateway, charter.Request{Kind: charter.Recover}, delay, f.listNodes("s00"))
			if f.diagnoseSite(gateway, "s00").Condition != charter.Running {
				f.recoverThrough(gateway, "s00", charter.Request{})
			}
			f.resumeThrough(gateway)
			f.closeZoneAs(lenders[0], "lost")
			if clearance := f.mustCallGateway(lenders[0], &protocol.ClearanceQuery{Zone: "z00"}).Clearance; clearance.Clear {
				t.Errorf("the borrowed voters answer %+v", clearance)
			}
			f.SetFilter(nil)
			f.Run(settleTimeout)
			f.requireState(lenders[0], protocol.PhaseHeld, "door")
			f.resumeThrough(gateway)
			f.changeVoters(settleTimeout, "s00", gateway, lenders[0], lenders[1])
			f.cutPower(f.listNodes("")...)()
			f.requireServing(gateway, "s00")
			f.requireServing(lenders[0], "s01")
		})
	}
}

func TestVoterThatOnlyTheRosterHasDroppedJoinsAColdStart(t *testing.T) {
	t.Parallel()
	isDropped := false
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 4}"}, configure: func(config *engine.Config, _ *fleet.Authority) {
		if isDropped {
			setInitialRoster(config, 9, 4, 0, 1, 3)
		} else {
			setInitialRoster(config, 1, 4, 0, 1, 2)
		}
	}})
	gateways := f.listNodes("s00-gateway")
	f.mustCallGateway(gateways[0], &protocol.CloseZone{Zone: "z00", Holder: "door"})
	isDropped = true
	f.injectFault(scenario.ActionKill, gateways...)()
	f.Run(settleTimeout)
	if f.getClosureIDs(gateways[0])["door"] == "" {
		t.Error("the closure is lost")
	}
}
