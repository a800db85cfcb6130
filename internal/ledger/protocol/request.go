package protocol

import (
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ticket"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Request is one operation on the ledger of one site.
// Every request may be issued again with the same Nonce. A request about
// a message goes to the site of its sender, and one about a member to the member's site.
type Request struct {
	// Nonce deduplicates a mutation that is issued again. Zero disables that.
	Nonce uint64 `cbor:"1,keyasint,omitempty"`
	// Caller names the API token, for the audit log.
	Caller string `cbor:"2,keyasint,omitempty"`
	// Ticket, unless zero, is one that this ledger issued before the caller decided or measured.
	Ticket ticket.Ticket `cbor:"46,keyasint,omitzero"`
	// StatementAge is how long before Ticket a person has checked what an Immobilize or a SetPositions states.
	StatementAge time.Duration `cbor:"146,keyasint,omitempty"`
	// TokenID, if set, is that of the API token. The ledger refuses the request if it knows of a revocation. No log stores it.
	TokenID string `cbor:"91,keyasint,omitempty"`
	// IsCallerBacklogged, if set, reports whether earlier responses still wait for transmission. The watch of a sender then pauses.
	IsCallerBacklogged func() bool `cbor:"-"`
	// Operation is encoded under its key in the table operations.
	Operation Operation `cbor:"-"`
}

// IfLatestNone is the Publish.IfLatest that requires a subject without a message.
const IfLatestNone = "none"

// Publish orders one message and freezes its targets.
// It is answered with Status.
type Publish struct {
	Sender message.Sender `cbor:"1,keyasint"`
	// To selects the targets. Require selects among them; empty means all.
	To                string    `cbor:"2,keyasint"`
	Require           string    `cbor:"3,keyasint,omitempty"`
	AllowEmptyRequire bool      `cbor:"4,keyasint,omitempty"`
	Threshold         Threshold `cbor:"5,keyasint"`
	// Priority has no default here: its zero value is message.Safety.
	Priority message.Priority `cbor:"6,keyasint"`
	// Retention is DefaultRetention if zero.
	Retention time.Duration `cbor:"7,keyasint,omitempty"`
	// MinFormat is raised to v1, and to v2 if there are Attributes.
	MinFormat   message.Format      `cbor:"8,keyasint,omitempty"`
	ContentType string              `cbor:"9,keyasint,omitempty"`
	Attributes  []message.Attribute `cbor:"10,keyasint,omitempty"`
	Subject     string              `cbor:"11,keyasint,omitempty"`
	// IfLatest is empty, IfLatestNone, or the ID of the latest message on Subject.
	IfLatest string `cbor:"12,keyasint,omitempty"`
	// After, if set, is the IdempotencyKey of a message of Sender that must be accepted first.
	After string `cbor:"19,keyasint,omitempty"`
	// PublisherID, if set, is equal in the publishes of one ordered run. After then requires a predecessor that was accepted or replayed in that run.
	PublisherID uint64 `cbor:"31,keyasint,omitempty"`
	// ResendOf, if set, is the ID of an earlier message. Resolved then has the members that missed it, among which To selects.
	ResendOf string `cbor:"30,keyasint,omitempty"`
	// IdempotencyKey is scoped to Sender. Without one, Request.Nonce deduplicates.
	IdempotencyKey string         `cbor:"13,keyasint,omitempty"`
	Size           uint32         `cbor:"14,keyasint"`
	Digest         message.Digest `cbor:"15,keyasint"`
	// Payload is the whole payload. If Size exceeds MaxInlinePayload, the engine
	// stores it on a majority of voters and clears the field.
	Payload []byte `cbor:"16,keyasint,omitempty"`

	// Resolved has the answers of the sites in Replica.ListSitesToResolve. A site without one stays unresolved.
	Resolved []SiteTargets `cbor:"17,keyasint,omitempty"`
	// ResendAnswers has those answers instead if ResendOf is set.
	ResendAnswers []SiteTargets `cbor:"32,keyasint,omitempty"`
	// Resend accompanies ResendOf.
	Resend ResendTerms `cbor:"33,keyasint,omitzero"`
}

// Resolve evaluates the selectors of a publish on this site's current positions.
// It is answered with Resolved.
type Resolve struct {
	To, Require string
	// KnownMemberCount is the length of the caller's roster of the site, or 0 if it needs no SiteTargets.NewFingerprints.
	KnownMemberCount int `cbor:",omitempty"`
}

// Expire ends the retention of a message now.
// It is answered with Status.
type Expire struct {
	ID message.ID
}

// Register starts a new incarnation of a member if Expected is its current one.
// It is answered with Registered.
type Register struct {
	Member       memberset.Index
	Nonce        uint64
	Expected     receipt.Incarnation
	Capabilities identity.Capabilities
	// Resolved has the member's last message from each sender of the site, which can reveal a lost history.
	Resolved []message.ID `cbor:",omitempty"`
	// LacksZoneState is set by the leader if Resolved has no zone state.
	LacksZoneState bool `cbor:",omitempty"`
}

// FeedWitness states that a relay had the ledger's feed for Site through Head, in an epoch that may be lost.
// It is answered with an empty Response.
type FeedWitness struct {
	Site  string
	Epoch message.Epoch
	Head  feed.Position
}

// SetPositions reports the zones of the named members, all or none. It is answered with Lapsed.
// Without Positions it is only a read, and needs no ticket.
type SetPositions struct {
	// Positions maps a name to its zones. No zones means an unknown position.
	Positions map[string][]string
	// TTL is how long after the ticket the positions stay valid. Zero means DefaultPositionTTL, or no limit if the
	// site has PositionsNeverLapse. Any other value ends that setting.
	TTL time.Duration `cbor:"TTL,omitempty"`
	// Source labels the report in the audit log.
	Source string `cbor:",omitempty"`
	// Lookahead, unless 0, states that each list has every zone that the member can reach until that long after the
	// positions' deadline. It is at most MaxLookahead, and like a TTL it makes the positions lapse.
	Lookahead time.Duration `cbor:",omitempty"`
}

// RequiresLapsing reports whether the feed relies on the lapse of its positions, whatever the site's settings say.
func (p *SetPositions) RequiresLapsing() bool { return p.TTL != 0 || p.Lookahead != 0 }

// Park states that a robot stands still until an Unpark, and ends its leases. It is answered with Member.
type Park struct{ Name, Reason string }

// Unpark ends a Park. It is answered with Member.
type Unpark struct {
	Name string
	// IsApproval approves a robot that has joined with a token. It ends only the parking of that join, which nothing else ends.
	IsApproval bool `cbor:",omitempty"`
}

// Immobilize states that a robot cannot move, so that it does not block clearance.
// It is answered with Member.
type Immobilize struct {
	Name   string
	Reason string
	// Duration is at most MaxImmobilization. Zero withdraws the statement.
	Duration time.Duration
}

// SetLabels merges user labels.
// It is answered with Member.
type SetLabels struct {
	Name   string
	Set    map[string]string
	Delete []string
}

// Enroll adds a member. Repeating it with the same name and key returns the same member.
// It is answered with Member.
type Enroll struct {
	Name      string
	Class     string
	Role      identity.Role
	PublicKey identity.PublicKey
	Labels    map[string]string
	Zones     []string
	// Address and BytesPerSecond are for relays and gateways.
	Address        netip.AddrPort
	BytesPerSecond uint64
	// MachineID binds the key, unless it is 0.
	MachineID uint64 `cbor:",omitempty"`
	// AwaitsApproval is that of roster.Member. A transfer keeps it.
	AwaitsApproval bool `cbor:"AwaitsApproval,omitempty"`
}

// Remove removes a member for good and refuses its pending messages.
// It is answered with Member.
type Remove struct {
	Name string
	// IsWithdrawal undoes an enrollment. It also erases the name and the class, so that a robot that
	// never ran blocks no zone. It fails for a member that has registered a start.
	IsWithdrawal bool `cbor:",omitempty"`
	// IsOffSite states that the member, which may already be removed, has left the site and blocks no zone.
	IsOffSite bool `cbor:",omitempty"`
	// IsNameUnknown means that the caller has found no member of that name. The call removes none, and only refuses
	// the enrollments whose tickets precede it.
	IsNameUnknown bool `cbor:"IsNameUnknown,omitempty"`
	// RequiresMember refuses the call if the member is removed already.
	RequiresMember bool `cbor:"RequiresMember,omitempty"`
}

// DeclareZones adds zones to the site.
type DeclareZones struct {
	Zones []string
}

// SetSettings replaces the site's settings.
type SetSettings struct {
	Settings roster.Settings
	// PositionsNeverLapse replaces the field of Settings. If it is nil, the site keeps its value.
	PositionsNeverLapse *bool `cbor:"PositionsNeverLapse,omitempty"`
	// IfRosterVersion, unless zero, must be the version of the site's roster.
	IfRosterVersion uint64
}

// SetVoters replaces the voters of the site's ledger.
type SetVoters struct {
	// Names are gateways of any site.
	Names []string
	// Leaving is set by the leader: those of Names that stay only until the others have caught up.
	Leaving []string `cbor:",omitempty"`
}

// AddSite imports the genesis roster of a new site. Gossip spreads it from there.
type AddSite struct {
	Roster *roster.Roster
}

// RevokeToken adds an API token to the revoked ones of the site's roster.
type RevokeToken roster.RevokedToken

// Level is the strength of the confirmation that a wait or a clearance requires.
type Level uint8

const (
	// LevelDelivered requires a durable receipt.
	LevelDelivered Level = iota
	// LevelApplied requires that the application has committed the message.
	LevelApplied
)

// StatusQuery reads the status of a message.
type StatusQuery struct {
	ID message.ID
	// Watch streams the status after each change, until it is cancelled or the message is purged.
	Watch bool
	// OutcomeOnly limits a watch to changes of Outcome and AppliedOutcome.
	OutcomeOnly bool
	// Sender replaces ID in a watch, which is then answered with a stream of Sender.
	Sender *SenderQuery `cbor:",omitempty"`
	// IdempotencyKey, if set, replaces the serial of ID in a single read.
	IdempotencyKey string `cbor:",omitempty"`
}

// SenderQuery streams each message of Sender from FirstSequence on, and again when its outcome at Level leaves pending.
type SenderQuery struct {
	Sender        message.Sender
	FirstSequence uint64
	Level         Level
	// Ticket names a state in which the sequences below FirstSequence were reported. Without one, the watch starts at 1.
	Ticket ticket.Ticket `cbor:",omitzero"`
}

// ListQuery lists the messages of the site's senders, newest first. Zero fields do not filter.
type ListQuery struct {
	Sender message.Sender
	// Peer is the name of a target, of any site.
	Peer    string
	Outcome *Outcome
	// Before is a Status.Number, usually MessageList.Next: only lower numbers are listed.
	Before uint64
	// Limit is DefaultListLimit if zero, and at most MaxListLimit.
	Limit int
}

// PeersQuery lists the targets of a message, by site and index.
type PeersQuery struct {
	ID    message.ID
	State *PeerState
	// RequiredOnly omits the targets whose receipts do not count.
	RequiredOnly bool
	// FailedOnly omits the targets without a result.
	FailedOnly bool `cbor:",omitempty"`
	// After is PeerList.Next of the previous page.
	After string
	// Limit is DefaultPeerLimit if zero, and at most MaxPeerLimit.
	Limit int
}

// EventsQuery streams the states of a message's targets, then each change,
// until it is cancelled or the message is purged.
type EventsQuery struct {
	ID message.ID
	// SkipApplied lets a change of Applied alone wait for the next other change.
	SkipApplied bool `cbor:",omitempty"`
}

// ClearanceQuery asks whether every robot in Zone has confirmed the message or, with a zero ID, the zone's closure.
type ClearanceQuery struct {
	ID    message.ID
	Zone  string
	Level Level
	// Watch streams each change, and a heartbeat about every ClearanceHeartbeatInterval.
	Watch bool
	// SkipsClockProof lets a watch of a zone's closure be clear before the devices have shown that the voters' clocks ran.
	// Its caller must confirm a clear result by a single read. A leader of 0.4.0 ignores it.
	SkipsClockProof bool `cbor:",omitempty"`
}

// MembersQuery lists the members of the site, by index.
type MembersQuery struct {
	// Selector filters if it is not empty.
	Selector string
	// Indexes filters if it is not empty.
	Indexes memberset.Set
	// IncludeRemoved also lists removed members.
	IncludeRemoved bool
	// PresenceOnly fills only Index, Connection, StorageFailed, Transferring and
	// LastSeenAt. These are soft state, so the answer needs no quorum round trip.
	PresenceOnly bool
	// Start is the lowest index to list, usually MemberList.Next.
	Start memberset.Index
	// Limit is MaxMemberLimit if zero or higher.
	Limit int
}

// HealthQuery reads the state of the site's ledger.
type HealthQuery struct {
	// QuorumWindow is how far back a gateway looks for charter.Report.HasQuorum.
	QuorumWindow time.Duration `cbor:",omitempty"`
	// IncludeMessages asks for Health.Messages.
	IncludeMessages bool `cbor:",omitempty"`
	// IsSurvey makes the router ask each voter about itself, which needs no leader. The answer has only Site, Voters and Diagnosis.
	IsSurvey bool `cbor:",omitempty"`
	// Withdrawal makes a survey ask every gateway of the fleet whether it has stored that. The answer has only Site and ConfirmingGateways.
	Withdrawal *roster.Withdrawal `cbor:",omitempty"`
	// IsForPlan asks for the parts of each charter.Report that only a plan needs.
	IsForPlan bool `cbor:",omitempty"`
	// IncludeReplacements asks for Health.Replacements.
	IncludeReplacements bool `cbor:",omitempty"`
}

// Ping asks the leader for an immediate answer, which measures the delay of its replies.
// It is answered with Time.
type Ping struct{}
