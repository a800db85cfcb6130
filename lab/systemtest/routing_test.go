package systemtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestAnotherSiteServesDevicesWhoseGatewaysAreDead(t *testing.T) {
	t.Parallel()
	// Only a message to named members can complete while their ledger is down.
	t.Run("by name", func(t *testing.T) {
		f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
		f.checkFallbackDelivery("name in ("+strings.Join(f.listNodes("s00-robot"), ",")+")", f.requireConfirmedWithin)
	})
	t.Run("by class", func(t *testing.T) {
		f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
		f.checkFallbackDelivery(firstRobots, func(limit time.Duration, template protocol.Publish) message.ID {
			deadline := f.Now() + limit
			id := f.publishMessage(template)
			if status := f.waitUntilSettled(id); f.Now() > deadline || status.Targets.Delivered != len(f.listNodes("s00-robot")) {
				t.Errorf("%s had the targets %+v after %v, expected every robot delivered within %v", id, status.Targets, f.Now()-deadline+limit, limit)
			}
			return id
		})
	})
}

// checkFallbackDelivery kills the gateways of s00, whose robots match selector. confirmWithin publishes a message and checks its receipts.
func (f *testFleet) checkFallbackDelivery(selector string, confirmWithin func(time.Duration, protocol.Publish) message.ID) {
	robots, remote := f.listNodes("s00-robot"), protocol.Publish{Sender: "s01/orders", To: selector}
	first := f.requireConfirmedWithin(time.Second, remote)
	restart := f.injectFault(scenario.ActionKill, f.listNodes("s00-gateway")...)
	second := confirmWithin(isolationLimit+200*time.Millisecond, remote)
	remote.Size = 100_000
	third := confirmWithin(3*time.Second, remote)
	f.Run(5 * time.Second)
	for _, name := range robots {
		// The site's own ledger is down, so its robots cannot be fresh.
		if health := f.GetHealth(name); !strings.HasPrefix(health.Primary, "s01-gateway") || health.Staleness < 5*time.Second {
			f.t.Errorf("%s reports %+v, expected a gateway of s01 and a staleness of at least 5 s", name, health)
		}
	}
	restart()
	fourth := f.requireConfirmedWithin(settleTimeout, protocol.Publish{})
	f.requireLog(formatIDs(first, second, third, fourth), robots...)
	f.waitUntil(settleTimeout, "the robots have returned to their own site", func() bool {
		return !slices.ContainsFunc(robots, func(name string) bool { return !strings.HasPrefix(f.GetHealth(name).Primary, "s00") })
	})
	f.waitUntilComplete(settleTimeout, second, third)
}

func TestMessagesAndReceiptsUseAThirdSite(t *testing.T) {
	t.Parallel()
	// Each entry lists the directions that are cut, as pairs of site indexes.
	tests := map[string][][2]int{
		"no direct route":             {{0, 2}, {2, 0}},
		"no route to the target":      {{2, 0}},
		"no route back to the sender": {{0, 2}},
	}
	for name, cuts := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite, defaultSite}})
			f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
				return !slices.Contains(cuts, [2]int{from.SiteIndex, to.SiteIndex})
			})
			remote := protocol.Publish{Sender: "s02/orders"}
			ids := []message.ID{f.requireConfirmedWithin(isolationLimit+200*time.Millisecond, remote)}
			// New links must find the route too, and so must a large payload and a zone selector.
			f.injectFault(scenario.ActionKill, f.listNodes("s00-gateway")...)()
			f.waitUntilReady(f.listNodes("s00-gateway")...)
			remote.Size = 100_000
			ids = append(ids, f.requireConfirmedWithin(settleTimeout, remote))
			remote.To = firstRobots + ",zone=z00"
			ids = append(ids, f.requireConfirmedWithin(settleTimeout, remote))
			f.requireLog(formatIDs(ids...), robot1, robot2, robot3)
		})
	}
}

func TestRingOfFourOneWayLinksCarriesMessages(t *testing.T) {
	t.Parallel()
	if err := publishInRing(t, 4); err != nil {
		t.Error(err)
	}
}

func TestLongRingOfOneWayLinksIsAPartition(t *testing.T) {
	t.Parallel()
	// A reply passes only two forwarders, so no handshake can succeed.
	knownbug.ExpectFailure(t, "K35", publishInRing(t, 5))
}

// publishInRing returns an error if a ring of one-way links among siteCount sites leaves a message pending.
func publishInRing(t *testing.T, siteCount int) error {
	f := startFleet(t, fleetOptions{sites: slices.Repeat([]string{defaultSite}, siteCount)})
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool { return to.SiteIndex == from.SiteIndex })
	f.Run(settleTimeout)
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		return to.SiteIndex == from.SiteIndex || to.SiteIndex == (from.SiteIndex+1)%siteCount
	})
	f.Run(settleTimeout)
	remote := f.publishMessage(protocol.Publish{Sender: "s02/orders"})
	closure := f.requireConfirmedWithin(500*time.Millisecond, protocol.Publish{Subject: "z00"})
	f.Run(settleTimeout)
	if clearance := f.getClearance(closure); !clearance.Clear {
		t.Errorf("the clearance of a local closure is %+v", clearance)
	}
	var symptom error
	if status := f.getStatus(remote); status.Outcome != protocol.OutcomeComplete {
		f.requirePeerState(remote, robot1, protocol.PeerPending, protocol.ReasonNone)
		symptom = fmt.Errorf("the message from s02 is %v with the targets %+v", status.Outcome, status.Targets)
	}
	f.SetFilter(nil)
	f.waitUntilComplete(settleTimeout, remote)
	f.requireLog(formatIDs(closure, remote), robot1, robot2, robot3)
	return symptom
}

func isAlongRing(from, to *scenario.Node, _ []byte) bool {
	return to.SiteIndex == from.SiteIndex || to.SiteIndex == (from.SiteIndex+1)%3
}

func TestEstablishedLinksSurviveInARingOfOneWayLinks(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite, defaultSite}})
	// An acknowledgement returns through the third site, so each link needs both its ends linked to one gateway there.
	// A call links its gateway to the leader of its site.
	for _, site := range []string{"s00", "s01", "s02"} {
		for _, gateway := range slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s01-gateway"), f.listNodes("s02-gateway")) {
			if f.tryCall(gateway, site, protocol.Request{Operation: &protocol.HealthQuery{}}, settleTimeout) == nil {
				t.Fatalf("%s did not reach site %s", gateway, site)
			}
		}
	}
	f.Run(settleTimeout)
	f.SetFilter(isAlongRing)
	f.Run(settleTimeout)
	remote := f.publishMessage(protocol.Publish{Sender: "s02/orders"})
	closure := f.requireConfirmedWithin(500*time.Millisecond, protocol.Publish{Subject: "z00"})
	f.Run(settleTimeout)
	if clearance := f.getClearance(closure); !clearance.Clear {
		t.Errorf("the clearance of a local closure is %+v", clearance)
	}
	f.waitUntilComplete(settleTimeout, remote)
	f.requireLog(formatIDs(closure, remote), robot1, robot2, robot3)
}

func TestRingOfOneWayLinksCarriesMessagesAfterAnIdleStart(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{0, settleTimeout} {
		t.Run(fmt.Sprint("after a cut of ", outage), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite, defaultSite}})
			f.SetFilter(func(from, to *scenario.Node, _ []byte) bool { return to.SiteIndex == from.SiteIndex })
			f.Run(outage)
			f.SetFilter(isAlongRing)
			f.Run(settleTimeout)
			f.requireConfirmedWithin(500*time.Millisecond, protocol.Publish{Subject: "z00"})
			for _, publish := range []protocol.Publish{{Sender: "s00/orders"}, {Sender: "s01/orders"}, {Sender: "s02/orders"}} {
				publish.To = "class=robot"
				f.requireConfirmedWithin(2*settleTimeout, publish)
			}
		})
	}
}

func TestSiteWithoutWANConfirmsLocalClosures(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
	heal := f.Apply(scenario.Fault{Action: scenario.ActionPartitionSite}, robot1)
	remote := f.publishMessage(protocol.Publish{Sender: "s01/orders"})
	confirmClosure := func(limit time.Duration) message.ID {
		id := f.requireConfirmedWithin(limit, protocol.Publish{Require: "zone=z00", Subject: "z00"})
		if clearance := f.getClearance(id); !clearance.Clear {
			t.Errorf("t=%v: clearance of %s is %+v", f.Now(), id, clearance)
		}
		f.Run(5 * time.Second)
		return id
	}
	ids := []message.ID{confirmClosure(500 * time.Millisecond), confirmClosure(500 * time.Millisecond)}
	f.cutPower(f.listNodes("s00")...)()
	f.waitUntilReady(f.listNodes("s00")...)
	ids = append(ids, confirmClosure(500*time.Millisecond))
	f.injectFault(scenario.ActionKill, f.findLeader("s00"))
	ids = append(ids, confirmClosure(isolationLimit))
	f.requirePeerState(remote, robot1, protocol.PeerPending, protocol.ReasonNone)
	heal()
	f.waitUntilComplete(settleTimeout, remote)
	f.requireLog(formatIDs(append(ids, remote)...), robot1, robot2, robot3)
}

func TestRelayThatReachesNoParentConfirmsThroughANeighbor(t *testing.T) {
	t.Parallel()
	// A relay's parent ranks lower, so the second relay is never the upstream of the first.
	const cutRelay = "s00-relay-0000"
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 2, robot: 3}", "{gateway: 3}"}})
	f.Run(settleTimeout)
	f.cutPaths([]string{cutRelay}, slices.Concat(f.listNodes("s00-gateway"), f.listNodes("s01")))
	f.Run(settleTimeout)
	var ids []message.ID
	for _, template := range []protocol.Publish{{}, {Size: 100_000}, {Sender: "s01/orders"}} {
		template.To = "site=s00"
		ids = append(ids, f.publishMessage(template))
		f.waitUntil(isolationLimit, "the relay has pulled the message", func() bool { return len(f.ListHandoffs(cutRelay)) == len(ids) })
	}
	f.requireLog(formatIDs(ids...), cutRelay)
	f.waitUntilComplete(settleTimeout, ids...)
}

func TestRelayThatResumesAfterThePurgeSpreadsNothing(t *testing.T) {
	t.Parallel()
	// The pause outlasts retention, history, and the longest lifetime of any cached state.
	const pause, window = 11 * time.Minute, 10 * time.Second
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 2, robot: 3}"}, limits: protocol.Limits{History: 5 * time.Second}})
	sumCounters := func() (payloadBytes, sentBytes uint64) {
		for _, name := range f.listNodes("") {
			counters := f.GetCounters(name)
			payloadBytes, sentBytes = payloadBytes+counters.PayloadBytes, sentBytes+counters.Link.SentBytes
		}
		return payloadBytes, sentBytes
	}
	measureSentBytes := func() uint64 {
		f.Run(window)
		_, before := sumCounters()
		f.Run(window)
		_, after := sumCounters()
		return after - before
	}
	first := f.requireConfirmedWithin(time.Second, protocol.Publish{To: "site=s00"})
	idleBytes := measureSentBytes()
	id := f.requireConfirmedWithin(time.Second, protocol.Publish{To: "site=s00", Retention: 5 * time.Second})
	resume := f.injectFault(scenario.ActionPause, "s00-relay-0000", f.findLeader("s00"))
	f.Run(pause)
	payloadBytes, _ := sumCounters()
	resume()
	if sentBytes := measureSentBytes(); sentBytes > idleBytes*5/4 {
		t.Errorf("the fleet sends %d B in %v, and sent %d B when it was idle", sentBytes, window, idleBytes)
	}
	if laterBytes, _ := sumCounters(); laterBytes != payloadBytes {
		t.Errorf("%d payload bytes were received after the relays resumed", laterBytes-payloadBytes)
	}
	next := f.requireConfirmedWithin(time.Second, protocol.Publish{To: "site=s00"})
	f.requireLog(formatIDs(first, id, next), f.listNodes("")...)
}

func TestRestartedRelaysWaitForTheFeedOfASlowSite(t *testing.T) {
	t.Parallel()
	const wanDelay = 3 * time.Second
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 1, robot: 3}", "{gateway: 3}"}, manualApplications: []string{robot1}})
	f.waitUntilComplete(settleTimeout, f.publishMessage(protocol.Publish{Sender: "s01/orders"}))
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	f.injectFault(scenario.ActionWipe, robot1)()
	f.cutPower(f.listNodes("s00")...)()
	startedAt := f.Now()
	f.waitUntil(2*settleTimeout, "the robot is ready", func() bool {
		if f.Now()-startedAt > wanDelay {
			f.SetFilter(nil)
		}
		return f.GetHealth(robot1).Ready
	})
	if count := len(f.listDurableMessages(robot1)); count != 1 {
		t.Errorf("the robot is ready after %v with %d of 1 retained safety messages", f.Now()-startedAt, count)
	}
}

func TestFullSiteRefusesTheBusyOriginOnly(t *testing.T) {
	t.Parallel()
	// Half of the memory holds 100 messages of 190 bytes. The cache keeps them from moving to the disk.
	configure := func(config *engine.Config, _ *fleet.Authority) {
		if config.Credentials.Certificate.Site == "s00" {
			config.Limits.MaxMessageMemoryBytes, config.Limits.MessageCacheBytes = 2*100*190, 16<<20
		}
	}
	f := startFleet(t, fleetOptions{
		sites: []string{defaultSite, "{gateway: 3}", "{gateway: 3}"}, limits: protocol.Limits{History: time.Second}, configure: configure,
	})
	const reportDelay = 1500 * time.Millisecond
	safety := protocol.Publish{Sender: "s01/orders", Retention: 20 * time.Second}
	normal, keyed := safety, safety
	normal.Priority, keyed.IdempotencyKey, keyed.Payload = message.Normal, "key", []byte("close")
	f.publishMessage(keyed)
	f.publishMany(94, normal)
	f.Run(reportDelay)
	f.requirePublishError(normal, protocol.NoCapacity)
	f.publishMany(10, safety)
	f.Run(reportDelay)
	f.requirePublishError(safety, protocol.NoCapacity)
	for _, accepted := range []protocol.Publish{keyed, {Sender: "s01/orders", To: "site=s02"}, {Sender: "s02/orders"}, {}} {
		f.publishMessage(accepted)
	}
	f.Run(30 * time.Second)
	f.requireConfirmedWithin(time.Second, normal)
}

func TestFirstZoneSelectorOfARemoteSiteTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	const site, wanRoundTrip = "{gateway: 5, robot: 1}", 40 * time.Millisecond
	f := startFleet(t, fleetOptions{sites: []string{site, site, site, site}})
	// The first leader has routes to all sites from its start, and its successor does not.
	f.injectFault(scenario.ActionKill, f.findLeader("s00"))
	f.Run(settleTimeout)
	for _, target := range []string{"s01", "s02", "s03"} {
		startedAt := f.Now()
		f.publishMessage(protocol.Publish{To: "site=" + target + ",class=robot,zone=z00"})
		if elapsed := f.Now() - startedAt; elapsed >= 2*wanRoundTrip {
			t.Errorf("the publish to %s was accepted after %v, expected less than %v", target, elapsed, 2*wanRoundTrip)
		}
	}
}
