package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestWipedVotersDoNotReturnToTheInitialPositions(t *testing.T) {
	t.Parallel()
	// In each case one kind of node remembers the lost history.
	cases := []struct {
		name, to string
		sites    []string
		faults   map[string]scenario.Action
	}{
		{"running robots", "class=gateway", []string{defaultSite}, nil},
		{"inboxes", "class=robot", []string{defaultSite}, map[string]scenario.Action{"s00-robot": scenario.ActionPowerLoss}},
		{"relay", "class=gateway", []string{"{gateway: 3, relay: 1, robot: 3}"}, map[string]scenario.Action{"s00-robot": scenario.ActionWipe}},
		{"other site", "site=s00,class=gateway", []string{defaultSite, defaultSite}, map[string]scenario.Action{"s00-robot": scenario.ActionWipe}},
	}
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: test.sites})
			f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: test.to})
			restarts := []func(){f.injectFault(scenario.ActionWipe, f.listNodes("s00-gateway")...)}
			for prefix, action := range test.faults {
				restarts = append(restarts, f.injectFault(action, f.listNodes(prefix)...))
			}
			f.Run(time.Minute)
			for _, restart := range restarts {
				restart()
			}
			f.recoverWipedSite("s00")
			closure := f.publishMessage(protocol.Publish{To: "site=s00,class=robot", Subject: "z00", Retention: time.Hour})
			for end := f.Now() + settleTimeout; f.Now() < end; f.Run(pollInterval) {
				if clearance := f.getClearance(closure); clearance.Clear {
					t.Fatalf("t=%v: clearance is %+v before the positions were sent again", f.Now(), clearance)
				}
			}
			f.resumeSite("s00")
			f.waitUntil(settleTimeout, "the zone is clear", func() bool { return f.getClearance(closure).Clear })
		})
	}
}

func TestAnotherSiteServesARelayWhoseGatewayIsDead(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, relay: 2, robot: 1}", defaultSite}})
	remote := protocol.Publish{Sender: "s01/orders", To: "site=s00,class!=gateway"}
	f.requireConfirmedWithin(time.Second, remote)
	restart := f.injectFault(scenario.ActionKill, f.listNodes("s00-gateway")...)
	f.requireConfirmedWithin(isolationLimit, remote)
	remote.Size = 100_000
	f.requireConfirmedWithin(isolationLimit, remote)
	restart()
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{To: "site=s00"})
}
