package export

import "time"

// A Record is one element of an export. Its Kind and its CBOR keys never change, and none is used again.
//
// A later release adds kinds and keys. A reader refuses those that it does not know, because ignoring one, such as
// a parked robot, could give a wrong answer.
type Record interface{ getKind() kind }

// kind is the first byte of a frame.
type kind byte

const (
	kindEnd kind = iota
	kindHeader
	kindSite
	kindMember
	kindSender
	kindMessage
	kindFeedRecord
	kindZoneTable
	kindZone
	kindAuditEvent
	kindPayloadPart
)

func (*Header) getKind() kind      { return kindHeader }
func (*Site) getKind() kind        { return kindSite }
func (*Member) getKind() kind      { return kindMember }
func (*Sender) getKind() kind      { return kindSender }
func (*Message) getKind() kind     { return kindMessage }
func (*FeedRecord) getKind() kind  { return kindFeedRecord }
func (*ZoneTable) getKind() kind   { return kindZoneTable }
func (*Zone) getKind() kind        { return kindZone }
func (*AuditEvent) getKind() kind  { return kindAuditEvent }
func (*PayloadPart) getKind() kind { return kindPayloadPart }

// newRecord returns nil for an unknown kind.
func newRecord(k kind) Record {
	switch k {
	case kindHeader:
		return &Header{}
	case kindSite:
		return &Site{}
	case kindMember:
		return &Member{}
	case kindSender:
		return &Sender{}
	case kindMessage:
		return &Message{}
	case kindFeedRecord:
		return &FeedRecord{}
	case kindZoneTable:
		return &ZoneTable{}
	case kindZone:
		return &Zone{}
	case kindAuditEvent:
		return &AuditEvent{}
	case kindPayloadPart:
		return &PayloadPart{}
	default:
		return nil
	}
}

// Members is a bitmap over the member indexes of one site: index i is bit i%64 of word i/64. The last word is not 0.
type Members = []uint64

// Digest is a SHA-256.
type Digest = [32]byte

// WallTime is Unix time in nanoseconds, or 0 for none. It is only displayed.
type WallTime = int64

// LedgerTime is the elapsed time that the ledger has committed, in nanoseconds from an arbitrary origin.
type LedgerTime = int64

// Serial is the position of a message among those of its sender.
type Serial struct {
	Epoch    uint64 `cbor:"1,keyasint"`
	Sequence uint64 `cbor:"2,keyasint"`
}

// AuditPosition identifies an audit event.
type AuditPosition struct {
	Epoch  uint64 `cbor:"1,keyasint"`
	Number uint64 `cbor:"2,keyasint"`
}

// LogPosition is the last entry of a Raft log.
type LogPosition struct {
	Term  uint64 `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
}

// Header is the first record.
type Header struct {
	Site string `cbor:"1,keyasint"`
	// Log and Voters are set by the converter, so that the voters' logs can be compared. Log is the last entry that the
	// state includes. Voters has each gateway that may hold a committed entry which the state lacks.
	Log    LogPosition `cbor:"2,keyasint,omitzero"`
	Voters []string    `cbor:"3,keyasint,omitempty"`
	// Epoch is the highest that the ledger has used.
	Epoch uint64 `cbor:"4,keyasint"`
	// Time and WallTime are those of the last command.
	Time     LedgerTime `cbor:"5,keyasint"`
	WallTime WallTime   `cbor:"6,keyasint"`
	// LastNumber is that of the last accepted message.
	LastNumber uint64 `cbor:"7,keyasint"`
	// The messages through VoidNumber precede a loss of history, and cannot clear a zone.
	VoidNumber uint64 `cbor:"8,keyasint,omitempty"`
	// The messages through MissingSiteNumber were accepted before the ledger knew of a second site.
	MissingSiteNumber uint64        `cbor:"9,keyasint,omitempty"`
	AuditHead         AuditPosition `cbor:"10,keyasint"`
	AuditLosses       []AuditLoss   `cbor:"11,keyasint,omitempty"`
	// HasLostEntries is set by the converter if the files lack entries that they once had as committed.
	HasLostEntries bool `cbor:"12,keyasint,omitempty"`
	// At most one of Hold and Halt is set. Neither is if the ledger was serving.
	Hold *Hold `cbor:"13,keyasint,omitempty"`
	Halt *Halt `cbor:"14,keyasint,omitempty"`
	// LostLog is set if the history, or one that it continues, began from the gateways' files or from a backup.
	LostLog *LostLog `cbor:"15,keyasint,omitempty"`
	// LeavingVoters names the voters of the roster that an unfinished change replaces.
	LeavingVoters []string `cbor:"30,keyasint,omitempty"`
	// AuditTruncationBytes, unless 0, is the max_audit_size that has deleted events before the end of their retention.
	AuditTruncationBytes int64 `cbor:"31,keyasint,omitempty"`
}

// Hold is what the hold of the next history inherits from an unfinished one.
type Hold struct {
	// NeedsWait means that another history may still be running.
	NeedsWait bool `cbor:"1,keyasint,omitempty"`
	// LostMembers names running devices that the roster lacks.
	LostMembers []string `cbor:"2,keyasint,omitempty"`
}

// Halt is the evidence that has halted the ledger.
type Halt struct {
	Witness string `cbor:"1,keyasint,omitempty"`
	Detail  string `cbor:"2,keyasint,omitempty"`
	// History is a number that the next history must exceed, or 0.
	History uint16 `cbor:"3,keyasint,omitempty"`
}

// LostLog is what a ledger knows of sites that it may have forgotten.
type LostLog struct {
	// SiteWitnesses has the members that know of a site which the ledger lacks.
	SiteWitnesses Members `cbor:"1,keyasint,omitempty"`
	// AddedSiteCount is the number of sites that the ledger has added since the loss.
	AddedSiteCount int `cbor:"2,keyasint,omitempty"`
}

// AuditLoss is a period, in Unix milliseconds, whose events were lost before Epoch.
type AuditLoss struct {
	Since int64  `cbor:"1,keyasint"`
	Until int64  `cbor:"2,keyasint"`
	Epoch uint64 `cbor:"3,keyasint"`
}

// Site is what the ledger knows of one site of the fleet, its own included. Sites ascend by name.
type Site struct {
	Roster Roster `cbor:"1,keyasint"`
	// PurgedThrough and Tombstones summarize the purged records of the feed for this site.
	PurgedThrough uint64                 `cbor:"2,keyasint,omitempty"`
	Tombstones    map[string][]Tombstone `cbor:"3,keyasint,omitempty"`
	// AnsweredFingerprints identifies the targets whose indexes follow those of Roster.
	AnsweredFingerprints []uint32      `cbor:"4,keyasint,omitempty"`
	Replacements         []Replacement `cbor:"5,keyasint,omitempty"`
	// UncheckedMemberCount counts the last members of Roster, whose names another site may have enrolled too.
	UncheckedMemberCount uint32 `cbor:"6,keyasint,omitempty"`
	// Artifacts is set only for the ledger's own site.
	Artifacts []Artifact `cbor:"20,keyasint,omitempty"`
}

// Tombstone is the last purged message of a sender for Members. Without members it is the last one of its epoch.
type Tombstone struct {
	Serial  Serial  `cbor:"1,keyasint"`
	Members Members `cbor:"2,keyasint,omitempty"`
}

// Replacement records that another site has lost some members, and may have given their indexes to others.
type Replacement struct {
	RosterVersion uint64            `cbor:"1,keyasint"`
	AuditHead     AuditPosition     `cbor:"2,keyasint"`
	Names         map[uint32]string `cbor:"3,keyasint,omitempty"`
	Fingerprints  map[uint32]uint32 `cbor:"4,keyasint,omitempty"`
	// LastSequences has each sender's last message to the lost members, and LateSequences the exceptions before it.
	LastSequences map[string]uint64   `cbor:"5,keyasint,omitempty"`
	LateSequences map[string][]uint64 `cbor:"6,keyasint,omitempty"`
}

// Roster is one version of a site's membership and settings.
type Roster struct {
	Site    string   `cbor:"1,keyasint"`
	Version uint64   `cbor:"2,keyasint"`
	Zones   []string `cbor:"3,keyasint,omitempty"`
	// Members is by index.
	Members       []Enrollment `cbor:"4,keyasint"`
	Voters        []Voter      `cbor:"5,keyasint"`
	RevokedTokens []Revocation `cbor:"6,keyasint,omitempty"`
	Settings      Settings     `cbor:"7,keyasint"`
	// FormerStopTime is the longest stop time of a guarantee that was shortened or withdrawn.
	FormerStopTime time.Duration `cbor:"8,keyasint,omitempty"`
	// Duplicates has the members whose receipts nobody counts.
	Duplicates Members `cbor:"9,keyasint,omitempty"`
	// HistoryID is that of the history which wrote Version, or 0.
	HistoryID uint64 `cbor:"10,keyasint,omitempty"`
	// Issuer and Tokens are encoded as in a stored roster. They have no secret in clear text.
	Issuer []byte `cbor:"21,keyasint,omitempty"`
	Tokens []byte `cbor:"22,keyasint,omitempty"`
}

// Enrollment is one member of a roster.
type Enrollment struct {
	Name  string `cbor:"1,keyasint,omitempty"`
	Class string `cbor:"2,keyasint,omitempty"`
	// Role has the value of a certificate's.
	Role      uint8             `cbor:"3,keyasint,omitempty"`
	PublicKey [32]byte          `cbor:"4,keyasint"`
	Labels    map[string]string `cbor:"5,keyasint,omitempty"`
	// Address is HOST:PORT, or empty.
	Address        string   `cbor:"6,keyasint,omitempty"`
	BytesPerSecond uint64   `cbor:"7,keyasint,omitempty"`
	InitialZones   []string `cbor:"8,keyasint,omitempty"`
	IsRemoved      bool     `cbor:"9,keyasint,omitempty"`
	// MachineID is that of the only machine that may use the key, or 0.
	MachineID uint64 `cbor:"10,keyasint,omitempty"`
	// AwaitsApproval means that the robot has joined with a token, and gets no lease.
	AwaitsApproval bool `cbor:"11,keyasint,omitempty"`
}

// Voter is a gateway that votes in a site's ledger.
type Voter struct {
	Site  string `cbor:"1,keyasint"`
	Index uint32 `cbor:"2,keyasint"`
}

// Revocation names an API token, and its last valid second in Unix time or 0.
type Revocation struct {
	ID       string `cbor:"1,keyasint"`
	NotAfter int64  `cbor:"2,keyasint,omitempty"`
}

// Settings are those of a site.
type Settings struct {
	// RobotClasses is empty only in a converted ledger that had no settings. Each voter's node.yaml then has them, and History.
	RobotClasses        []string         `cbor:"1,keyasint,omitempty"`
	Classes             map[string]Class `cbor:"2,keyasint,omitempty"`
	History             time.Duration    `cbor:"3,keyasint,omitempty"`
	PositionsNeverLapse bool             `cbor:"4,keyasint,omitempty"`
	TimeZone            string           `cbor:"20,keyasint,omitempty"`
}

// Class is what the fleet declares about the application of a class.
type Class struct {
	ZoneState       bool           `cbor:"1,keyasint,omitempty"`
	StopGuarantee   *StopGuarantee `cbor:"2,keyasint,omitempty"`
	ZonesOnly       bool           `cbor:"3,keyasint,omitempty"`
	ReportsPosition bool           `cbor:"4,keyasint,omitempty"`
}

// StopGuarantee declares that a robot stands still within BrakingTime once its staleness reaches MaxStaleness.
type StopGuarantee struct {
	MaxStaleness time.Duration `cbor:"1,keyasint"`
	BrakingTime  time.Duration `cbor:"2,keyasint"`
}

// Member is what the ledger knows of a member of its own site beyond the roster. It has no valid position, no
// immobilization, no incarnation and no confirmation, because those end with the history.
type Member struct {
	Index uint32 `cbor:"1,keyasint"`
	// Capabilities and StopGuarantee belong to the last registered start.
	Capabilities  *Capabilities  `cbor:"2,keyasint,omitempty"`
	StopGuarantee *StopGuarantee `cbor:"3,keyasint,omitempty"`
	// IsDuplicate means that several machines may be using the member's key.
	IsDuplicate bool `cbor:"4,keyasint,omitempty"`
	// EarlierMaxStaleness and EarlierBrakingTime are the highest limits that the member had before those.
	EarlierMaxStaleness time.Duration `cbor:"5,keyasint,omitempty"`
	EarlierBrakingTime  time.Duration `cbor:"13,keyasint,omitempty"`
	// RefusedSequence is the last zone state that it has refused, unless it has confirmed a later one.
	RefusedSequence uint64 `cbor:"6,keyasint,omitempty"`
	// IsOffSite means that the member is removed and has left the site.
	IsOffSite bool `cbor:"7,keyasint,omitempty"`
	// WithdrawnName is the name that a withdrawn enrollment has erased from the roster.
	WithdrawnName string `cbor:"8,keyasint,omitempty"`
	// IsUnreachable is the state in the member's last connection event.
	IsUnreachable bool `cbor:"9,keyasint,omitempty"`
	// LastZones serve only selectors. Clearance needs a report in the new history.
	LastZones []string `cbor:"10,keyasint,omitempty"`
	// Parking is nil unless an operator has parked the member.
	Parking *Parking `cbor:"11,keyasint,omitempty"`
	// IsSpare means that the member has never had a lease, and that no report has given it a position.
	IsSpare bool `cbor:"12,keyasint,omitempty"`
	// Certificate is the one that the member has last presented, or nil.
	Certificate *CertificateUse `cbor:"30,keyasint,omitempty"`
}

// CertificateUse describes a certificate. Generation and NotAfter are 0 for a member that has joined, and has not connected since.
type CertificateUse struct {
	// Generation is that of its root, and NotAfter its last valid second in Unix time.
	Generation uint8 `cbor:"1,keyasint,omitempty"`
	NotAfter   int64 `cbor:"2,keyasint,omitempty"`
	CanRenew   bool  `cbor:"3,keyasint,omitempty"`
}

// Parking is an operator's statement that a robot stands still until it is unparked.
type Parking struct {
	Reason string   `cbor:"1,keyasint"`
	Caller string   `cbor:"2,keyasint,omitempty"`
	Since  WallTime `cbor:"3,keyasint"`
	// AwaitsApproval means that the robot has joined with a token, and that only an approval ends the parking.
	AwaitsApproval bool `cbor:"4,keyasint,omitempty"`
}

// Capabilities is what a start has advertised.
type Capabilities struct {
	MaxFormat       uint8    `cbor:"1,keyasint"`
	BufferBytes     uint64   `cbor:"2,keyasint"`
	BytesPerSecond  uint64   `cbor:"3,keyasint"`
	DatagramBytes   uint32   `cbor:"4,keyasint"`
	ContentTypes    []string `cbor:"5,keyasint,omitempty"`
	SoftwareVersion string   `cbor:"6,keyasint,omitempty"`
	MachineID       uint64   `cbor:"7,keyasint,omitempty"`
}

// Sender is one ordered stream of messages.
type Sender struct {
	Name         string `cbor:"1,keyasint"`
	LastSequence uint64 `cbor:"2,keyasint"`
	// Subjects has the latest message on each subject, which may be purged.
	Subjects map[string]Serial `cbor:"3,keyasint,omitempty"`
	// LastForgotten is the latest message of the last subject that was dropped from Subjects, or nil.
	LastForgotten *Serial `cbor:"4,keyasint,omitempty"`
}

// Message is one message that is not purged. Messages ascend by Number.
type Message struct {
	Number uint64 `cbor:"1,keyasint"`
	Sender string `cbor:"2,keyasint"`
	Serial Serial `cbor:"3,keyasint"`
	// Priority and MinFormat have the values of wire format v1.
	Priority    uint8       `cbor:"4,keyasint,omitempty"`
	MinFormat   uint8       `cbor:"5,keyasint"`
	Size        uint32      `cbor:"6,keyasint"`
	Digest      Digest      `cbor:"7,keyasint"`
	ContentType string      `cbor:"8,keyasint,omitempty"`
	Subject     string      `cbor:"9,keyasint,omitempty"`
	Attributes  [][2]string `cbor:"10,keyasint,omitempty"`

	// Key is a hash of the sender and the idempotency key, and Fingerprint one of the parameters of the publish.
	Key         [16]byte `cbor:"11,keyasint"`
	Fingerprint uint64   `cbor:"12,keyasint"`
	// Retention is 0 for a zone's state or payload, which is retained until it is superseded.
	Retention      time.Duration `cbor:"13,keyasint,omitempty"`
	ThresholdCount int32         `cbor:"14,keyasint,omitempty"`
	// AssumesSingleSite means that the ledger knew no other site, and that one could have a required target.
	AssumesSingleSite bool `cbor:"15,keyasint,omitempty"`

	AcceptedAt  WallTime `cbor:"16,keyasint"`
	CompletedAt WallTime `cbor:"17,keyasint,omitempty"`
	IsExpired   bool     `cbor:"18,keyasint,omitempty"`
	ExpiredAt   WallTime `cbor:"19,keyasint,omitempty"`
	// ExpiresAt is the end of the retention, and once the message has expired, the start of its history.
	ExpiresAt      LedgerTime `cbor:"20,keyasint"`
	ClearableUntil LedgerTime `cbor:"21,keyasint"`

	// Deliveries is not empty. One without targets only reserves its slot.
	Deliveries []Delivery  `cbor:"22,keyasint"`
	Resolution *Resolution `cbor:"23,keyasint,omitempty"`
}

// Delivery is the state of a message in one site.
type Delivery struct {
	Site          string  `cbor:"1,keyasint"`
	RosterVersion uint64  `cbor:"2,keyasint,omitempty"`
	Targets       Members `cbor:"3,keyasint,omitempty"`
	Required      Members `cbor:"4,keyasint,omitempty"`
	// Undelivered and Unapplied have the targets that have not confirmed that level, and are refused at most by expiry.
	Undelivered Members   `cbor:"5,keyasint,omitempty"`
	Unapplied   Members   `cbor:"6,keyasint,omitempty"`
	Refusals    []Refusal `cbor:"7,keyasint,omitempty"`
	// PublishPosition and ExpirePosition are those of its records in the site's feed, or 0.
	PublishPosition uint64   `cbor:"8,keyasint,omitempty"`
	ExpirePosition  uint64   `cbor:"9,keyasint,omitempty"`
	Results         []Result `cbor:"10,keyasint,omitempty"`
}

// Result has the targets whose applications have reported one failure.
type Result struct {
	Code            string  `cbor:"1,keyasint"`
	Detail          string  `cbor:"2,keyasint,omitempty"`
	IsDetailOmitted bool    `cbor:"3,keyasint,omitempty"`
	Members         Members `cbor:"4,keyasint"`
}

// Refusal has the targets that are refused for one reason, which is named as in the HTTP API.
type Refusal struct {
	Reason  string  `cbor:"1,keyasint"`
	Detail  string  `cbor:"2,keyasint,omitempty"`
	Members Members `cbor:"3,keyasint"`
}

// Resolution belongs to a message that was accepted before some sites had evaluated its selectors.
type Resolution struct {
	To                       string           `cbor:"1,keyasint"`
	Require                  string           `cbor:"2,keyasint,omitempty"`
	ThresholdCount           uint32           `cbor:"3,keyasint,omitempty"`
	ThresholdPartsPerMillion uint32           `cbor:"4,keyasint,omitempty"`
	AllowEmptyRequire        bool             `cbor:"5,keyasint,omitempty"`
	Sites                    []UnresolvedSite `cbor:"6,keyasint,omitempty"`
	// EndCause is set, as in the HTTP API, once those sites can no longer be resolved.
	EndCause string `cbor:"7,keyasint,omitempty"`
	// IsVerification means that the targets are frozen on gossiped rosters, and that the sites only verify them.
	IsVerification bool `cbor:"8,keyasint,omitempty"`
	// SiteCount is the number of sites that were known on acceptance, or 0 if no further one can matter.
	SiteCount int `cbor:"9,keyasint,omitempty"`
	// MayHaveExcess means that an unverified target may no longer have matched on acceptance.
	MayHaveExcess bool `cbor:"10,keyasint,omitempty"`
	// The excess counts are of the frozen targets, and the required ones, that the answers of verified sites have lacked.
	ExcessTargetCount   int `cbor:"11,keyasint,omitempty"`
	ExcessRequiredCount int `cbor:"12,keyasint,omitempty"`
	// HasProvenFreezes means that each late freeze of targets was committed, so that no lost history has another.
	HasProvenFreezes bool `cbor:"13,keyasint,omitempty"`
}

// UnresolvedSite is a site that has yet to answer for a message.
type UnresolvedSite struct {
	// Slot is the index of its delivery.
	Slot int `cbor:"1,keyasint"`
	// CanRequire means that it may have a required target that the message lacks.
	CanRequire bool `cbor:"2,keyasint,omitempty"`
	// IsOutdated means that it has answered with other targets, of which only Confirmed count.
	IsOutdated     bool    `cbor:"3,keyasint,omitempty"`
	Confirmed      Members `cbor:"4,keyasint,omitempty"`
	HasEveryTarget bool    `cbor:"5,keyasint,omitempty"`
	// Named has the members that its answer must still have, and MayBeRequired those that could be required elsewhere.
	Named                 Members `cbor:"6,keyasint,omitempty"`
	MayBeRequired         Members `cbor:"7,keyasint,omitempty"`
	IsAwaitedForTransfer  bool    `cbor:"8,keyasint,omitempty"`
	IsRequiredForTransfer bool    `cbor:"9,keyasint,omitempty"`
}

// FeedRecord is one record of the feed for Site. The records of a feed ascend. At most one of Publish, Expires and
// PurgesThrough is set. Without any, the record fills the position of one that ends with the history, such as a lease.
type FeedRecord struct {
	Site     string       `cbor:"1,keyasint"`
	Position uint64       `cbor:"2,keyasint"`
	Publish  *FeedPublish `cbor:"3,keyasint,omitempty"`
	// Expires is the position of a Publish, and PurgesThrough that of an Expires.
	Expires       uint64 `cbor:"4,keyasint,omitempty"`
	PurgesThrough uint64 `cbor:"5,keyasint,omitempty"`
}

// FeedPublish announces a message to its targets.
type FeedPublish struct {
	Sender   string  `cbor:"1,keyasint"`
	Serial   Serial  `cbor:"2,keyasint"`
	Targets  Members `cbor:"3,keyasint"`
	Required Members `cbor:"4,keyasint,omitempty"`
}

// ZoneTable is how the state of the site's zones was published.
type ZoneTable struct {
	// Subscribers get the state.
	Subscribers Members     `cbor:"1,keyasint,omitempty"`
	State       Publication `cbor:"2,keyasint"`
	// Superseded has the numbers of the retained states and payloads that no member needs, oldest first.
	Superseded []uint64 `cbor:"3,keyasint,omitempty"`
	// Marker is the empty message through which a robot without the state has its history.
	Marker Publication `cbor:"4,keyasint,omitzero"`
}

// Publication has the messages through which members have one content.
type Publication struct {
	Messages []LatestMessage `cbor:"1,keyasint,omitempty"`
	// Sent has the members whose latest message has the present content.
	Sent Members `cbor:"2,keyasint,omitempty"`
}

// LatestMessage names the last message of a publication for Members.
type LatestMessage struct {
	Number  uint64  `cbor:"1,keyasint"`
	Members Members `cbor:"2,keyasint"`
}

// Zone is a zone that was ever closed. Zones ascend by name.
type Zone struct {
	Name string `cbor:"1,keyasint"`
	// Closures ascends by holder.
	Closures  []Closure    `cbor:"2,keyasint,omitempty"`
	Reopening *ZonePayload `cbor:"3,keyasint,omitempty"`
	// IsInClearPeriod means that the audit log has the start of a clear period, and not its end.
	IsInClearPeriod bool `cbor:"4,keyasint,omitempty"`
	// IsInAppliedPeriod is the same at the level applied.
	IsInAppliedPeriod bool `cbor:"5,keyasint,omitempty"`
}

// Closure is one holder's closure of a zone.
type Closure struct {
	Holder   string       `cbor:"1,keyasint"`
	ID       string       `cbor:"2,keyasint"`
	Reason   string       `cbor:"3,keyasint,omitempty"`
	Caller   string       `cbor:"4,keyasint,omitempty"`
	ClosedAt WallTime     `cbor:"5,keyasint"`
	Payload  *ZonePayload `cbor:"6,keyasint,omitempty"`
}

// ZonePayload is what robots can read about a closure or a reopening.
type ZonePayload struct {
	ContentType string      `cbor:"1,keyasint,omitempty"`
	Data        []byte      `cbor:"2,keyasint"`
	Publication Publication `cbor:"3,keyasint"`
	// Refusers have refused a message with the payload, and have not confirmed one since.
	Refusers Members `cbor:"4,keyasint,omitempty"`
}

// AuditEvent is one event of the audit log. Events ascend.
type AuditEvent struct {
	// Encoded is the CBOR map that docs/reference/audit.md specifies, with its position.
	Encoded []byte `cbor:"1,keyasint"`
}

// MaxPartBytes bounds PayloadPart.Data.
const MaxPartBytes = 256 << 10

// PayloadPart has the bytes of a payload from Offset on. The parts of a payload are adjacent and ascend.
// An empty payload has none.
type PayloadPart struct {
	Digest Digest `cbor:"1,keyasint"`
	Size   uint32 `cbor:"2,keyasint"`
	Offset uint32 `cbor:"3,keyasint,omitempty"`
	Data   []byte `cbor:"4,keyasint"`
}
