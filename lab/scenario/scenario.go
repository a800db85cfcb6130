// Package scenario parses the lab's scenario files, and expands one into its
// nodes and its seeded plan of publishes and faults.
package scenario

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The classes that have a meaning of their own. A scenario may define others.
const (
	// GatewayClass nodes serve the API and hold the ledgers.
	GatewayClass = "gateway"
	// RobotClass nodes share their site's radio, and clearance is about them.
	RobotClass = "robot"
)

// Scenario is a parsed and validated scenario file.
type Scenario struct {
	// Source is the text that Load read.
	Source []byte
	Seed   uint64
	// Duration is the length of the publish phase.
	Duration time.Duration
	// Drain is the longest wait afterwards for states to settle.
	Drain time.Duration
	// History and AuditRetention are the ledgers' limits of those names. Zero selects the default.
	History, AuditRetention time.Duration
	// MessageCacheBytes is the limit message_cache. Zero selects the default.
	MessageCacheBytes uint64
	Trend             Trend
	WAN               WAN
	PositionFeed      PositionFeed
	// NoiseLatency and NoiseSyncTime are what the noise of a random run adds to a hop and to a sync. Only the checker reads them.
	NoiseLatency, NoiseSyncTime time.Duration
	// NoiseOutageTime is the mean time for which the bursts of loss of a random run close a link, per datagram that it delivers.
	NoiseOutageTime time.Duration
	// Classes is in file order.
	Classes []*Class
	// Sites has one entry per site, with each `count` expanded.
	Sites []Site
	// Nodes is ordered by site, then by class, then by number.
	Nodes    []Node
	Traffic  []Traffic
	Artifact ArtifactTraffic
	Faults   []Fault
	Expect   Expect
}

// Trend selects the two windows whose memory, disk use and latency are compared: one begins
// at Start, and the other ends with the publish phase. A zero Window disables the comparison.
type Trend struct {
	Start, Window time.Duration
}

// GetSampleInterval returns the time between two measurements of memory and disk use.
func (t Trend) GetSampleInterval() time.Duration {
	const samplesPerWindow = 200 // With 30, the soak sampled in phase with its patches and faults.
	return max(time.Second, (t.Window / samplesPerWindow).Truncate(time.Second))
}

// WAN describes the network between sites.
type WAN struct {
	// Latency is the one-way delay between two sites.
	Latency time.Duration
	// BytesPerSecond caps each site's uplink, in each direction. Zero means no cap.
	BytesPerSecond uint64
	// Loss is the probability that a datagram between two sites is dropped.
	Loss float64
}

// Class describes a kind of node and its link.
type Class struct {
	Name      string
	MaxFormat message.Format
	// BytesPerSecond and BufferBytes are both advertised and enforced.
	BytesPerSecond uint64
	BufferBytes    uint64
	// Latency, a uniform extra of up to Jitter, and Loss apply in each direction on the node's link.
	Latency time.Duration
	Jitter  time.Duration
	Loss    float64
	// Fsync is the least time for one sync.
	Fsync   time.Duration
	IsRelay bool
	// MTU is the largest IP packet that the node's link carries.
	MTU int
	// ClassSettings is zero except for RobotClass.
	roster.ClassSettings
}

// Site is one warehouse.
type Site struct {
	// Name is s00, s01, ...
	Name string
	// Zones is z00, z01, ...
	Zones []string
	// RadioBytesPerSecond caps the sum over the site's robots. Zero means no cap.
	RadioBytesPerSecond uint64
	// The site's nodes are Scenario.Nodes[FirstNode : FirstNode+NodeCount].
	FirstNode int
	NodeCount int
}

// Node is one member of the fleet.
type Node struct {
	// Index is the position in Scenario.Nodes.
	Index int
	// Name is SITE-CLASS-NUMBER, such as s00-robot-0003.
	Name      string
	Site      string
	SiteIndex int
	Class     *Class
	// Zone is the node's position at the start.
	Zone      string
	ZoneIndex int
}

// IsGateway reports whether the node serves the API.
func (n *Node) IsGateway() bool { return n.Class.Name == GatewayClass }

// IsRobot reports whether the node is a robot.
func (n *Node) IsRobot() bool { return n.Class.Name == RobotClass }

// Origin says where the senders of a traffic entry are.
type Origin string

// The origins.
const (
	// OriginLocal publishes each message through a sender of the target's site.
	OriginLocal Origin = "local"
	// OriginRemote places senders anywhere.
	OriginRemote Origin = "remote"
)

// Arrival is the distribution of publish times.
type Arrival string

// The arrival processes.
const (
	ArrivalPoisson Arrival = "poisson"
	ArrivalUniform Arrival = "uniform"
	ArrivalBurst   Arrival = "burst"
)

// PayloadKind says how payload bytes are generated.
type PayloadKind string

// The payload kinds.
const (
	PayloadJSON   PayloadKind = "json"
	PayloadRandom PayloadKind = "random"
	// PayloadVersions are random, but any two of one sender differ in about 2% of their bytes. Their subject makes them a series for deltas.
	PayloadVersions PayloadKind = "versions"
)

// Scope is the extent of a message's target set.
type Scope string

// The scopes.
const (
	ScopeZone  Scope = "zone"
	ScopeSite  Scope = "site"
	ScopeFleet Scope = "fleet"
)

// Operation is the request that a traffic entry repeats.
type Operation string

// The operations. The zero value also publishes.
const (
	OperationPublish Operation = "publish"
	// OperationCloseZone closes a zone, with the sender's name as the holder, waits until it is clear, and releases it.
	OperationCloseZone Operation = "close_zone"
)

// Traffic is one stream of publishes or of closures.
type Traffic struct {
	Name      string
	Operation Operation
	// Hold is the least time for which a closure stands. It stands until its zone is clear, but does not wait longer than Retention for that.
	Hold time.Duration
	// SenderCount is 0 if ShareSendersWith names another entry.
	SenderCount      int
	ShareSendersWith string
	Origin           Origin
	// Rate is in messages per second, over all senders.
	Rate      float64
	Arrival   Arrival
	BurstSize int
	// Sizes are log-uniform between MinSize and MaxSize bytes.
	MinSize  uint64
	MaxSize  uint64
	Payload  PayloadKind
	Priority message.Priority
	Scope    Scope
	// RequiresZone limits the required set of a site-wide message to one zone.
	RequiresZone bool
	Classes      []string
	// Skew is the Zipf exponent over all zones, or sites, in name order.
	Skew      float64
	Threshold Threshold
	Retention time.Duration
	MinFormat message.Format
	// Publishes are scheduled in [Start, Stop).
	Start time.Duration
	Stop  time.Duration
}

// Action is a kind of fault.
type Action string

// The fault actions.
const (
	ActionPause         Action = "pause"
	ActionThrottle      Action = "throttle"
	ActionIsolate       Action = "isolate"
	ActionPartitionSite Action = "partition_site"
	ActionCutGateways   Action = "cut_gateways"
	ActionKill          Action = "kill"
	ActionPowerLoss     Action = "power_loss"
	ActionWipe          Action = "wipe"
	ActionRollback      Action = "rollback"
	ActionDiskFull      Action = "disk_full"
	ActionClockSkew     Action = "clock_skew"
	ActionRemove        Action = "remove"
	ActionMove          Action = "move"
	// ActionPark parks a robot through the API, and ActionLosePosition makes the position feed omit it.
	ActionPark         Action = "park"
	ActionLosePosition Action = "lose_position"
)

// The actions that only the simulator has. A scenario file can name only ActionClone and ActionStartLate.
const (
	// ActionStopClock is a pause during which the node's clocks do not advance, as in a paused virtual machine.
	ActionStopClock Action = "stop_clock"
	// ActionForeignDisk restarts the node on a copy of another node's disk and, if it refuses that, on an empty one.
	ActionForeignDisk Action = "foreign_disk"
	// ActionClone runs a second machine with the node's identity and a copy of its disk.
	ActionClone Action = "clone"
	// ActionStartLate keeps a node off from the boot of the fleet on, so that it has never registered.
	ActionStartLate Action = "start_late"
)

// Actions lists the actions of a scenario file.
var Actions = []Action{
	ActionPause, ActionThrottle, ActionIsolate, ActionPartitionSite, ActionCutGateways, ActionKill, ActionPowerLoss,
	ActionWipe, ActionRollback, ActionDiskFull, ActionClockSkew, ActionRemove, ActionMove, ActionClone,
	ActionPark, ActionLosePosition, ActionStartLate,
}

// PausesNode reports whether the action suspends the node's process.
func (a Action) PausesNode() bool { return a == ActionPause || a == ActionStopClock }

// LeavesNodeHealthy reports whether promise P5 still applies to the node.
func (a Action) LeavesNodeHealthy() bool {
	return a == ActionMove || a == ActionClockSkew || a == ActionCutGateways || a.IsStatement()
}

// IsStatement reports whether the action changes only what an operator or the position feed says about a robot.
func (a Action) IsStatement() bool { return a == ActionPark || a == ActionLosePosition }

// NeedsSimulator reports whether real processes lack an action that a scenario file can name.
func (a Action) NeedsSimulator() bool { return a == ActionClone || a == ActionStartLate }

// KillsNode reports whether the action ends the node's process.
func (a Action) KillsNode() bool {
	return a == ActionKill || a == ActionPowerLoss || a == ActionStartLate || a.ReplacesDisk()
}

// ReplacesDisk reports whether the action discards synced data.
func (a Action) ReplacesDisk() bool {
	return a == ActionWipe || a == ActionRollback || a == ActionForeignDisk
}

// Fault is one entry of the fault schedule.
type Fault struct {
	At time.Duration
	// For is how long the fault lasts. Zero means that it is never undone.
	For time.Duration
	// Every repeats the fault, with a new selection, until the publish phase ends. Zero means once.
	Every  time.Duration
	Action Action
	// BytesPerSecond is the rate of ActionThrottle.
	BytesPerSecond uint64
	// Offset is the wall clock offset of ActionClockSkew.
	Offset time.Duration
	Select Selection
}

// AnySite is the Selection.Site that matches every site.
const AnySite = -1

// Selection chooses the nodes of a fault. With neither Fraction nor Count, it takes every match.
type Selection struct {
	// Class is empty to match every class.
	Class    string
	Site     int
	Fraction float64
	Count    int
	// SkippedCount omits that many of the first nodes that match Class and Site, such as a site's dedicated voters.
	SkippedCount int
	// HostsSender names a traffic entry, and selects the ledger leader of one of its senders.
	HostsSender string
	// IsWholeMachine extends the selection to every node on the machine of a selected one.
	IsWholeMachine bool
}

// Expect holds the limits that decide a run. A nil limit is not checked.
type Expect struct {
	ClosureP50            *time.Duration
	ClosureP99            *time.Duration
	ClearanceP50          *time.Duration
	ClearanceP99          *time.Duration
	MaxHealthyDelay       *time.Duration
	MaxBulkDelay          *time.Duration
	MaxRecoveryDelay      *time.Duration
	MaxRobotAmplification *float64
	MaxGrowth             *float64
	PendingAfterDrain     *int
	MinClosureSamples     int
	RequiredRefusals      []string
	// MaxCatchUpTime is how long a device without faults may take to confirm its backlog. Random runs set it below the checker's default.
	MaxCatchUpTime *time.Duration
}

// ListSiteNodes returns the nodes of the site with the given index.
func (s *Scenario) ListSiteNodes(siteIndex int) []Node {
	site := &s.Sites[siteIndex]
	return s.Nodes[site.FirstNode : site.FirstNode+site.NodeCount]
}

// GetMinLifetime returns the least time from a publish of traffic until the ledger may purge its status.
func (s *Scenario) GetMinLifetime(traffic *Traffic) time.Duration {
	return traffic.Retention + protocol.Limits{History: s.History}.WithDefaults().History
}

// ClosesZones reports whether any traffic entry closes zones.
func (s *Scenario) ClosesZones() bool {
	return slices.ContainsFunc(s.Traffic, func(traffic Traffic) bool { return traffic.Operation == OperationCloseZone })
}

// FindClass returns the class with the given name, or nil.
func (s *Scenario) FindClass(name string) *Class {
	if index := slices.IndexFunc(s.Classes, func(class *Class) bool { return class.Name == name }); index >= 0 {
		return s.Classes[index]
	}
	return nil
}

// FindTraffic returns the index of the traffic entry with the given name, or -1.
func (s *Scenario) FindTraffic(name string) int {
	return slices.IndexFunc(s.Traffic, func(traffic Traffic) bool { return traffic.Name == name })
}

// IndexNodesByName maps each node's name to its index.
func (s *Scenario) IndexNodesByName() map[string]int {
	indexes := make(map[string]int, len(s.Nodes))
	for index := range s.Nodes {
		indexes[s.Nodes[index].Name] = index
	}
	return indexes
}

// IndexSitesByName maps each site's name to its index.
func (s *Scenario) IndexSitesByName() map[string]int {
	indexes := make(map[string]int, len(s.Sites))
	for index := range s.Sites {
		indexes[s.Sites[index].Name] = index
	}
	return indexes
}
