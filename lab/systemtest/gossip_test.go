package systemtest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

var topologyCount = flag.Uint64("fleet.topologies", 12, "number of random topologies of each kind")

// topology has the directions in which datagrams pass. Every path that touches none of nodes works too.
type topology struct {
	nodes []string
	edges map[[2]string]bool
}

func (g *topology) addEdge(first, second string) {
	g.edges[[2]string{first, second}], g.edges[[2]string{second, first}] = true, true
}

func (g *topology) allowsDatagram(from, to *scenario.Node, _ []byte) bool {
	return g.edges[[2]string{from.Name, to.Name}] || !slices.Contains(g.nodes, from.Name) && !slices.Contains(g.nodes, to.Name)
}

// drawTopology returns a random spanning tree of root and nodes, with up to two further edges.
func drawTopology(random *rand.Rand, root string, nodes []string) *topology {
	graph, connected := &topology{nodes: slices.Clone(nodes), edges: map[[2]string]bool{}}, []string{root}
	for _, index := range random.Perm(len(nodes)) {
		graph.addEdge(nodes[index], connected[random.IntN(len(connected))])
		connected = append(connected, nodes[index])
	}
	for range random.IntN(3) {
		graph.addEdge(nodes[random.IntN(len(nodes))], nodes[random.IntN(len(nodes))])
	}
	return graph
}

// addRobots gives each robot a path to its primary and to relays.
func (f *testFleet) addRobots(graph *topology, relays ...string) {
	for _, robot := range f.listNodes("s00-robot") {
		graph.nodes = append(graph.nodes, robot)
		graph.addEdge(robot, f.GetHealth(robot).Primary)
		for _, relay := range relays {
			graph.addEdge(robot, relay)
		}
	}
}

// requireReceipts publishes to all of s00 from each sender, and requires the receipts of targets within isolationLimit.
func (f *testFleet) requireReceipts(senders []message.Sender, size int, targets []string) {
	f.t.Helper()
	startedAt := f.Now()
	var ids []message.ID
	for _, sender := range senders {
		ids = append(ids, f.publishMessage(protocol.Publish{Sender: sender, To: "site=s00", Size: uint32(size)}))
	}
	for _, id := range ids {
		f.waitUntilDelivered(startedAt+isolationLimit-f.Now(), id, targets...)
	}
	f.t.Logf("receipts of %d B after %v", size, f.Now()-startedAt)
}

func TestAnyConnectedPathOfRelaysCarriesMessagesAndReceipts(t *testing.T) {
	t.Parallel()
	kinds := map[string]struct{ cutsGateway, cutsOneWay, lacksQuorum bool }{
		"relays": {}, "gateway behind relays": {cutsGateway: true}, "one-way cuts": {cutsOneWay: true}, "no local quorum": {lacksQuorum: true},
	}
	for name, kind := range kinds {
		for seed := range *topologyCount {
			t.Run(fmt.Sprintf("%s %d", name, seed), func(t *testing.T) {
				t.Parallel()
				f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 14, robot: 6}", "{gateway: 3}"}})
				random := rand.New(rand.NewPCG(*fleetSeed, seed))
				leader, nodes, targets := f.findLeader("s00"), f.listNodes("s00-relay"), f.listNodes("s00")
				followers, senders := excludeNames(f.listNodes("s00-gateway"), leader), []message.Sender{"s01/orders", defaultSender}
				if kind.cutsGateway {
					nodes = append(nodes, followers[1])
				}
				if kind.lacksQuorum {
					f.injectFault(scenario.ActionKill, followers...)
					targets, senders = excludeNames(targets, followers...), senders[:1]
				}
				f.Run(2*time.Second + time.Duration(random.Int64N(int64(3*time.Second))))
				graph := drawTopology(random, leader, nodes)
				for index, node := range nodes {
					for _, other := range slices.Concat(nodes[:index], followers, []string{leader}) {
						if kind.cutsOneWay {
							graph.edges[[][2]string{{node, other}, {other, node}}[random.IntN(2)]] = true
						}
					}
				}
				if kind.lacksQuorum {
					f.addRobots(graph, targets...) // Without a fresh relay, a robot keeps changing its primary.
				} else {
					f.addRobots(graph)
				}
				f.SetFilter(graph.allowsDatagram)
				f.requireReceipts(senders, 100, targets)
				f.Run(3 * time.Second)
				f.requireReceipts(senders, 20_000, targets)
			})
		}
	}
}

// startReversedChain returns a fleet in which robot1 reaches the leader only through all relays, against the order of the tree.
func startReversedChain(t *testing.T) (f *testFleet, chain []string) {
	f = startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 3, robot: 1}"}})
	chain = slices.Concat([]string{robot1}, f.listNodes("s00-relay"), []string{f.findLeader("s00")})
	f.restrictToChain(chain)
	return f, chain
}

func TestRobotRegistersAndIsClearedThroughADetour(t *testing.T) {
	t.Parallel()
	f, chain := startReversedChain(t)
	id := f.requireConfirmedWithin(500*time.Millisecond, protocol.Publish{Require: "zone=z00", Subject: "z00"})
	f.injectFault(scenario.ActionWipe, chain[:2]...)()
	f.waitUntilReady(robot1)
	f.waitUntil(isolationLimit, "the closure is clear", func() bool { return f.getClearance(id).Clear })
}

func TestDetourNeverLowersStaleness(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, 1200 * time.Millisecond, time.Minute} {
		f, chain := startReversedChain(t)
		isolated := chain[:len(chain)-1]
		resume, pausedAt := f.injectFault(scenario.ActionStopClock, isolated[1:]...), f.Now()
		f.Run(pause)
		// The relays now all reach each other, with routes from before the pause.
		f.cutPaths(isolated, f.listNodes("s00-gateway"))
		resume()
		for deadline := f.Now() + settleTimeout; f.Now() < deadline; f.Run(pollInterval) {
			if staleness := f.GetHealth(robot1).Staleness; staleness < f.Now()-pausedAt {
				t.Fatalf("after a pause of %v, staleness is %v, expected at least %v", pause, staleness, f.Now()-pausedAt)
			}
		}
	}
}

func TestGatewayPullsFromAVoterOfASiteWithoutALeader(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}})
	f.cutPaths(f.listNodes("s00"), f.listNodes("s01"))
	id, leader := f.publishMessage(protocol.Publish{Sender: "s01/orders"}), f.findLeader("s01")
	f.Run(time.Second)
	restart := f.injectFault(scenario.ActionKill, leader, excludeNames(f.listNodes("s01"), leader)[0])
	f.SetFilter(nil)
	f.waitUntil(isolationLimit, "the robot has the message", func() bool { return len(f.ListHandoffs(robot1)) == 1 })
	restart()
	f.waitUntilComplete(settleTimeout, id)
}
