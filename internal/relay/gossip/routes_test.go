package gossip

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// stepDuration is the latency of every link.
const stepDuration = 10 * time.Millisecond

type testLink struct {
	peer     *identity.Certificate
	isCut    bool
	messages [][]byte
}

func (l *testLink) Peer() *identity.Certificate { return l.peer }
func (l *testLink) IsResponsive() bool          { return !l.isCut }
func (l *testLink) Send(_ link.Class, parts ...[]byte) {
	l.messages = append(l.messages, slices.Concat(parts...))
}

type testRelay struct {
	*Routes[*testLink]
	// links is indexed by the peer, and has nil where there is no link.
	links          []*testLink
	parent, detour *testLink
	ownQuality     wire.RouteQuality
}

// testSite is a set of relays. The first is a gateway that leads the ledger.
type testSite struct {
	t            *testing.T
	now          monotonic.Time
	relays       []*testRelay
	messageCount int
}

// newTestSite returns a converged tree in which relay i+1 has the parent parents[i].
func newTestSite(t *testing.T, seed uint64, parents ...int) *testSite {
	s := &testSite{t: t, now: 1}
	for index := range len(parents) + 1 {
		self := &identity.Certificate{Site: "s00", Index: memberset.Index(index), Role: identity.Relay}
		routes := NewRoutes[*testLink](self, rand.New(rand.NewPCG(seed, uint64(index))))
		s.relays = append(s.relays, &testRelay{Routes: routes, links: make([]*testLink, len(parents)+1)})
	}
	s.relays[0].self.Role, s.relays[0].ownQuality = identity.Gateway, wire.RouteToLeader
	for index, parent := range parents {
		s.addLink(index+1, parent)
		s.relays[index+1].parent = s.relays[index+1].links[parent]
	}
	s.runFor(time.Second)
	return s
}

func (s *testSite) addLink(first, second int) {
	for _, pair := range [][2]int{{first, second}, {second, first}} {
		if from := s.relays[pair[0]]; first != second && from.links[pair[1]] == nil {
			from.links[pair[1]] = &testLink{peer: s.relays[pair[1]].self}
			from.AddNeighbor(from.links[pair[1]])
		}
	}
}

func (s *testSite) setCut(first, second int, isCut bool) {
	s.relays[first].links[second].isCut, s.relays[second].links[first].isCut = isCut, isCut
}

func (s *testSite) runFor(duration time.Duration) {
	for range duration / stepDuration {
		s.now = s.now.Add(stepDuration)
		for _, relay := range s.relays {
			relay.detour = relay.Update(s.now, relay.parent, relay.ownQuality)
		}
		for from, relay := range s.relays {
			for to, path := range relay.links {
				if path != nil && !s.relays[to].links[from].isCut {
					s.deliverMessages(path, s.relays[to], s.relays[to].links[from])
				}
			}
		}
	}
}

func (s *testSite) deliverMessages(path *testLink, receiver *testRelay, from *testLink) {
	for _, data := range path.messages {
		s.messageCount++
		if err := wire.Handle(data, wire.ReadRoute, func(route wire.Route) error { receiver.HandleRoute(from, route); return nil }); err != nil {
			s.t.Fatal(err)
		}
	}
	path.messages = nil
}

// listHops follows the next hops from a relay, and stops after a cycle.
func (s *testSite) listHops(index int) (hops []int) {
	for hop := s.relays[index].nextHop; hop != nil && len(hops) <= len(s.relays); hop = s.relays[hop.link.peer.Index].nextHop {
		hops = append(hops, int(hop.link.peer.Index))
	}
	return hops
}

func (s *testSite) requireRoute(index int, quality wire.RouteQuality, hops ...int) {
	s.t.Helper()
	if actual := s.relays[index].Quality(); actual != quality || !slices.Equal(s.listHops(index), hops) {
		s.t.Fatalf("relay %d has quality %d and hops %v, expected %d and %v", index, actual, s.listHops(index), quality, hops)
	}
}

func TestWorkingTreeSendsNothingAndKeepsItsParentsThroughAnElection(t *testing.T) {
	s := newTestSite(t, 1, 0, 1, 2)
	s.addLink(3, 0)
	for _, quality := range []wire.RouteQuality{wire.RouteToLeader, wire.RouteToGateways, wire.RouteToLeader} {
		s.relays[0].ownQuality = quality
		for range 100 {
			s.runFor(stepDuration)
			if s.relays[3].detour != nil {
				t.Fatalf("relay 3 took a detour when the gateway's quality became %d", quality)
			}
		}
		s.requireRoute(3, quality, 2, 1, 0)
	}
	s.messageCount = 0
	s.runFor(time.Minute)
	if s.messageCount != 0 {
		t.Errorf("%d messages without a change, expected none", s.messageCount)
	}
}

func TestChainReversesAfterOneDelayAndReturnsToTheTree(t *testing.T) {
	s := newTestSite(t, 1, 0, 1, 2, 3)
	s.addLink(4, 0)
	s.runFor(time.Second)
	s.setCut(1, 0, true)
	s.runFor(detourDelay + 8*stepDuration)
	s.requireRoute(1, wire.RouteToLeader, 2, 3, 4, 0)
	s.setCut(1, 0, false)
	s.runFor(time.Second)
	s.requireRoute(4, wire.RouteToLeader, 3, 2, 1, 0)
}

func TestParentThatDoesNotHearItsChildWithdrawsTheRoute(t *testing.T) {
	s := newTestSite(t, 1, 0, 0)
	s.addLink(1, 2)
	s.relays[0].links[1].isCut = true
	s.runFor(time.Second)
	s.requireRoute(1, wire.RouteToLeader, 2, 0)
}

func TestRelayKeepsItsNextHopWhenTheNewParentRoutesThroughIt(t *testing.T) {
	s := newTestSite(t, 1, 0, 0)
	s.addLink(1, 2)
	s.setCut(1, 0, true)
	s.runFor(time.Second)
	s.relays[2].parent = s.relays[2].links[1]
	s.runFor(stepDuration)
	s.requireRoute(1, wire.RouteToLeader, 2, 0)
}

func TestDetourOfAGatewayHasALowerQuality(t *testing.T) {
	s := newTestSite(t, 1, 0, 1, 2)
	s.relays[2].self.Role, s.relays[2].parent = identity.Gateway, nil
	s.runFor(time.Second)
	s.requireRoute(3, wire.RouteThroughGateway, 2, 1, 0)
	s.addLink(3, 1)
	s.runFor(time.Second)
	s.requireRoute(3, wire.RouteToLeader, 1, 0)
}

func TestReplaceDetourAcceptsALongerPath(t *testing.T) {
	s := newTestSite(t, 1, 0, 0, 2)
	s.addLink(1, 2)
	s.addLink(1, 3)
	s.setCut(1, 0, true)
	s.runFor(time.Second)
	s.requireRoute(1, wire.RouteToLeader, 2, 0)
	s.relays[1].ReplaceDetour()
	s.runFor(time.Second)
	s.requireRoute(1, wire.RouteToLeader, 3, 2, 0)
}

func TestGatewayOfAnotherSiteGetsNoRouteAndIsOnlyAParent(t *testing.T) {
	routes := NewRoutes[*testLink](&identity.Certificate{Site: "s00", Index: 1, Role: identity.Relay}, rand.New(rand.NewPCG(1, 1)))
	peer := &testLink{peer: &identity.Certificate{Site: "s01", Role: identity.Gateway}}
	routes.AddNeighbor(peer)
	routes.AssumeRoute(peer, wire.RouteToLeader)
	now := monotonic.Time(1)
	routes.Update(now, nil, wire.RouteNone)
	now = now.Add(time.Second)
	if routes.Update(now, nil, wire.RouteNone) != nil {
		t.Error("a neighbor whose path is unknown became the detour")
	}
	routes.Update(now, peer, wire.RouteNone)
	if routes.Quality() != wire.RouteToLeader || len(peer.messages) != 0 {
		t.Errorf("quality %d and messages %x, expected the assumed quality and no message", routes.Quality(), peer.messages)
	}
}

func TestExactlyTheConnectedRelaysHaveAnAcyclicRoute(t *testing.T) {
	const relayCount = 24
	for seed := range uint64(100) {
		random, parents := rand.New(rand.NewPCG(seed, 0)), make([]int, relayCount-1)
		var edges [][2]int
		for index := range parents {
			parents[index] = random.IntN(index + 1)
			edges = append(edges, [2]int{index + 1, parents[index]}, [2]int{index + 1, random.IntN(index + 1)})
		}
		s := newTestSite(t, seed, parents...)
		// The changes overlap with the reactions to earlier ones.
		for range 100 {
			edge := edges[random.IntN(len(edges))]
			s.addLink(edge[0], edge[1])
			s.setCut(edge[0], edge[1], random.IntN(5) < 2)
			s.runFor(stepDuration * time.Duration(random.IntN(5)))
		}
		s.runFor(time.Second)
		connected := []int{0}
		for position := 0; position < len(connected); position++ {
			for index, path := range s.relays[connected[position]].links {
				if path != nil && !path.isCut && !slices.Contains(connected, index) {
					connected = append(connected, index)
				}
			}
		}
		for index, relay := range s.relays {
			if hops := s.listHops(index); len(hops) >= relayCount || (relay.Quality() == wire.RouteToLeader) != slices.Contains(connected, index) {
				t.Fatalf("seed %d: relay %d has quality %d and hops %v; the connected relays are %v", seed, index, relay.Quality(), hops, connected)
			}
		}
	}
}

func TestRelayLeavesItsFormerParentForAGatewayOfAnotherSite(t *testing.T) {
	s := newTestSite(t, 1, 0)
	relay := s.relays[1]
	relay.parent = &testLink{peer: &identity.Certificate{Site: "s01", Role: identity.Gateway}}
	relay.AddNeighbor(relay.parent)
	relay.AssumeRoute(relay.parent, wire.RouteToGateways)
	s.runFor(detourDelay / 2)
	if relay.detour != nil {
		t.Error("relay 1 took a detour before it had subscribed at its new parent")
	}
	s.runFor(detourDelay)
	if relay.detour != relay.links[0] {
		t.Error("relay 1 took no detour, although its new parent has no route to the leader")
	}
}
