package client

import (
	"slices"
	"time"
)

// Outcome says whether a message has reached its threshold.
type Outcome string

// The outcomes.
const (
	OutcomePending  Outcome = "pending"
	OutcomeComplete Outcome = "complete"
	// OutcomeFailed means that the threshold can no longer be reached. Delivery to the other targets continues.
	OutcomeFailed Outcome = "failed"
)

// State is the delivery state of one target. The only transitions are out of StatePending.
type State string

// The states.
const (
	StatePending   State = "pending"
	StateDelivered State = "delivered"
	StateRefused   State = "refused"
)

// Level is the kind of receipt that a wait or a clearance requires.
type Level string

// The levels. The empty Level means LevelDelivered.
const (
	// LevelDelivered means that the message is durable on the device and readable by its application.
	LevelDelivered Level = "delivered"
	// LevelApplied means that the application has also committed it.
	LevelApplied Level = "applied"
)

// Counts divides a set of targets by state. Total is Delivered + Pending + Refused.
type Counts struct {
	Total     int `json:"total"`
	Delivered int `json:"delivered"`
	Pending   int `json:"pending"`
	Refused   int `json:"refused"`
	// Applied counts the delivered targets whose application has committed the message.
	Applied int `json:"applied,omitempty"`
}

// SiteCounts is the part of a Status that concerns one target site.
type SiteCounts struct {
	Targets  Counts `json:"targets"`
	Required Counts `json:"required"`
	// RosterVersion is the version of the site's roster against which the selectors were evaluated.
	RosterVersion uint64 `json:"roster_version"`
}

// Status is the state of one message.
type Status struct {
	ID       string `json:"id"`
	Sender   string `json:"sender"`
	Sequence uint64 `json:"sequence"`
	// Outcome is evaluated at the Level that the request asked for.
	Outcome Outcome `json:"outcome"`
	// Cause says why a message that was accepted with UnresolvedSites or UnverifiedSites has failed, unless refusals are the reason:
	// "expired_unresolved", "history_lost", "roster_outdated", "no_targets", "no_required_targets" or "threshold_too_high".
	Cause string `json:"cause,omitempty"`
	// UnverifiedSites lists the sites whose ledger has not confirmed that the targets include every required member.
	// The counts include their known targets, but only a threshold that is a count can be met, by the other sites.
	UnverifiedSites []string `json:"unverified_sites,omitempty"`
	// UnresolvedSites lists the sites whose ledger has not evaluated the zone selectors. Every count omits their targets.
	UnresolvedSites []string `json:"unresolved_sites,omitempty"`
	// ThresholdCount is the number of required targets that must confirm.
	ThresholdCount int                   `json:"threshold_count"`
	Targets        Counts                `json:"targets"`
	Required       Counts                `json:"required"`
	Sites          map[string]SiteCounts `json:"sites,omitempty"`
	// FailedResults counts the targets that have a Peer.Result. They are also in the other counts, and change no outcome.
	FailedResults int `json:"failed_results,omitempty"`

	Priority    string            `json:"priority"`
	Subject     string            `json:"subject,omitempty"`
	ContentType string            `json:"content_type,omitempty"`
	Attributes  map[string]string `json:"attributes,omitempty"`
	MinFormat   int               `json:"min_format,omitempty"`
	Size        int               `json:"size"`
	SHA256      string            `json:"sha256"`

	AcceptedAt  time.Time `json:"accepted_at"`
	CompletedAt time.Time `json:"completed_at,omitzero"`
	// ExpiresAt is the earliest end of retention. An outage of the ledger delays it.
	ExpiresAt time.Time `json:"expires_at"`
	// Retention is what the publish asked for, also after an early expiry.
	Retention Duration `json:"retention,omitempty"`
	// Expired reports that retention has ended.
	Expired bool `json:"expired,omitempty"`
	// Superseded reports that the sender has a later message on Subject.
	Superseded bool `json:"superseded,omitempty"`
	// BlockedBy lists earlier messages of the sender, less urgent or with an unresolved site, for which pending targets wait.
	BlockedBy []string `json:"blocked_by,omitempty"`
	// Peer is, in a list for MessageFilter.Peer, the state of the message on that target.
	Peer *Peer `json:"peer,omitempty"`
	// Replayed reports that the idempotency key matched an earlier publish, which can be another copy of this call.
	Replayed bool `json:"replayed,omitempty"`
}

// MessagePage is one page of recent messages.
type MessagePage struct {
	Messages []Status `json:"messages"`
	// UnreachableSites lists the sites whose messages are missing because they did not answer.
	UnreachableSites []string `json:"unreachable_sites,omitempty"`
	// Next is the cursor of the following page, and empty on the last page.
	Next string `json:"next,omitempty"`
}

// PeerState is the state of a message on one target, or on each of a group of targets.
type PeerState struct {
	State State `json:"state"`
	// Required reports that the peer's receipt counts toward the threshold.
	Required bool `json:"required"`
	// Reason is "version", "expired" or "removed" in StateRefused.
	Reason string `json:"reason,omitempty"`
	Detail string `json:"detail,omitempty"`
	// LateReceipt reports a receipt that arrived after the refusal.
	LateReceipt bool `json:"late_receipt"`
	// Applied reports that the application has committed the message.
	Applied bool `json:"applied"`
}

// The causes of a pending Peer.
const (
	CauseUnreachable  = "unreachable"
	CauseTransferring = "transferring"
	CauseStorageFull  = "storage_full"
	// CauseBlocked accompanies Peer.BlockedBy.
	CauseBlocked = "blocked"
	// CauseDecoderUnavailable means that the device's decoder gives no verdict on this message or an earlier one of its sender.
	CauseDecoderUnavailable = "decoder_unavailable"
	// CauseApplicationBlocked is also the cause of a delivered peer that is not applied. The
	// device's application or MQTT bridge cannot take this message or an earlier one of its sender.
	CauseApplicationBlocked = "application_blocked"
	// CauseSiteUnreachable means that the peer's site did not answer, so nothing is known of the peer.
	CauseSiteUnreachable = "site_unreachable"
)

// Peer is one target of a message.
type Peer struct {
	Name  string `json:"name"`
	Site  string `json:"site"`
	Index int    `json:"index"`
	PeerState
	// Cause is what is known of the reason for StatePending.
	Cause string `json:"cause,omitempty"`
	// BlockedBy is the ID of an earlier message of the same sender that the peer has not confirmed.
	BlockedBy  string    `json:"blocked_by,omitempty"`
	LastSeenAt time.Time `json:"last_seen_at,omitzero"`
	// Result is the first failure that the peer's application has reported for the message.
	Result *Result `json:"result,omitempty"`
}

// ResultFailed is the Status of every Result. Success is shown as PeerState.Applied.
const ResultFailed = "failed"

// Result is an application's report about a message that it has received.
type Result struct {
	Status string `json:"status"`
	Code   string `json:"code"`
	Detail string `json:"detail,omitempty"`
	// DetailOmitted reports that the ledger had no room for the detail, which only the audit log has.
	DetailOmitted bool `json:"detail_omitted,omitempty"`
}

// PeerPage is one page of the targets of a message.
type PeerPage struct {
	Peers []Peer `json:"peers"`
	// UnresolvedSites lists the sites whose targets are not frozen, and therefore not listed.
	UnresolvedSites []string `json:"unresolved_sites,omitempty"`
	// Next is the cursor of the following page, and empty on the last page.
	Next string `json:"next,omitempty"`
}

// PeerFormat selects how an event stream identifies peers.
type PeerFormat string

// The formats. The empty PeerFormat means PeerNames.
const (
	// PeerNames fills PeerGroup.Names.
	PeerNames PeerFormat = "names"
	// PeerRanges fills PeerGroup.Ranges, which is far smaller for large fan-outs.
	PeerRanges PeerFormat = "ranges"
)

// IndexRange is the first and the last, inclusive, of consecutive values of Member.Index.
type IndexRange [2]int

// PeerGroup is a set of targets in one site that have the same state.
type PeerGroup struct {
	Site string `json:"site"`
	PeerState
	Names  []string     `json:"names,omitempty"`
	Ranges []IndexRange `json:"ranges,omitempty"`
}

// Progress summarizes the PeerGroup events before it.
type Progress struct {
	Outcome Outcome `json:"outcome"`
	// Pending is the number of targets, required or not, that are pending.
	Pending int `json:"pending"`
	// UnresolvedSites lists the sites whose targets are not frozen. The stream stays open while they can be.
	UnresolvedSites []string `json:"unresolved_sites,omitempty"`
}

// Event is one element of a message's event stream. Exactly one field is set.
type Event struct {
	// Peers reports the current state of some targets.
	Peers *PeerGroup
	// Progress ends each batch of Peers events.
	Progress *Progress
}

// HeartbeatInterval is the longest silence of a healthy event stream.
const HeartbeatInterval = 250 * time.Millisecond

// The names of server-sent events.
const (
	EventPeers     = "peers"
	EventProgress  = "progress"
	EventStatus    = "status"
	EventMessages  = "messages"
	EventClearance = "clearance"
	EventZones     = "zones"
	EventHeartbeat = "heartbeat"
	// EventEnd says that no state can change any more.
	EventEnd = "end"
	// EventError carries a Problem and ends the stream.
	EventError = "error"
)

// Blocker is a member that prevents clearance.
type Blocker struct {
	Name string `json:"name"`
	// Cause is "pending", "refused", "removed", "not_targeted", "restarted", "not_applied",
	// "unknown_position", "positions_stale", "duplicate" or "unsupported".
	Cause string `json:"cause"`
}

// Override is an operator's statement that a robot is immobilized.
type Override struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
	// Caller names the token that made the statement.
	Caller string    `json:"caller"`
	Until  time.Time `json:"until"`
}

// Parking says why a robot is parked.
type Parking struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
	// Caller names the token that parked the robot. It is empty for a robot that has never had a lease or a position.
	Caller string `json:"caller"`
	// Since is zero for such a robot, and in the audit log.
	Since time.Time `json:"since,omitzero"`
}

// CauseSilence is the Clearance.Cause with which WatchClearance reports that no gateway confirms the clearance.
const CauseSilence = "silence"

// CauseLedgerDistant is the Clearance.Cause with which a stream reports that answers of the site's ledger
// take so long to reach the gateway that they would lapse before the next one. GetClearance still works.
const CauseLedgerDistant = "ledger_distant"

// Clearance says whether every robot in a zone has confirmed a closure.
type Clearance struct {
	// Zone is set in the clearance of a zone.
	Zone  string `json:"zone,omitempty"`
	Clear bool   `json:"clear"`
	// Total is the number of robots positioned in the zone.
	Total    int       `json:"total"`
	Blocking []Blocker `json:"blocking"`
	// Cause is a reason that concerns no single robot, such as "open", "held", "halted" or "positions_stale"
	// or, for a message, "subject_mismatch", "not_safety", "wrong_site", "unresolved_sites", "superseded" or "expired".
	Cause string `json:"cause,omitempty"`
	// Immobilized lists the robots that would block, but are declared immobilized.
	Immobilized []Override `json:"immobilized,omitempty"`
	// Parked lists the robots that would block, but are parked.
	Parked []Parking `json:"parked,omitempty"`
	// Stopped lists the robots that have not confirmed, and count only because they stand still: by the stop guarantee
	// of their class or, without a valid position, because they have never had a lease.
	Stopped []Blocker `json:"stopped,omitempty"`
	// Holders lists, in the clearance of a zone, its standing closures.
	Holders []Holder `json:"holders,omitzero"`
	// History is set in event streams, to the value that HistoryHeader has in other answers.
	History string `json:"history,omitempty" doc:"In streams, SITE=NUMBER as in the header Kernwick-History. Ignore an event whose number is below one that you have seen."`
	// ValidForMillis is set in event streams, and in a clear answer without a wait. It holds until the time at which
	// the request was sent, plus ElapsedMillis, plus this. Without a further one, the zone is then not clear.
	ValidForMillis int64 `json:"valid_for_ms,omitempty" doc:"In streams and in a clear answer without wait. It holds until the time at which the request was sent + elapsed_ms + valid_for_ms. Never count from its arrival."`
	// ElapsedMillis is set in event streams, to the time from the gateway's receipt of the request
	// to this event. It lets a reader bound the age of an event that has waited in a buffer.
	ElapsedMillis int64 `json:"elapsed_ms,omitempty" doc:"In streams, the time from the gateway's receipt of the request to the event."`
}

// IsFinal reports that the message can never clear the zone, so that waiting is useless.
func (c *Clearance) IsFinal() bool {
	return slices.Contains([]string{"subject_mismatch", "not_safety", "wrong_site", "superseded", "expired", "history_lost"}, c.Cause)
}
