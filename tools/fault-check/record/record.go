// Package record defines the fleets of fault-check, the events that a run records, and the rules that they must satisfy.
// It performs no I/O beyond printing its report, and uses the Go client only for its types.
package record

import (
	"time"

	"github.com/kernwick/kernwick/client"
)

// Timestamp is the wall-clock time since the Unix epoch.
type Timestamp = time.Duration

// MaxTimestamp is later than every event.
const MaxTimestamp Timestamp = 1 << 62

// GetTime returns the present time, in whole microseconds.
func GetTime() Timestamp { return Timestamp(time.Now().UnixNano()).Truncate(time.Microsecond) }

// Interval spans a call, from before its request until after its response.
type Interval struct{ Start, End Timestamp }

// EndInterval returns the interval from start until now.
func EndInterval(start Timestamp) Interval { return Interval{start, GetTime()} }

func (i Interval) overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

func (i Interval) contains(other Interval) bool { return i.Start <= other.Start && other.End <= i.End }

func (i Interval) addMargin(margin time.Duration) Interval {
	return Interval{i.Start - margin, i.End + margin}
}

// Event is one line of the record. Exactly one field is set.
type Event struct {
	Publish     *Publish     `json:",omitempty"`
	Replay      *Replay      `json:",omitempty"`
	Expiry      *Expiry      `json:",omitempty"`
	Observation *Observation `json:",omitempty"`
	Transfer    *Transfer    `json:",omitempty"`
	NewSender   *NewSender   `json:",omitempty"`
	Comparison  *Comparison  `json:",omitempty"`

	Handoff      *Handoff      `json:",omitempty"`
	Subscription *Subscription `json:",omitempty"`
	DiskProbe    *DiskProbe    `json:",omitempty"`
	Health       *Health       `json:",omitempty"`
	Incarnation  *Incarnation  `json:",omitempty"`
	GatedRead    *GatedRead    `json:",omitempty"`
	SocketQueue  *SocketQueue  `json:",omitempty"`

	Closure        *Closure        `json:",omitempty"`
	Clearance      *Clearance      `json:",omitempty"`
	ZoneAnswer     *ZoneAnswer     `json:",omitempty"`
	Positions      *Positions      `json:",omitempty"`
	Immobilization *Immobilization `json:",omitempty"`
	Report         *Report         `json:",omitempty"`
	ListedPosition *ListedPosition `json:",omitempty"`
	Motion         *Motion         `json:",omitempty"`
	Location       *Location       `json:",omitempty"`
	SiteAnswer     *SiteAnswer     `json:",omitempty"`

	Measurement    *Measurement    `json:",omitempty"`
	Parking        *Parking        `json:",omitempty"`
	Offer          *Offer          `json:",omitempty"`
	ArtifactStatus *ArtifactStatus `json:",omitempty"`
	StreamEvent    *StreamEvent    `json:",omitempty"`

	Fault  *Fault  `json:",omitempty"`
	Period *Period `json:",omitempty"`
}

// Comparison is an answer whose correct values the client knows, such as a status code.
type Comparison struct {
	Rule     Rule
	Name     string
	Actual   string
	Expected []string
}

// Publish is a message and the result of publishing it. With neither ID nor RejectionCode, the result is unknown.
type Publish struct {
	Interval
	Sender, Key, Priority string
	Size                  int
	Checksum              uint32
	Digest                string
	Retention             time.Duration
	// IssueIndex counts from 1 in a sender whose calls are ordered.
	IssueIndex int `json:",omitempty"`
	// The targets are Targets, or the robots of all sites in Zone, or those that refused the message ResendOf.
	Targets        []string `json:",omitempty"`
	Zone, ResendOf string   `json:",omitempty"`
	// SelectorPrefix narrows the selector without changing the targets.
	SelectorPrefix string `json:",omitempty"`
	// Subject is a zone whose robots alone are required.
	Subject, IfLatest string `json:",omitempty"`
	// IdempotencyKey is Key unless it is set.
	IdempotencyKey   string `json:",omitempty"`
	HasScopedToken   bool   `json:",omitempty"`
	IsCompressible   bool   `json:",omitempty"`
	ThresholdPercent int
	MinFormat        int    `json:",omitempty"`
	ID               string `json:",omitempty"`
	Sequence         uint64 `json:",omitempty"`
	RejectionCode    int    `json:",omitempty"`
	// IsExpiredEarly marks a message whose retention the client ends by a request.
	IsExpiredEarly bool `json:",omitempty"`
	// IsFinal marks a publish after the end of all load and faults.
	IsFinal bool `json:",omitempty"`
	// MayStayPending spares the final reads the wait for a message that a recovery may have lost.
	MayStayPending bool `json:"-"`
}

// Replay repeats the key of an accepted message.
type Replay struct {
	Interval
	Key, ID         string
	HasOtherContent bool
	IsReplayed      bool
	RejectionCode   int
}

// Expiry is a successful request to end the retention of a message.
type Expiry struct {
	Interval
	ID string
}

// NewSender is the first publish of a sender in a site that is being filled.
type NewSender struct {
	Interval
	Priority   string
	StatusCode int
}

// Observation is an answer about one message: a status, the states of some or all peers, or a definite error.
type Observation struct {
	Interval
	ID              string
	Status          *StatusCounts               `json:",omitempty"`
	Peers           map[string]client.PeerState `json:",omitempty"`
	HasAllPeers     bool                        `json:",omitempty"`
	UnverifiedSites []string                    `json:",omitempty"`
	UnresolvedSites []string                    `json:",omitempty"`
	ErrorCode       int                         `json:",omitempty"`
	IsFinal         bool                        `json:",omitempty"`
}

// StatusCounts describes the required targets.
type StatusCounts struct {
	client.Counts
	Outcome        client.Outcome
	ThresholdCount int
	Digest         string
	Level          client.Level `json:",omitempty"`
	// WaitCode is the status code of a request with the parameter wait.
	WaitCode int `json:",omitempty"`
}

// Transfer has the sites in which an imported and then transferred member is active at the end of the run.
type Transfer struct {
	Name, Destination string
	ActiveSites       []string
}

// Period is a time throughout which something held.
type Period struct {
	Interval
	Kind PeriodKind
	Node string `json:",omitempty"`
}

// PeriodKind says what held in a Period.
type PeriodKind string

const (
	// PeriodUnreachable means that Node could receive nothing.
	PeriodUnreachable PeriodKind = "unreachable"
	// PeriodLateReport means that a copy of a failed report could widen the positions of the site Node.
	PeriodLateReport PeriodKind = "late_report"
	// PeriodNoGateway means that no gateway of FailingSite ran.
	PeriodNoGateway PeriodKind = "no_gateway"
	// PeriodLoss spans the entries that a recovery may have lost. It ends when the gateways that had them are dead.
	PeriodLoss PeriodKind = "loss"
	// PeriodRecovery spans the attempts of `sites recover`.
	PeriodRecovery PeriodKind = "recovery"
	// PeriodResume spans the attempts of `sites resume`.
	PeriodResume PeriodKind = "resume"
	// PeriodColdStart lasts from the return of all nodes until a zone is clear.
	PeriodColdStart PeriodKind = "cold_start"
	// PeriodClone lasts from when Node and its copy are both connected until `members confirm`.
	PeriodClone PeriodKind = "clone"
)

// Fault affects Node or, if that is empty, all nodes of Machines.
type Fault struct {
	Interval
	Action   FaultAction
	Node     string `json:",omitempty"`
	Machines []int  `json:",omitempty"`
}

// FaultAction names a fault.
type FaultAction string

// The actions that a rule or several profiles refer to.
const (
	ActionKill    FaultAction = "kill"
	ActionPause   FaultAction = "pause"
	ActionWipe    FaultAction = "wipe"
	ActionRestore FaultAction = "restore"
	// ActionReset is a wipe in which the application loses its cursor too.
	ActionReset       FaultAction = "reset"
	ActionForeignDisk FaultAction = "foreign_disk"
	ActionSetVoters   FaultAction = "set_voters"
	actionPowerLoss   FaultAction = "power"
	// ActionRollBackVolumes is outside the failure model.
	ActionRollBackVolumes FaultAction = "roll_back_volumes"
	// ActionExit records a node that ended without a signal from this tool.
	ActionExit FaultAction = "exit"
)

// LosesDisk reports whether the node continues without its latest data.
func (a FaultAction) LosesDisk() bool {
	return a == ActionWipe || a == ActionRestore || a == ActionReset || a == ActionForeignDisk
}

// HasPendingPeer reports whether any listed peer is pending.
func (o *Observation) HasPendingPeer() bool {
	for _, peer := range o.Peers {
		if peer.State == client.StatePending {
			return true
		}
	}
	return false
}

// mustBeApplied reports whether device commits every entry, and can still fetch p after the loss of its disk.
func (p *Publish) mustBeApplied(device string) bool {
	class := FindMember(device).Class
	return class == ClassMonitor || class == ClassScanner && p.Retention >= LongRetention && !p.IsExpiredEarly
}

// ListUnappliedPeers returns the devices that have p and must apply it, but are not reported to have committed it.
func (o *Observation) ListUnappliedPeers(p *Publish) (names []string) {
	for name, peer := range o.Peers {
		if peer.State == client.StateDelivered && !peer.Applied && p.mustBeApplied(name) {
			names = append(names, name)
		}
	}
	return names
}
