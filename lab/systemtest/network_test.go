package systemtest

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestSlowTransferKeepsItsLinkAndResumesAfterResets(t *testing.T) {
	t.Parallel()
	// One interval carries less than a quarter of the payload, so only a transfer that resumes can complete.
	const size, bytesPerSecond, resetInterval, reconnectTime = 512_000, 6250, 20 * time.Second, 4 * time.Second
	for _, advertisedRate := range []string{"50kbit", "1Mbit"} {
		for _, restarted := range []string{"relay", "robot"} {
			t.Run(advertisedRate+" "+restarted+" restarts", func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{robotClass: strings.Replace(defaultRobotClass, "1Mbit", advertisedRate, 1)})
				f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: bytesPerSecond}, robot1)
				id := f.publishMessage(protocol.Publish{To: "name=" + robot1, Size: size, Priority: message.Bulk})
				for resetCount := 0; f.getStatus(id).Outcome != protocol.OutcomeComplete; resetCount++ {
					if resetCount == 8 {
						t.Fatalf("the transfer is incomplete after %v", f.Now())
					}
					f.Run(reconnectTime)
					timeoutCount := f.countLogLines(robot1, "lease lapsed")
					f.Run(resetInterval - reconnectTime)
					if f.countLogLines(robot1, "lease lapsed") > timeoutCount {
						t.Errorf("t=%v: a link timed out while data was flowing", f.Now())
					}
					f.injectFault(scenario.ActionKill, map[string]string{"relay": f.GetHealth(robot1).Primary, "robot": robot1}[restarted])()
				}
				f.requireLog(formatIDs(id), robot1)
				if receivedBytes := f.GetCounters(robot1).PayloadBytes; receivedBytes > size*5/4 {
					t.Errorf("the robot's process received %d bytes for a payload of %d", receivedBytes, size)
				}
			})
		}
	}
}

func TestIdentitySurvivesAnAddressChange(t *testing.T) {
	t.Parallel()
	const size = 4_000_000
	f := startFleet(t, fleetOptions{})
	id := f.publishMessage(protocol.Publish{Size: size, Priority: message.Bulk})
	f.Run(30 * time.Second)
	heal := f.injectFault(scenario.ActionIsolate, robot1)
	// The address is reserved for documentation, and exists only in the simulation.
	f.SetAddress(robot2, f.SetAddress(robot1, netip.MustParseAddrPort("192.0.2.1:7400")))
	f.Run(5 * time.Second)
	f.waitUntilDelivered(settleTimeout, id, robot2, robot3)
	f.requirePeerState(id, robot1, protocol.PeerPending, protocol.ReasonNone)
	heal()
	f.waitUntilComplete(15*time.Second, id)
	f.requireLog(formatIDs(id), robot1, robot2)
	if receivedBytes := f.GetCounters(robot1).PayloadBytes; receivedBytes > size*21/20 {
		t.Errorf("%s received %d bytes for a payload of %d, so it did not resume", robot1, receivedBytes, size)
	}
}

func TestPathThatDropsLargePacketsStillDelivers(t *testing.T) {
	t.Parallel()
	tests := map[string]func(from, to *scenario.Node) bool{
		"toward devices":   func(_, to *scenario.Node) bool { return !to.IsGateway() },
		"between gateways": func(from, to *scenario.Node) bool { return from.IsGateway() && to.IsGateway() },
	}
	for name, isAffected := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, scanner: 1, robot: 3}"}})
			droppedCount := 0
			f.SetFilter(func(from, to *scenario.Node, data []byte) bool {
				if isAffected(from, to) && len(data)+emulator.HeaderBytes > 1200 {
					droppedCount++
					return false
				}
				return true
			})
			id := f.publishMessage(protocol.Publish{To: "site=s00", Size: 100_000, Priority: message.Normal})
			f.waitUntilComplete(settleTimeout, id)
			f.requireLog(formatIDs(id), f.listNodes("")...)
			if droppedCount == 0 {
				t.Error("no packet exceeded the path's MTU")
			}
		})
	}
}

func TestOfflineNodeRejoinsOnlyWhileItsCertificateIsValid(t *testing.T) {
	t.Parallel()
	const overlap = 2 * time.Minute
	// renewed has the nodes that start with a new certificate. The old ones end after overlap.
	renewed := map[string]bool{}
	var overlapEnd time.Time
	f := startFleet(t, fleetOptions{configure: func(config *engine.Config, authority *fleet.Authority) {
		if overlapEnd.IsZero() {
			overlapEnd = config.WallTime().Add(overlap)
		}
		if certificate := &config.Credentials.Certificate; !renewed[certificate.Name] {
			certificate.NotAfter = overlapEnd.Unix()
			certificate.Sign(authority.Key)
		}
	}})
	startRobot1, startRobot2 := f.injectFault(scenario.ActionKill, robot1), f.injectFault(scenario.ActionKill, robot2)
	renew := func(name string) {
		renewed[name] = true
		f.injectFault(scenario.ActionKill, name)()
		f.waitUntilReady(name)
	}
	for _, name := range excludeNames(f.listNodes(""), robot1, robot2) {
		renew(name)
	}
	id := f.publishMessage(protocol.Publish{})
	startRobot1()
	f.waitUntilDelivered(settleTimeout, id, robot1, robot3)

	f.Run(overlapEnd.Sub(f.GetWallTime()) + time.Second)
	startRobot2()
	f.Run(settleTimeout)
	if health := f.GetHealth(robot2); health.Ready || !strings.Contains(health.Problem, "certificate") {
		t.Errorf("the robot with an expired certificate reports %+v, expected a problem that names the certificate", health)
	}
	f.requirePeerState(id, robot2, protocol.PeerPending, protocol.ReasonNone)
	f.requireLog(nil, robot2)
	renew(robot2)
	f.waitUntilComplete(settleTimeout, id)
}
