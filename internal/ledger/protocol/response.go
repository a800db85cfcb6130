package protocol

import (
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// Response answers a Request with Err, or with the field that the request names.
// It may be handed to another goroutine. Its sets, maps and slices are read-only.
// Wall-clock times are for display, and no decision depends on them.
type Response struct {
	Err *Error `cbor:"1,keyasint,omitempty"`
	// IsRecorded means that Err is committed under the request's Nonce, so every copy of the request gets it.
	IsRecorded bool `cbor:"53,keyasint,omitempty"`
	// Ticket is set in the answer to a committed mutation, also a refused one, and in that to a single read of the state.
	Ticket ticket.Ticket `cbor:"46,keyasint,omitzero"`
	// More means that the request is a watch and further responses follow.
	More bool `cbor:"2,keyasint,omitempty"`
	// Elapsed is set in watches of clearances and zones: the time on the leader from the start of the watch to this response, from which ValidFor counts.
	Elapsed time.Duration `cbor:"52,keyasint,omitempty"`

	Status     *Status          `cbor:"3,keyasint,omitempty"`
	Registered *wire.Registered `cbor:"4,keyasint,omitempty"`
	Resolved   *SiteTargets     `cbor:"5,keyasint,omitempty"`
	List       *MessageList     `cbor:"6,keyasint,omitempty"`
	Peers      *PeerList        `cbor:"7,keyasint,omitempty"`
	Events     *Events          `cbor:"8,keyasint,omitempty"`
	Clearance  *Clearance       `cbor:"9,keyasint,omitempty"`
	Member     *Member          `cbor:"10,keyasint,omitempty"`
	Members    *MemberList      `cbor:"11,keyasint,omitempty"`
	Health     *Health          `cbor:"12,keyasint,omitempty"`
	// FormerNames accompanies Events. It has, by site, the targets whose index has another member in the current roster.
	FormerNames map[string]map[memberset.Index]string `cbor:"90,keyasint,omitempty"`
	ClosureID   string                                `cbor:"40,keyasint,omitempty"`
	Zones       *ZoneList                             `cbor:"41,keyasint,omitempty"`
	Audit       *audit.Page                           `cbor:"20,keyasint,omitempty"`
	Time        Time                                  `cbor:"50,keyasint,omitzero"`
	Challenge   *ClockChallenge                       `cbor:"86,keyasint,omitempty"`
	// IncompleteStarts has starts of a StartReport whose capabilities the ledger lacks.
	IncompleteStarts []receipt.Start `cbor:"54,keyasint,omitempty"`
	// Lapsed names the robots of the site whose position must be reported again.
	Lapsed []string `cbor:"51,keyasint,omitempty"`
	// Refusals has the reason for each refused report of a ReportOwnPositions, by its index.
	Refusals map[int]string `cbor:"62,keyasint,omitempty"`
	// Unresolved accompanies Events.
	Unresolved   UnresolvedSites  `cbor:"60,keyasint,omitzero"`
	Sender       *SenderEvents    `cbor:"61,keyasint,omitempty"`
	Transfer     *TransferResult  `cbor:"85,keyasint,omitempty"`
	Certificates *CertificateList `cbor:"150,keyasint,omitempty"`
	// Charter answers a BeginHistory.
	Charter *charter.Charter `cbor:"31,keyasint,omitempty"`

	Artifacts     []ArtifactDescription `cbor:"110,keyasint,omitempty"`
	Installation  *Installation         `cbor:"111,keyasint,omitempty"`
	Plans         []PlanReport          `cbor:"112,keyasint,omitempty"`
	ArtifactPeers *ArtifactPeers        `cbor:"113,keyasint,omitempty"`
	VersionPart   *VersionPart          `cbor:"114,keyasint,omitempty"`

	Pending []PendingMessages `cbor:"160,keyasint,omitempty"`
	Link    *LinkReport       `cbor:"161,keyasint,omitempty"`
}

// UnresolvedSites lists the sites in which the targets of a message are not frozen.
type UnresolvedSites struct {
	// Unverified has the sites whose targets are frozen on gossiped rosters, which may lack a required member.
	Unverified []string `cbor:",omitempty"`
	Names      []string
	// IsOpen is false if Names is empty or can no longer be resolved.
	IsOpen bool
}

// FailureCause says why a message that was accepted with unresolved sites has failed. The values appear in the HTTP API.
type FailureCause string

// The causes of a failure.
const (
	FailureExpiredUnresolved FailureCause = "expired_unresolved"
	FailureHistoryLost       FailureCause = "history_lost"
	FailureRosterOutdated    FailureCause = "roster_outdated"
	FailureNoTargets         FailureCause = "no_targets"
	FailureNoRequiredTargets FailureCause = "no_required_targets"
	FailureThresholdTooHigh  FailureCause = "threshold_too_high"
)

// SiteTargets is the result of the selectors of a publish in one site.
type SiteTargets struct {
	Site              string
	RosterVersion     uint64
	Targets, Required memberset.Set
	// SiteCount is set in the answer to a Resolve: the number of sites that the answering ledger knows.
	SiteCount int `cbor:",omitempty"`
	// RequiredKeySum is set in that answer too, to the result of SumFingerprints for Required.
	RequiredKeySum uint64 `cbor:",omitempty"`
	// NamedMembers is set in that answer too: the members whose names the selectors list, also if they do not match.
	NamedMembers memberset.Set `cbor:",omitempty"`
	// TargetKeySum is the same for Targets, if they differ.
	TargetKeySum uint64 `cbor:",omitempty"`
	// NewFingerprints has those of the members from FirstNewIndex, which is Resolve.KnownMemberCount, through the last target.
	FirstNewIndex   int      `cbor:",omitempty"`
	NewFingerprints []uint32 `cbor:",omitempty"`
	// IsUnresolved means that the sets are still unknown. CanRequire is as in unresolvedSite.
	IsUnresolved, CanRequire bool `cbor:"-"`
	// MayLackTargets means that the sets are from a gossiped roster, and that a further member of the site can match.
	MayLackTargets bool          `cbor:"-"`
	Transfer       TransferCheck `cbor:"-"`
}

// Counts divides a set of targets by state. Applied is a subset of Delivered.
type Counts struct {
	_                                           struct{} `cbor:",toarray"`
	Total, Delivered, Pending, Refused, Applied int
}

// Status describes a message and the progress of its delivery.
type Status struct {
	ID message.ID `cbor:"1,keyasint"`
	// Number is the order of acceptance among all messages of the sender's site.
	Number      uint64              `cbor:"2,keyasint"`
	Priority    message.Priority    `cbor:"3,keyasint"`
	MinFormat   message.Format      `cbor:"4,keyasint"`
	Size        uint32              `cbor:"5,keyasint"`
	Digest      message.Digest      `cbor:"6,keyasint"`
	ContentType string              `cbor:"7,keyasint,omitempty"`
	Subject     string              `cbor:"8,keyasint,omitempty"`
	Attributes  []message.Attribute `cbor:"9,keyasint,omitempty"`

	// Outcome is at LevelDelivered, and AppliedOutcome at LevelApplied.
	Outcome        Outcome      `cbor:"10,keyasint"`
	AppliedOutcome Outcome      `cbor:"11,keyasint"`
	ThresholdCount int          `cbor:"12,keyasint"`
	Targets        Counts       `cbor:"13,keyasint"`
	Required       Counts       `cbor:"14,keyasint"`
	Sites          []SiteStatus `cbor:"15,keyasint"`
	// BlockedBy lists earlier messages of the sender, with a less urgent priority
	// or an unresolved site, for which pending targets wait.
	BlockedBy []message.ID `cbor:"16,keyasint,omitempty"`

	AcceptedAt time.Time `cbor:"17,keyasint"`
	// CompletedAt is zero unless Outcome is Complete.
	CompletedAt time.Time `cbor:"18,keyasint"`
	ExpiresAt   time.Time `cbor:"19,keyasint"`
	// Retention is what the publish asked for, also after an Expire.
	Retention time.Duration `cbor:"25,keyasint,omitempty"`
	Expired   bool          `cbor:"20,keyasint,omitempty"`
	// Superseded means that the sender has a later message on Subject.
	Superseded bool `cbor:"21,keyasint,omitempty"`
	// Replayed is set in the answer to a publish whose idempotency key was known.
	Replayed bool `cbor:"22,keyasint,omitempty"`
	// Unresolved has the sites that ThresholdCount, Targets, Required and Sites omit.
	Unresolved UnresolvedSites `cbor:"23,keyasint,omitzero"`
	// Cause is empty if only refusals have made the message fail.
	Cause FailureCause `cbor:"24,keyasint,omitempty"`
	// ResultCount is the number of targets whose application has reported a failure. The watch of a sender omits it.
	ResultCount int `cbor:"26,keyasint,omitempty"`
	// Peer is, in a MessageList, the state of the target that ListQuery.Peer names.
	Peer *Peer `cbor:"30,keyasint,omitempty"`
}

// GetOutcome returns the outcome at level.
func (s *Status) GetOutcome(level Level) Outcome {
	if level == LevelApplied {
		return s.AppliedOutcome
	}
	return s.Outcome
}

// SiteStatus is the part of a Status for one target site.
type SiteStatus struct {
	_    struct{} `cbor:",toarray"`
	Site string
	// RosterVersion is the version on which the selectors were evaluated.
	RosterVersion     uint64
	Targets, Required Counts
}

// MessageList is one page of messages. Its statuses have no Sites and no BlockedBy.
type MessageList struct {
	Messages []Status
	// Next is ListQuery.Before for the next page, or 0 on the last. The work per
	// page is bounded, so a page before the last may be short or empty.
	Next uint64
}

// SenderEvents is one step of the watch of a sender. Its statuses are like those of a MessageList.
type SenderEvents struct {
	// IsInitial is set in the first response, and again whenever the request was reissued.
	IsInitial bool
	Messages  []Status
	// ResumeSequence is the first sequence whose outcome the watch has not reported.
	ResumeSequence uint64
	// Ticket names the state to which ResumeSequence belongs.
	Ticket ticket.Ticket `cbor:",omitzero"`
	// Purged has the inclusive ranges of sequences that the watch has skipped, because their messages are purged.
	Purged [][2]uint64 `cbor:",omitempty"`
	// IsRewound means that the watch starts below FirstSequence, because the ledger may have used those sequences again.
	IsRewound bool `cbor:",omitempty"`
	// CanPause means that the leader accepts wire.TypePause for this call. One of 0.4.0 would close the link.
	CanPause bool `cbor:",omitempty"`
}

// Peer is the state of one target of a message.
type Peer struct {
	_    struct{} `cbor:",toarray"`
	Site string
	// Name is empty if gossip has not yet brought the roster version that has Index.
	Name     string
	Index    memberset.Index
	State    PeerState
	Required bool
	// Reason and Detail explain Refused.
	Reason Reason
	Detail string
	// BlockedBy is, for Pending, the sender's earliest message that the peer has not resolved, if that is another one.
	BlockedBy   *message.ID
	LateReceipt bool
	Applied     bool
	Result      *PeerResult
}

// PeerList is one page of targets.
type PeerList struct {
	Peers []Peer
	// Next is PeersQuery.After for the next page, or empty on the last.
	Next       string
	Unresolved UnresolvedSites `cbor:",omitzero"`
}

// Events is one step of a peer-event watch.
type Events struct {
	_ struct{} `cbor:",toarray"`
	// IsInitial means that Sites has the whole current state instead of changes.
	// It is set in the first response, and again whenever the request was reissued.
	IsInitial               bool
	Outcome, AppliedOutcome Outcome
	// PendingCount is the number of targets, in all sites, that are still pending.
	PendingCount int
	Sites        []SiteEvents
}

// SiteEvents has the members of one site that entered a state or gained a flag.
type SiteEvents struct {
	_    struct{} `cbor:",toarray"`
	Site string
	// Targets and Required are set if Events.IsInitial, and when an unresolved site is frozen.
	// A target that is in neither Delivered nor Refusals is pending.
	Targets, Required memberset.Set
	Delivered         memberset.Set
	Refusals          []Refusal
	LateReceipt       memberset.Set
	Applied           memberset.Set
}

// Refusal is a set of targets that were refused for the same cause.
type Refusal struct {
	_       struct{} `cbor:",toarray"`
	Reason  Reason
	Detail  string
	Members memberset.Set
}

// Cause says why a zone is not clear. The values appear in the HTTP API.
type Cause string

// Causes that concern the whole clearance.
const (
	CauseSubjectMismatch Cause = "subject_mismatch"
	CauseNotSafety       Cause = "not_safety"
	CauseWrongSite       Cause = "wrong_site"
	CauseUnresolvedSites Cause = "unresolved_sites"
	CauseSuperseded      Cause = "superseded"
	CauseExpired         Cause = "expired"
	CauseHistoryLost     Cause = "history_lost"
	CausePositionsStale  Cause = "positions_stale"
)

// Causes that concern one robot. CausePositionsStale is one too.
const (
	CausePending         Cause = "pending"
	CauseRefused         Cause = "refused"
	CauseRemoved         Cause = "removed"
	CauseDuplicate       Cause = "duplicate"
	CauseNotTargeted     Cause = "not_targeted"
	CauseRestarted       Cause = "restarted"
	CauseNotApplied      Cause = "not_applied"
	CauseUnknownPosition Cause = "unknown_position"
)

// Clearance says whether a zone was clear at one instant between request and response.
type Clearance struct {
	Clear bool
	// Cause is empty if only robots block, or nothing does.
	Cause Cause
	// Total is the number of robots positioned in the zone.
	Total    int
	Blocking []BlockingRobot
	// Overrides lists the robots that would block if they were not immobilized.
	Overrides []Override
	// Parked lists the robots that would block if they were not parked.
	Parked []Parking `cbor:",omitempty"`
	// ValidFor is how long the reader of a watch may rely on this response without another.
	ValidFor time.Duration
	// IsHeartbeat means that nothing has changed since the previous response of the watch.
	IsHeartbeat bool
	// Robots is the set that Total counts.
	Robots memberset.Set
	// IsProvisional means that the zone becomes clear within provisionalTimeout unless the state changes.
	IsProvisional bool `cbor:"-"`

	// The remaining fields are empty in the clearance of a message.
	Zone    string   `cbor:",omitempty"`
	Holders []Holder `cbor:",omitempty"`
	// Stopped lists the robots that count only because they stand still: by their stop guarantee, or as spares.
	Stopped []BlockingRobot `cbor:",omitempty"`
}

// BlockingRobot is a robot that prevents clearance.
type BlockingRobot struct {
	Name  string
	Index memberset.Index
	Cause Cause
}

// Override is a statement that a robot is immobilized.
type Override struct {
	Name, Reason, Caller string
	Until                time.Time
}

// Parking says why a robot is parked. Caller and Since are zero for a spare that waits for its first position.
type Parking struct {
	Name, Reason, Caller string
	Since                time.Time
}

// Member describes a member of the site.
type Member struct {
	Index     memberset.Index    `cbor:"1,keyasint"`
	Site      string             `cbor:"2,keyasint,omitempty"`
	Name      string             `cbor:"3,keyasint,omitempty"`
	Class     string             `cbor:"4,keyasint,omitempty"`
	Role      identity.Role      `cbor:"5,keyasint,omitempty"`
	PublicKey identity.PublicKey `cbor:"6,keyasint,omitzero"`
	Labels    map[string]string  `cbor:"7,keyasint,omitempty"`
	Address   netip.AddrPort     `cbor:"8,keyasint,omitzero"`
	Removed   bool               `cbor:"9,keyasint,omitempty"`
	IsVoter   bool               `cbor:"10,keyasint,omitempty"`
	// Zones is empty if the position is unknown.
	Zones       []string  `cbor:"11,keyasint,omitempty"`
	Immobilized *Override `cbor:"12,keyasint,omitempty"`
	// Incarnation is 0, and Capabilities nil, until the member has registered.
	Incarnation  receipt.Incarnation    `cbor:"13,keyasint,omitempty"`
	Capabilities *identity.Capabilities `cbor:"14,keyasint,omitempty"`

	Connection    Connection  `cbor:"15,keyasint,omitempty"`
	StorageFailed bool        `cbor:"16,keyasint,omitempty"`
	Transferring  bool        `cbor:"17,keyasint,omitempty"`
	Stalls        wire.Stalls `cbor:"60,keyasint,omitempty"`
	// Relay is the relay that last reported the member.
	Relay string `cbor:"18,keyasint,omitempty"`
	// LastSeenAt is zero unless this leader has observed the member ever since.
	LastSeenAt time.Time `cbor:"19,keyasint,omitzero"`

	PositionLapsed bool `cbor:"21,keyasint,omitempty"`
	// Duplicate means that several machines use the member's identity.
	Duplicate bool `cbor:"22,keyasint,omitempty"`
	OffSite   bool `cbor:"23,keyasint,omitempty"`
	// RefusedMachineIDs has the other machines that have asked to register since the member's latest start.
	RefusedMachineIDs []uint64 `cbor:"70,keyasint,omitempty"`
	// MachineID is the bound machine, and ReportedMachineID that of the start that has the key or waits for it. Each may be 0.
	MachineID         uint64 `cbor:"71,keyasint,omitempty"`
	ReportedMachineID uint64 `cbor:"72,keyasint,omitempty"`
	IsUnboundRobot    bool   `cbor:"73,keyasint,omitempty"`
	IsAwaitingKey     bool   `cbor:"74,keyasint,omitempty"`

	Parked *Parking `cbor:"75,keyasint,omitempty"`
	// IsLeaseSuspended means that the robot gets no lease until the ledger hears it again.
	IsLeaseSuspended bool `cbor:"76,keyasint,omitempty"`
	// AwaitsApproval means that the robot has joined with a token, and gets no lease. Parked is nil if a recovery has lost the join.
	AwaitsApproval bool `cbor:"77,keyasint,omitempty"`
}

// MemberList is one page of members.
type MemberList struct {
	RosterVersion uint64
	Members       []Member
	// Next is MembersQuery.Start for the next page, or 0 on the last.
	Next memberset.Index
}

// Health describes a ledger that has a quorum. One that has none does not answer.
type Health struct {
	// ArtifactBytes sums the stored versions. Artifacts has the states of the site's members, if the query has IncludeMessages.
	ArtifactBytes uint64                           `cbor:"110,keyasint,omitempty"`
	Artifacts     map[artifact.Name]ArtifactCounts `cbor:"111,keyasint,omitempty"`
	// Rollouts then has the state of the last rollout of each own artifact.
	Rollouts map[artifact.Name]RolloutState `cbor:"112,keyasint,omitempty"`

	Site    string
	Leader  string
	Term    uint64
	Epoch   message.Epoch
	History history.Identity `cbor:",omitzero"`
	// ConfirmingGateways answers HealthQuery.Withdrawal.
	ConfirmingGateways []string `cbor:",omitempty"`
	// Diagnosis is set only by a survey.
	Diagnosis     charter.Diagnosis `cbor:",omitzero"`
	Voters        []VoterHealth
	RosterVersion uint64
	Zones         []string
	Phase         PhaseStatus
	Settings      roster.Settings

	// BlockedZones has those of ClosedZones that are not clear. The others may lack their audit record, so they are no clearance.
	ClosedZones, BlockedZones []string `cbor:",omitempty"`

	MemberCount, ConnectedCount int
	// UnknownConnectionCount counts the members of which a new or resumed leader has not heard yet.
	UnknownConnectionCount int `cbor:",omitempty"`
	// UnboundRobotCount counts the robots whose key any machine may use.
	UnboundRobotCount int `cbor:",omitempty"`
	// RemovedRobotCount is the number of removed robots that are not declared off site.
	RemovedRobotCount int `cbor:",omitempty"`
	// UnknownPositionCount is the number of robots without a position.
	UnknownPositionCount int
	PositionsStale       bool
	// LapsedPositionCount is the number of robots whose position is past its ttl.
	LapsedPositionCount int
	// ImmobilizedCount is the number of immobilizations in force.
	ImmobilizedCount int
	// ParkedCount is the number of parked robots, which the counts of positions and SuspendedCount omit.
	ParkedCount int
	// SuspendedCount is the number of robots whose lease is suspended.
	SuspendedCount int
	// Duplicates names the members whose identity several machines use.
	Duplicates []string
	// Losses and Replacements are set if the query has IncludeReplacements.
	Losses       []audit.Loss  `cbor:",omitempty"`
	Replacements []Replacement `cbor:",omitempty"`
	// IncompatibleRelays has, by name, the relay protocol version of each member that the leader or the calling gateway has lately refused for it.
	IncompatibleRelays map[string]wire.ProtocolVersion `cbor:",omitempty"`
	// ObservedAddresses has, by name, the source address of each relay or gateway that does not send from its address in the roster.
	ObservedAddresses map[string]netip.AddrPort `cbor:",omitempty"`
	// SoftwareVersions counts the registered members by Capabilities.SoftwareVersion, if the query has IncludeMessages.
	SoftwareVersions map[string]int `cbor:",omitempty"`

	SenderCount int
	// MessageCount includes expired messages that are not yet purged.
	MessageCount, RetainedCount       int
	RetainedBytes, MessageMemoryBytes uint64
	// Messages has one element for each priority, if the query asked for it.
	Messages []MessageStatistics

	// AuditHead is the last committed audit event, and AuditUsage describes the leader's audit files.
	AuditHead  audit.Position
	AuditUsage audit.Usage
	// HasUnfinishedRemoval means that events of a committed removal have yet to follow AuditHead.
	HasUnfinishedRemoval bool `cbor:",omitempty"`
}

// VoterHealth is the leader's view of one voter.
type VoterHealth struct {
	Name      string
	Reachable bool
	// Recovering means that the voter is copying log entries, payloads or audit events, and is no redundancy yet.
	Recovering    bool
	StorageFailed bool
	// Lag is the number of committed log entries that the voter has not acknowledged.
	Lag uint64
	// MissingBytes is the size of the retained payloads that the voter lacks, for the entries that it has.
	MissingBytes uint64 `cbor:",omitempty"`
	// Leaving means that the voter stays only until its replacements have caught up.
	Leaving bool `cbor:",omitempty"`
	// Report is set only by a survey.
	Report charter.Report `cbor:",omitzero"`
}

// MessageStatistics describes the messages of one priority from the site's senders. Its durations come from wall clocks.
type MessageStatistics struct {
	Priority         message.Priority
	PendingCount     int
	OldestPendingAge time.Duration
	// CompletedCount is the number of messages that completed in the last minute. The latencies are theirs, from acceptance.
	CompletedCount            int
	MedianLatency, P99Latency time.Duration
	// LastFailedAt is in Unix seconds, or 0 if no message has failed.
	LastFailedAt int64
}

// AddCounts adds other, or with sign -1 subtracts it.
func (c *Counts) AddCounts(other Counts, sign int) {
	c.Total += sign * other.Total
	c.Delivered += sign * other.Delivered
	c.Pending += sign * other.Pending
	c.Refused += sign * other.Refused
	c.Applied += sign * other.Applied
}
