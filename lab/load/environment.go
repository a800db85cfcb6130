// Package load applies a scenario's traffic and faults to a fleet, and records
// what its clients send and see. It is single-threaded and performs no I/O, so
// that the same logic drives real processes and the simulator.
package load

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Clock measures time from the start of the publish phase.
type Clock interface {
	Now() time.Duration
	// Schedule calls run at the given time, or as soon as possible if that has passed.
	Schedule(at time.Duration, run func())
}

// Route is the gateways of one client, as node indexes in order of preference.
type Route []int

// Rejection is a definite refusal of a request. After any other error, the outcome is unknown.
type Rejection struct {
	// IsMissing means that the message or the member is not known.
	IsMissing bool
	// IsTicketRefused means that the call needs a new ticket.
	IsTicketRefused bool
	Detail          string
}

func (r *Rejection) Error() string { return r.Detail }

// Publication is the parameters of one publish request.
type Publication struct {
	*scenario.Publish
	Traffic     *scenario.Traffic
	Sender      scenario.Sender
	To, Require string
	Subject     string
	// IdempotencyKey is the same for each attempt.
	IdempotencyKey string
}

// Publisher publishes the messages of one sender in order, without waiting for each answer. No message is accepted after one that is not.
type Publisher interface {
	Submit(publication *Publication, done func(checker.Observation, error))
}

// PositionBatch is the parameters of one request that sets positions.
type PositionBatch struct {
	Positions map[string][]string
	// Ticket is from GetTicket. CallNumber is equal in the repetitions of one call, which the simulator deduplicates.
	Ticket     string
	CallNumber uint64
	// TTL and Lookahead are those of the plan's position feed.
	TTL, Lookahead time.Duration

	hasEveryRobot bool
}

// Step is one batch of a message's event stream.
type Step struct {
	checker.Observation
	// IsLast means that no target is pending.
	IsLast bool
}

// API is the fleet's public interface. Each request fails over along its route.
// The driver fills in the times, the request number and the gateway of an observation.
type API interface {
	ZoneAPI
	ArtifactAPI
	OpenPublisher(route Route, sender scenario.Sender) Publisher
	GetStatus(route Route, id string, done func(checker.Observation, error))
	ListPeers(route Route, id string, done func(checker.Observation, error))
	// Watch calls handle for each step, until the last one or an error.
	Watch(route Route, id string, handle func(Step, error))
	GetClearance(route Route, id, zone string, done func(isClear bool, err error))
	GetTicket(route Route, site int, done func(ticket string, err error))
	SetPositions(route Route, site int, batch PositionBatch, done func(error))
	RemoveMember(route Route, node int, done func(error))
	SetParked(route Route, node int, isParked bool, done func(error))
	// FindLeader returns the node that leads the ledger of site.
	FindLeader(route Route, site int, done func(node int, err error))
}

// Holding names one holder of one zone.
type Holding struct {
	Site, Zone, Holder string
}

// ClosureRequest is the parameters of one request that closes a zone.
type ClosureRequest struct {
	Holding
	// Reason differs between any two closures of a run.
	Reason      string
	ContentType string
	Payload     []byte
}

// ZoneAPI is the part of API that is about zones.
type ZoneAPI interface {
	CloseZone(route Route, closure *ClosureRequest, done func(closureID string, err error))
	ReleaseZone(route Route, holding Holding, closureID string, done func(error))
	// GetZoneClearance waits for up to wait until the zone is clear.
	GetZoneClearance(route Route, site, zone string, wait time.Duration, done func(isClear bool, err error))
}

// VoterAPI changes the voters of a ledger.
type VoterAPI interface {
	SetVoters(route Route, site int, voters []int, done func(error))
	// ListVoters returns whether each present voter has caught up.
	ListVoters(route Route, site int, done func(hasCaughtUp map[int]bool, err error))
}

// Fleet injects faults. Overlapping faults on one node end when the last one is undone.
type Fleet interface {
	// Apply starts any fault but move and remove. A partition applies to the sites of nodes.
	Apply(fault *scenario.Fault, nodes []int, done func(error))
	Undo(fault *scenario.Fault, nodes []int, done func(error))
	// SaveDisk takes the copy that a later rollback restores.
	SaveDisk(node int, done func(error))
	// AuditDisk fills in Committed and Readable.
	AuditDisk(node int, done func(checker.Audit, error))
}

// Environment is where a run takes place. It never runs two callbacks at once,
// and never runs one before the call that received it has returned.
type Environment struct {
	Clock Clock
	API   API
	// VoterAPI may be nil if the plan has no voter change.
	VoterAPI VoterAPI
	Fleet    Fleet
	// Controllers may be nil. Robots then drive all the time, which the ledger must tolerate as well.
	Controllers Controllers
	Share
	// Voters has, for each site, the nodes that vote in its ledger.
	Voters [][]int
	// CanAuditRunningNode means that Fleet.AuditDisk also works on a node that is not dead.
	CanAuditRunningNode bool
}

// foreignGatewayCount is how many gateways of other sites end each route.
const foreignGatewayCount = 2

// listRoutes returns, for each site, one route per gateway of the site: all of
// them starting with that one, and then a few gateways of the following sites.
func listRoutes(s *scenario.Scenario) [][]Route {
	gateways := make([]Route, len(s.Sites))
	for index := range s.Nodes {
		if node := &s.Nodes[index]; node.IsGateway() {
			gateways[node.SiteIndex] = append(gateways[node.SiteIndex], index)
		}
	}
	routes := make([][]Route, len(s.Sites))
	for site, local := range gateways {
		for first := range local {
			route := slices.Concat(local[first:], local[:first])
			for distance := 1; distance <= min(foreignGatewayCount, len(s.Sites)-1); distance++ {
				foreign := gateways[(site+distance)%len(s.Sites)]
				route = append(route, foreign[first%len(foreign)])
			}
			routes[site] = append(routes[site], route)
		}
	}
	return routes
}
