package client

import (
	"time"
)

// Capabilities is what a member advertised when it last started.
type Capabilities struct {
	MaxFormat      int      `json:"max_format"`
	BufferBytes    uint64   `json:"buffer_bytes"`
	BytesPerSecond uint64   `json:"bytes_per_second"`
	DatagramBytes  int      `json:"datagram_bytes"`
	ContentTypes   []string `json:"content_types,omitempty"`
}

// Connection is what a site knows of a member's link to its relay.
type Connection string

// The connection states.
const (
	Connected   Connection = "connected"
	Unreachable Connection = "unreachable"
	// ConnectionUnknown means that the member's site did not answer, or has only just elected a leader.
	ConnectionUnknown Connection = "unknown"
)

// FirstReleaseVersion is the Member.Version of a node that reports none, as in the first release.
const FirstReleaseVersion = "first-release"

// Member is one enrolled node.
type Member struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// Index identifies the member within its site. It is reused only after the ledger has lost history.
	Index int    `json:"index"`
	Class string `json:"class"`
	// Role is "leaf", "relay" or "gateway".
	Role   string            `json:"role"`
	Labels map[string]string `json:"labels"`
	// Zones is the member's position. It is empty if the position is unknown.
	Zones []string `json:"zones"`
	// PositionLapsed reports that Zones is past its ttl, and must be reported again.
	PositionLapsed bool `json:"position_lapsed,omitempty"`
	// Address is the UDP address of a relay or gateway.
	Address       string        `json:"address,omitempty"`
	Capabilities  *Capabilities `json:"capabilities,omitempty"`
	Connection    Connection    `json:"connection"`
	StorageFailed bool          `json:"storage_failed,omitempty"`
	// Version is the software with which the member last started. It is empty until its first start.
	Version string `json:"version,omitempty" doc:"The software with which the member last started: first-release if it reported none, and absent before its first start."`
	// Relay is the relay that last reported the member.
	Relay      string    `json:"relay,omitempty"`
	LastSeenAt time.Time `json:"last_seen_at,omitzero"`
	// Incarnation numbers the member's starts in ascending order. It is 0 before the first.
	Incarnation int       `json:"incarnation"`
	Immobilized *Override `json:"immobilized,omitempty"`
	// Parked is set while the robot gets no lease and blocks no zone.
	Parked *Parking `json:"parked,omitempty"`
	// Unapproved reports that the robot has joined with a token, and gets no lease until Client.ApproveMember.
	Unapproved bool `json:"unapproved,omitempty" doc:"The robot has joined with a token, and gets no lease until it is approved."`
	// LeaseSuspended reports that the robot has been silent, and gets no lease until the ledger hears it again.
	LeaseSuspended bool `json:"lease_suspended,omitempty" doc:"The robot has been silent, and gets no lease until the ledger hears it again."`
	// Voter reports that the member votes in its own site's ledger.
	Voter   bool `json:"voter,omitempty"`
	Removed bool `json:"removed,omitempty"`
	// OffSite reports that a removed member is declared to have left the site, so that it blocks no zone.
	OffSite bool `json:"off_site,omitempty"`
	// Duplicate reports that several devices use the member's credentials.
	Duplicate bool `json:"duplicate,omitempty"`
	// AwaitingKey reports that the member's latest start gets no lease until the earlier ones are silent.
	AwaitingKey bool `json:"awaiting_key,omitempty" doc:"The latest start gets no lease until the earlier ones are silent."`
	// PublicKey is the member's X25519 key.
	PublicKey []byte `json:"public_key,omitempty"`
	// MachineID is that of the only machine that may use the key. It is empty if the key is unbound.
	MachineID string `json:"machine_id,omitempty" doc:"The only machine that may use the key."`
	// ReportedMachineID is that of the start that holds the key or waits for it. It is empty if that has none.
	ReportedMachineID string `json:"reported_machine_id,omitempty" doc:"The machine of the start that holds the key or waits for it."`
	// Unbound reports that the member is a robot without a MachineID.
	Unbound bool `json:"unbound,omitempty" doc:"The member is a robot whose key any machine may use."`
	// RefusedMachineIDs lists the other machines that have used the key since the latest start. One without an ID is "none".
	RefusedMachineIDs []string `json:"refused_machine_ids,omitempty" doc:"The other machines that have used the key since the latest start. One without an ID is none."`
}

// MemberList is the members that match a selector.
type MemberList struct {
	Members []Member `json:"members"`
	// UnreachableSites lists the sites whose members have ConnectionUnknown.
	UnreachableSites []string `json:"unreachable_sites,omitempty"`
}

// MemberPatch changes user labels. A nil value deletes the label.
type MemberPatch struct {
	Labels map[string]*string `json:"labels"`
}

// Enrollment adds a member to a site.
type Enrollment struct {
	Name  string `json:"name"`
	Class string `json:"class"`
	// Role is "leaf" (the default), "relay" or "gateway".
	Role string `json:"role,omitempty"`
	// PublicKey is the member's X25519 key. Its JSON form is base64.
	PublicKey []byte            `json:"public_key"`
	Labels    map[string]string `json:"labels,omitempty"`
	Zones     []string          `json:"zones,omitempty"`
	// Address (IP:PORT) and BytesPerSecond are required for relays and gateways.
	Address        string `json:"address,omitempty"`
	BytesPerSecond uint64 `json:"bytes_per_second,omitempty"`
	// Machine binds the key to the machine with that serial number, unless it is empty.
	Machine string `json:"machine,omitempty" doc:"The serial number of the only machine that may use the key."`
}

// EnrollmentList adds several members to a site.
type EnrollmentList struct {
	Members []Enrollment `json:"members"`
}

// Transfer moves a leaf to another site.
type Transfer struct {
	Site string `json:"site"`
	// Zones is the member's position in Site.
	Zones []string `json:"zones,omitempty"`
	// OffSite confirms that the member has left its site, although it is still connected.
	OffSite bool `json:"off_site,omitempty"`
	// UnlessRemoved refuses a member that another call has removed. A name without its site implies it.
	UnlessRemoved bool `json:"unless_removed,omitempty" doc:"Refuses a member that another call has removed. A name without its site implies it."`
}

// AddressMismatch is a relay or gateway that sends from ObservedAddress, although other nodes dial Address.
// Unless NAT or a second interface explains it, Address is stale.
type AddressMismatch struct {
	Name            string `json:"name"`
	Address         string `json:"address"`
	ObservedAddress string `json:"observed_address"`
}

// ParkingRequest states that a robot stands still until it is unparked.
type ParkingRequest struct {
	Reason string `json:"reason"`
}

// Immobilization states that a robot cannot move, so that it does not block clearance.
type Immobilization struct {
	// Duration limits the statement. Zero withdraws it.
	Duration Duration `json:"duration"`
	// Reason is required unless Duration is zero.
	Reason string `json:"reason" required:"false" doc:"Required unless duration is 0s."`
}

// Voter is one gateway that votes in a site's ledger.
type Voter struct {
	Name string `json:"name"`
	// Reachable and Lag are the leader's view. Lag counts the committed log entries that the voter lacks.
	Reachable bool   `json:"reachable"`
	Lag       uint64 `json:"lag"`
	// Recovering reports that the voter is still copying log entries, payloads or audit events, and is no redundancy yet.
	Recovering    bool `json:"recovering"`
	StorageFailed bool `json:"storage_failed"`
	// MissingBytes is the size of the retained payloads that the voter lacks, for the log entries that it has.
	MissingBytes uint64 `json:"missing_bytes"`
	// Leaving reports that the voter stays only until its replacements have caught up.
	Leaving bool `json:"leaving,omitempty"`
	// LastTerm and LastIndex identify the voter's last log entry while the site has no quorum. The greater pair is the better log.
	LastTerm  uint64 `json:"last_term,omitempty"`
	LastIndex uint64 `json:"last_index,omitempty"`
	// History is the number of that log's history. Log says what it counts for: "original", "founding", "joining"
	// (new, copied or damaged), "stopped" (a later or a conflicting history exists) or "none". Both are set only then.
	History int    `json:"history,omitempty"`
	Log     string `json:"log,omitempty"`
}

// Site is the health of one site. Without a quorum, only Name, Condition, Advice, History, Zones, Members,
// RosterVersion and each voter's report of itself are known.
type Site struct {
	Name string `json:"name"`
	// Condition says what the ledger needs, and Advice, unless that is ConditionRunning, what to do next.
	Condition Condition `json:"condition"`
	Advice    string    `json:"advice,omitempty"`
	// History is the number of the ledger's history or, without a quorum, the highest that a voter knows.
	History int `json:"history"`
	SitePhase
	// Quorum reports that the site's ledger answered.
	Quorum        bool     `json:"quorum"`
	Leader        string   `json:"leader,omitempty"`
	Term          uint64   `json:"term,omitempty"`
	Voters        []Voter  `json:"voters"`
	RosterVersion uint64   `json:"roster_version"`
	Zones         []string `json:"zones"`
	Members       int      `json:"members"`
	Connected     int      `json:"connected"`
	// BlockedZones has those of ClosedZones that are not clear. Only a clearance says that one of the others may be entered.
	ClosedZones  []string `json:"closed_zones,omitempty"`
	BlockedZones []string `json:"blocked_zones,omitempty" doc:"Those of closed_zones that are not clear. Only a clearance says that one of the others may be entered."`
	// ConnectionUnknown counts the members of which a new leader has not heard yet. They may be connected.
	ConnectionUnknown int `json:"connection_unknown,omitempty"`
	// UnknownPositions is the number of robots without a position.
	UnknownPositions int    `json:"unknown_positions"`
	PositionsStale   bool   `json:"positions_stale"`
	Senders          int    `json:"senders"`
	RetainedMessages int    `json:"retained_messages"`
	RetainedBytes    uint64 `json:"retained_bytes"`
	// LapsedPositions is the number of robots whose position is past its ttl.
	LapsedPositions int `json:"lapsed_positions"`
	// RemovedRobots is the number of removed robots that are not declared off site. Each blocks every zone.
	RemovedRobots int `json:"removed_robots"`
	// Immobilized is the number of robots that are declared immobilized.
	Immobilized int `json:"immobilized"`
	// Parked is the number of parked robots. The counts of positions and of suspended leases omit them.
	Parked int `json:"parked"`
	// SuspendedLeases is the number of robots that get no lease because they are silent.
	SuspendedLeases int `json:"suspended_leases"`
	// UnboundRobots is the number of robots whose key any machine may use.
	UnboundRobots int `json:"unbound_robots"`
	// DuplicateIdentities lists the members whose credentials several devices use.
	DuplicateIdentities []string `json:"duplicate_identities,omitempty"`
	// DuplicateNames lists the members whose name another site has too. Requests then need SITE/NAME, and other sites reject such a gateway.
	DuplicateNames []string `json:"duplicate_names,omitempty"`
	// IncompatibleRelays lists the relays and gateways whose relay protocol version differs from that of the answering gateway.
	IncompatibleRelays []IncompatibleRelay `json:"incompatible_relays,omitempty"`
	// AddressMismatches lists the relays and gateways whose address may be stale.
	AddressMismatches []AddressMismatch `json:"address_mismatches,omitempty"`
	// Audit describes the audit log on the leader.
	Audit AuditUsage `json:"audit,omitzero"`
}

// IncompatibleRelay is a relay or gateway that is refused until it runs a release with the same relay protocol version.
type IncompatibleRelay struct {
	Name string `json:"name"`
	// Protocol is 0 for a release that states no version.
	Protocol uint32 `json:"protocol"`
}

// AuditUsage describes one voter's audit log of a site.
type AuditUsage struct {
	Bytes    int64     `json:"bytes"`
	OldestAt time.Time `json:"oldest_at,omitzero"`
	// Truncated reports that max_audit_size deletes events before the end of audit_retention.
	Truncated bool `json:"truncated"`
	// Failing reports that the last write failed.
	Failing bool `json:"failing"`
}

// SiteList is the sites that a token may read.
type SiteList struct {
	Sites []Site `json:"sites"`
}

// NewSite adds a site to the fleet.
type NewSite struct {
	Name  string   `json:"name"`
	Zones []string `json:"zones,omitempty"`
	// Members get their positions in this list as indexes.
	Members []Enrollment `json:"members"`
	// Voters names gateways, of this site or of others.
	Voters []string `json:"voters"`
	// Settings defaults to the robot classes of all other sites, without any declaration.
	Settings *Settings `json:"settings,omitempty"`
}

// VoterList replaces the voters of a site's ledger.
type VoterList struct {
	Voters []string `json:"voters"`
}

// ZoneList adds zones to a site.
type ZoneList struct {
	Zones []string `json:"zones"`
}

// Duration is a time.Duration whose JSON form is text such as "30s" or "1h".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}
