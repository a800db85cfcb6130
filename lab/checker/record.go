// Package checker compares what the lab's clients sent and saw with what
// applications were handed and what disks held, and finds breaches of the
// promises. It is pure, and trusts no counter of the protocol.
//
// Times are measured from the start of the publish phase. A node is an index
// into Scenario.Nodes. A set holds the nodes of one site, each as its index
// minus the site's FirstNode.
package checker

import (
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// Never is the time of something that did not happen, and the latency of a miss.
const Never time.Duration = math.MaxInt64

// Records is everything that a client recorded in one run. Clients on several
// machines each record the messages of their own senders.
type Records struct {
	Timeline
	Messages []*Message
	Zones    ZoneLog
}

// Timeline is what happened to the fleet. Every message is checked against it.
type Timeline struct {
	// Voters has, for each site, the nodes that vote in its ledger at the start.
	Voters [][]int
	// VoterChanges has at most one entry per site.
	VoterChanges []VoterChange
	Faults       []Fault
	Recoveries   []Recovery `json:",omitempty"`
	// Moves is ordered by Start.
	Moves []Move
	// Waypoints has those of each robot in order, if robots drive.
	Waypoints []Waypoint `json:",omitempty"`
	// PositionReports is ordered by Start.
	PositionReports []PositionReport
	// OutdatedReports repeat an earlier one of PositionReports, with its ticket, as a new call.
	OutdatedReports []PositionReport `json:",omitempty"`
	Audits          []Audit
	// ReplacedDisks has the last content of each disk that a fault replaced at Start. Only the simulator records them.
	ReplacedDisks []Audit
	Artifact      ArtifactLog `json:",omitzero"`
	// End is when the clients stopped.
	End time.Duration
}

// Interval is a span of time that includes both ends. End may be Never.
type Interval struct {
	Start, End time.Duration
}

// Overlaps reports whether the intervals share an instant.
func (i Interval) Overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

// Fault is a fault as it was applied. Its interval contains the whole time in which it had an effect.
type Fault struct {
	Interval
	Action scenario.Action
	Nodes  []int
	// Sites is set for a partition, and Nodes is then empty.
	Sites []int
	// BytesPerSecond is the rate of a throttle.
	BytesPerSecond uint64
	// Planned is the interval that the plan gave it.
	Planned Interval
	// The fault was certainly in effect from AppliedAt until UndoneAt. Both may be Never.
	AppliedAt, UndoneAt time.Duration
}

// VoterChange runs from the first request until the ledger reported that the new voters had caught up.
type VoterChange struct {
	Interval
	Site   int
	Voters []int
}

// Move is a change of position, from the first request until it was acknowledged.
type Move struct {
	Interval
	Node, Zone int
	// HasLostCall means that one of its calls has ended without an answer, and may take effect at any later time.
	HasLostCall bool `json:",omitempty"`
	// FurtherZoneCount is the number of zones after Zone, around the site's ring, that the position also lists.
	FurtherZoneCount int `json:",omitempty"`
}

// NoZone is the Move.Zone of an unknown position.
const NoZone = -1

func (m *Move) listsZone(zone, zoneCount int) bool {
	return m.Zone != NoZone && (zone-m.Zone+zoneCount)%zoneCount <= m.FurtherZoneCount
}

// PositionReport is a report of all robots of a site by Plan.PositionFeed, from the first request until it was acknowledged.
type PositionReport struct {
	Interval
	Site int
	// TicketAt, unless zero, is when the feed had the ticket from which the ttl counts.
	TicketAt time.Duration `json:",omitempty"`
}

// Audit lists what a node's disk would hold after a power loss.
type Audit struct {
	Node int
	// The disk was read at Start, and the node could not issue a receipt from then until End.
	Interval
	// Committed has, for each sender, the sequence through which the application had committed.
	Committed map[message.Sender]uint64
	// Readable has the digest of each further message that the application could read, by ID.
	Readable map[string]string
}

// Message is the record of one scheduled publish.
type Message struct {
	// Publish indexes Plan.Publishes.
	Publish int
	// SentAt is the start of the first attempt, and AnsweredAt the first definite answer. Both may be Never.
	SentAt, AnsweredAt time.Duration
	// ID is empty unless the message was accepted.
	ID       string
	Sequence uint64
	// Rejection is the API's error, if the message was definitely not accepted.
	Rejection string
	// Observations is ordered by End.
	Observations []Observation
	Clearances   []Clearance
}

// State is the state of one target, with the reason of a refusal.
type State uint8

// The states. StateUnknown stands for a state or a reason that the promises do not allow.
const (
	StatePending State = iota
	StateDelivered
	StateVersion
	StateExpired
	StateRemoved
	StateUnknown
)

var stateNames = [...]string{"pending", "delivered", "version", "expired", "removed", "unknown"}

func (s State) String() string { return stateNames[s] }

// ParseState converts the API's state and reason.
func ParseState(state, reason string) State {
	switch {
	case state == "pending":
		return StatePending
	case state == "delivered":
		return StateDelivered
	case state == "refused" && reason == "version":
		return StateVersion
	case state == "refused" && reason == "expired":
		return StateExpired
	case state == "refused" && reason == "removed":
		return StateRemoved
	}
	return StateUnknown
}

// Outcome is the API's outcome of a message.
type Outcome string

// The outcomes.
const (
	OutcomePending  Outcome = "pending"
	OutcomeComplete Outcome = "complete"
	OutcomeFailed   Outcome = "failed"
)

// Observation is one answer of the API about a message, or one step of its event stream.
type Observation struct {
	// Interval runs from the start of the request until this answer.
	Interval
	// Request is the same for the steps of one stream, and differs between requests. It is positive.
	Request int
	// Gateway is the node that the client tried first.
	Gateway int
	// IsMissing means that the API did not know the message.
	IsMissing bool
	// IsSnapshot means that Groups lists every target outside UnresolvedSites.
	IsSnapshot bool
	Groups     []Group
	// Required lists the required targets if HasRequired is set. Its groups have no state.
	HasRequired bool
	Required    []Group
	// UnresolvedSites lists the sites whose targets are not frozen. The step of a stream that drops one has its whole sets.
	UnresolvedSites []int
	// Outcome is empty, and Status nil, if the answer did not include it.
	Outcome Outcome
	Status  *Status
	// LastNode, if positive, is one more than the only node of Groups that is known to have settled as late as End.
	LastNode int
}

// Group is the targets of one site that have the same state.
type Group struct {
	Site    int
	State   State
	Members memberset.Set
}

// Counts divides a set of targets by state.
type Counts struct {
	Total, Delivered, Pending, Refused int
}

// Status is the part of the API's status that the promises cover.
type Status struct {
	ID                string
	Sequence          uint64
	Size              uint32
	SHA256            string
	ThresholdCount    int
	Targets, Required Counts
	IsExpired         bool
	// HasUnverifiedSite means that another site has not confirmed the targets.
	HasUnverifiedSite bool
	// UnverifiedDeliveredCount is the part of Required.Delivered in such sites.
	UnverifiedDeliveredCount int
	// HasLostHistory means that the cause of the failure is history_lost.
	HasLostHistory bool `json:",omitempty"`
}

// Clearance is one answer to a clearance request about a zone of the sender's site.
type Clearance struct {
	Interval
	Gateway int
	Zone    int
	IsClear bool
}

// Handoff is one line of an application's log: a message or a gap notice.
type Handoff struct {
	Sender message.Sender
	// FirstSequence equals LastSequence for a message.
	FirstSequence, LastSequence uint64
	IsGap                       bool
	// Reason is set for a gap notice, and the other fields for a message.
	Reason string
	ID     string
	Size   uint64
	SHA256 string
}

// AddGroup appends group, and merges it into the last one if that has the same
// site and state. It takes ownership of group.Members.
func (o *Observation) AddGroup(group Group, isRequired bool) {
	if isRequired && o.HasRequired {
		o.Required = appendGroup(o.Required, Group{Site: group.Site, Members: group.Members.Clone()})
	}
	o.Groups = appendGroup(o.Groups, group)
}

func appendGroup(groups []Group, group Group) []Group {
	if last := len(groups) - 1; last >= 0 && groups[last].Site == group.Site && groups[last].State == group.State {
		groups[last].Members.AddAll(group.Members)
		return groups
	}
	return append(groups, group)
}
