package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/kernwick/kernwick/internal/model/message"
)

// AnyZone is the Destination.Zone of a message that names no zone.
const AnyZone = -1

// Plan is everything that a run will do. It is a pure function of the
// scenario, so every machine of a run computes the same one.
type Plan struct {
	Senders []Sender
	// Publishes, Closures and Faults are ordered by time.
	Publishes []Publish
	// Closures has the operations of the entries that close zones. One of Size 0 has no payload.
	Closures []Publish
	Faults   []FaultEvent
	// VoterChanges has at most one entry per site. Only random runs have any.
	VoterChanges []VoterChange
	PositionFeed PositionFeed
	// MaxCallDelay, unless zero, bounds the delay of the copies of changes that a simulation delivers after their answer.
	// A position feed then also has outdated reports that arrive after later ones.
	MaxCallDelay time.Duration
	// NodeMachines has the machine of each node in a run on several machines. If it is nil, each node counts as a machine.
	NodeMachines []int
}

// VoterChange replaces the voters of a site.
type VoterChange struct {
	At   time.Duration
	Site int
	// Voters indexes Scenario.Nodes.
	Voters []int
	// NextFault, if not nil, starts as soon as the ledger reports that the new voters have caught up.
	NextFault *FaultEvent
}

// Sender is one ordered stream.
type Sender struct {
	Name message.Sender
	Site int
}

// Destination is the site and zone that a message is about. Site is AnySite for the whole fleet.
type Destination struct {
	Site int
	Zone int
}

// Publish is one scheduled message.
type Publish struct {
	// Index is the position in Plan.Publishes or Plan.Closures.
	Index int
	At    time.Duration
	// Traffic indexes Scenario.Traffic, and Sender indexes Plan.Senders.
	Traffic int
	Sender  int
	Destination
	Size uint32
}

// Streams of the seeded generator. Each entry has its own, so that editing one does not change the others.
const (
	trafficStream = iota << 32
	faultStream
	payloadStream
)

// BuildPlan draws the publishes and faults of a run from s.Seed.
func (s *Scenario) BuildPlan() *Plan {
	plan := &Plan{Faults: s.planFaults(), PositionFeed: s.PositionFeed}
	senderIndexes := map[message.Sender]int{}
	for trafficIndex := range s.Traffic {
		var senders []int
		for _, sender := range s.listSenders(trafficIndex) {
			if _, isKnown := senderIndexes[sender.Name]; !isKnown {
				senderIndexes[sender.Name] = len(plan.Senders)
				plan.Senders = append(plan.Senders, sender)
			}
			senders = append(senders, senderIndexes[sender.Name])
		}
		s.planTraffic(plan, trafficIndex, senders)
	}
	for _, operations := range [][]Publish{plan.Publishes, plan.Closures} {
		slices.SortStableFunc(operations, func(a, b Publish) int { return cmp.Compare(a.At, b.At) })
		for index := range operations {
			operations[index].Index = index
		}
	}
	return plan
}

// findSenderOwner returns the index of the traffic entry whose senders the given entry uses.
func (s *Scenario) findSenderOwner(trafficIndex int) int {
	if name := s.Traffic[trafficIndex].ShareSendersWith; name != "" {
		return s.FindTraffic(name)
	}
	return trafficIndex
}

// listSenders deals an entry's senders to the sites in turn. Local senders
// start at the first site. Remote ones start at a site that depends on the entry.
func (s *Scenario) listSenders(trafficIndex int) []Sender {
	ownerIndex := s.findSenderOwner(trafficIndex)
	owner := &s.Traffic[ownerIndex]
	senders := make([]Sender, owner.SenderCount)
	for number := range senders {
		site := number % len(s.Sites)
		if owner.Origin == OriginRemote {
			stride := max(1, len(s.Sites)/owner.SenderCount)
			site = (ownerIndex + number*stride) % len(s.Sites)
		}
		senders[number] = Sender{Name: message.Sender(fmt.Sprintf("%s/%s-%d", s.Sites[site].Name, owner.Name, number)), Site: site}
	}
	return senders
}

// listDestinations returns, in name order, the zones or sites at which an
// entry's messages can reach their threshold when the run starts.
func (s *Scenario) listDestinations(traffic *Traffic) []Destination {
	nodeCounts := map[Destination]int{}
	var destinations []Destination
	for index := range s.Nodes {
		node := &s.Nodes[index]
		if !slices.Contains(traffic.Classes, node.Class.Name) {
			continue
		}
		destination := Destination{Site: node.SiteIndex, Zone: AnyZone}
		if traffic.Scope == ScopeFleet {
			destination.Site = AnySite
		} else if traffic.Scope == ScopeZone || traffic.RequiresZone {
			destination.Zone = node.ZoneIndex
		}
		nodeCounts[destination]++
		if nodeCounts[destination] == max(1, traffic.Threshold.Count) {
			destinations = append(destinations, destination)
		}
	}
	slices.SortFunc(destinations, func(a, b Destination) int { return cmp.Or(a.Site-b.Site, a.Zone-b.Zone) })
	return destinations
}

func (s *Scenario) planTraffic(plan *Plan, trafficIndex int, senders []int) {
	traffic := &s.Traffic[trafficIndex]
	random := rand.New(rand.NewPCG(s.Seed, trafficStream+uint64(trafficIndex)))
	localSenders := map[int][]int{}
	if traffic.Origin == OriginLocal {
		for _, sender := range senders {
			site := plan.Senders[sender].Site
			localSenders[site] = append(localSenders[site], sender)
		}
	}
	operations := &plan.Publishes
	if traffic.Operation == OperationCloseZone {
		operations = &plan.Closures
	}
	destinations := s.listDestinations(traffic)
	drawRank := newZipfSampler(len(destinations), traffic.Skew)
	for _, at := range drawArrivals(traffic, random) {
		destination := destinations[drawRank(random)]
		candidates := localSenders[destination.Site]
		if len(candidates) == 0 {
			candidates = senders
		}
		size := float64(traffic.MinSize) * math.Pow(float64(traffic.MaxSize)/float64(max(traffic.MinSize, 1)), random.Float64())
		*operations = append(*operations, Publish{
			At: at, Traffic: trafficIndex, Sender: candidates[random.IntN(len(candidates))],
			Destination: destination, Size: uint32(math.Round(size)),
		})
	}
}

// newZipfSampler returns a function that draws a rank below count with weight 1/(rank+1)^exponent.
func newZipfSampler(count int, exponent float64) func(*rand.Rand) int {
	cumulative := make([]float64, count)
	total := 0.0
	for rank := range cumulative {
		total += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = total
	}
	return func(random *rand.Rand) int { return sort.SearchFloat64s(cumulative, random.Float64()*total) }
}

// drawArrivals returns an entry's publish times. Bursts are evenly spaced, the first at Start.
func drawArrivals(traffic *Traffic, random *rand.Rand) []time.Duration {
	var arrivals []time.Duration
	burstSize := max(1, traffic.BurstSize)
	seconds := 0.0
	for count := 0; ; count++ {
		if traffic.Arrival == ArrivalPoisson {
			seconds += random.ExpFloat64() / traffic.Rate
		} else {
			seconds = float64(count-count%burstSize) / traffic.Rate
		}
		if seconds >= (traffic.Stop - traffic.Start).Seconds() {
			return arrivals
		}
		arrivals = append(arrivals, traffic.Start+time.Duration(math.Round(seconds*float64(time.Second))))
	}
}
