package client

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

// MemberReport is what the fleet knows about one member. Its parts come from several nodes, and so from slightly different times.
type MemberReport struct {
	Member Member `json:"member"`
	// Link is nil for a relay or gateway, and if it is unknown, for the reason LinkUnknown.
	Link        *Link  `json:"link,omitempty"`
	LinkUnknown string `json:"link_unknown,omitempty" doc:"Why the link, the certificate's expiry and the progress of transfers are unknown."`
	Lease       Lease  `json:"lease"`
	// CertificateExpiresAt is that of the certificate on the member's link. It is zero if that is unknown.
	CertificateExpiresAt time.Time `json:"certificate_expires_at,omitzero"`
	// Artifacts has those that the member's site has assigned to it. It may lack some, for the reason ArtifactsUnknown.
	Artifacts        []MemberArtifact `json:"artifacts"`
	ArtifactsUnknown string           `json:"artifacts_unknown,omitempty" doc:"Why artifacts may be incomplete."`
	Pending          PendingMessages  `json:"pending"`
}

// Link describes the direction from a device's primary relay to the device.
type Link struct {
	// Responsive is false while the device acknowledges nothing. The round trip and the loss are then from before that.
	Responsive bool      `json:"responsive"`
	OpenedAt   time.Time `json:"opened_at"`
	// RoundTripMillis is smoothed, and BaseRoundTripMillis is the round trip with empty queues.
	RoundTripMillis     float64 `json:"round_trip_ms"`
	BaseRoundTripMillis float64 `json:"base_round_trip_ms" doc:"The round trip with empty queues."`
	// SentPackets and LostPackets count the last LossPeriodMillis, which is usually 30 to 60 s.
	SentPackets      int   `json:"sent_packets"`
	LostPackets      int   `json:"lost_packets"`
	LossPeriodMillis int64 `json:"loss_period_ms" doc:"The period of sent_packets and lost_packets."`
	// BytesPerSecond is what the device has acknowledged in the last 1 to 2 s. Capabilities.BytesPerSecond limits it.
	BytesPerSecond uint64 `json:"bytes_per_second" doc:"What the device has acknowledged in the last 1 to 2 s. It is the traffic, not the capacity."`
}

// LeaseState says whether a member gets leases, or why it does not.
type LeaseState string

// The states of a lease.
const (
	// LeaseGranted means that the member's relay answers its polls with Lease.AgeMillis. The member decides whether that is recent enough.
	LeaseGranted LeaseState = "granted"
	// LeaseWithheld means that the relay gives none, as while the site is held, or the member is immobilized, lacks a closure or has not caught up.
	LeaseWithheld    LeaseState = "withheld"
	LeaseSuspended   LeaseState = "suspended"
	LeaseParked      LeaseState = "parked"
	LeaseUnapproved  LeaseState = "unapproved"
	LeaseAwaitingKey LeaseState = "awaiting_key"
	LeaseDuplicate   LeaseState = "duplicate"
	LeaseRemoved     LeaseState = "removed"
	LeaseUnknown     LeaseState = "unknown"
)

// Lease is for diagnosis. Only a clearance says that a zone may be entered.
type Lease struct {
	State LeaseState `json:"state" enum:"granted,withheld,suspended,parked,unapproved,awaiting_key,duplicate,removed,unknown"`
	// AgeMillis is, with LeaseGranted, the time since the member provably had every safety message.
	AgeMillis int64 `json:"age_ms,omitempty" doc:"If granted, the time since the member provably had every safety message."`
}

// MemberArtifact is the state of one artifact on a member.
type MemberArtifact struct {
	Artifact string `json:"artifact"`
	ArtifactPeer
	// Unverified says why the assignment may be outdated, such as an origin that does not answer.
	Unverified string `json:"unverified,omitempty" doc:"Why the assignment may be outdated."`
}

// PendingMessages has the retained messages that a member has neither confirmed nor refused.
type PendingMessages struct {
	Senders []PendingSender `json:"senders"`
	// UnknownSites lists the sites whose senders are missing, because they did not answer or are outside the token.
	UnknownSites []string `json:"unknown_sites,omitempty" doc:"The sites whose senders are missing, because they did not answer or are outside the token."`
}

// PendingSender has the pending messages of one sender, the oldest first.
type PendingSender struct {
	Sender string `json:"sender"`
	// Their number is from MinCount to MaxCount. The two differ only for a backlog that reaches into the ledger's archive.
	MinCount int              `json:"min_count"`
	MaxCount int              `json:"max_count"`
	Messages []PendingMessage `json:"messages"`
	// Next is PendingFilter.After for the following page, and empty on the last. A page before the last may be empty.
	Next string `json:"next,omitempty"`
}

// PendingMessage is one message that a member lacks.
type PendingMessage struct {
	ID         string    `json:"id"`
	Sequence   uint64    `json:"sequence"`
	Priority   string    `json:"priority"`
	Subject    string    `json:"subject,omitempty"`
	Size       int       `json:"size"`
	AcceptedAt time.Time `json:"accepted_at"`
	// Cause, Detail and BlockedBy are those of a Peer.
	Cause     string `json:"cause,omitempty"`
	Detail    string `json:"detail,omitempty"`
	BlockedBy string `json:"blocked_by,omitempty"`
	// Progress is set while the member's relay is sending the payload.
	Progress *PayloadProgress `json:"progress,omitempty"`
}

// PayloadProgress describes the transfer of a payload or, with Delta, of its difference from an earlier version.
type PayloadProgress struct {
	// DoneBytes are those that the device holds or that are on their way to it.
	DoneBytes  int  `json:"done_bytes" doc:"The bytes that the device holds or that are on their way to it."`
	TotalBytes int  `json:"total_bytes"`
	Delta      bool `json:"delta,omitempty"`
}

// MaxPendingLimit bounds PendingFilter.Limit, and the listed messages of all senders of one site.
const MaxPendingLimit = 1000

// PendingFilter selects the pending messages of a member. Zero fields do not filter.
type PendingFilter struct {
	// After needs Sender.
	Sender, After string
	// Limit applies to each sender, and is 10 if zero.
	Limit int
}

// GetMemberReport returns the state of the member NAME or SITE/NAME, with the oldest pending messages of each sender.
func (c *Client) GetMemberReport(ctx context.Context, name string) (*MemberReport, error) {
	request := newRequest(http.MethodGet, nil, "members", name, "report")
	request.duration = fanOutDuration
	return callAPI[MemberReport](ctx, c, request)
}

// ListPendingMessages returns one page of the messages that are pending for the member NAME or SITE/NAME.
func (c *Client) ListPendingMessages(ctx context.Context, name string, filter PendingFilter) (*PendingMessages, error) {
	parameters := query{}.setText("sender", filter.Sender).setText("after", filter.After).setInteger("limit", filter.Limit)
	request := newRequest(http.MethodGet, parameters, "members", name, "pending")
	request.duration = fanOutDuration
	return callAPI[PendingMessages](ctx, c, request)
}

// FormatCount returns the number of pending messages, or its range.
func (s *PendingSender) FormatCount() string {
	if s.MinCount == s.MaxCount {
		return strconv.Itoa(s.MinCount)
	}
	return strconv.Itoa(s.MinCount) + " to " + strconv.Itoa(s.MaxCount)
}
