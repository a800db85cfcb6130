package protocol

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// The reads that describe one member. Nothing is collected for them while nobody asks.

const (
	// DefaultPendingLimit is the number of messages that a PendingQuery lists for each sender.
	DefaultPendingLimit = 10
	// MaxPendingLimit bounds them for all senders together.
	MaxPendingLimit = 1000
)

// PendingQuery lists the messages of the site's senders that are pending for one member of any site. It is answered with Pending.
type PendingQuery struct {
	// Peer is SITE/NAME.
	Peer string
	// Sender filters if it is not empty. Only its messages with a sequence above After are then listed.
	Sender message.Sender
	After  uint64
	// Limit applies to each sender. It is DefaultPendingLimit if zero.
	Limit int
}

// PendingMessages has the messages of one sender that are pending for a member.
type PendingMessages struct {
	Sender message.Sender
	// Their number is from MinCount to MaxCount, whatever PendingQuery.After is. The two differ by the archived messages that were not read.
	MinCount, MaxCount int
	// Messages ascends without a hole. The work is bounded, so it may be short or empty although Next is set.
	Messages []PendingMessage
	// BlockedBy is Peer.BlockedBy for the first of Messages.
	BlockedBy *message.ID
	// Next is PendingQuery.After for the following page, or nil on the last.
	Next *uint64
}

// PendingMessage describes one message.
type PendingMessage struct {
	_          struct{} `cbor:",toarray"`
	Serial     message.Serial
	Priority   message.Priority
	Size       uint32
	Subject    string
	AcceptedAt time.Time
}

// LinkQuery asks a relay about a member of the site. The site's leader passes it on, since only its gateways may dial
// every relay of a site. It is answered with Link, which is nil if the relay has no session of the member.
type LinkQuery struct {
	Relay  string
	Member memberset.Index
	// IsForwarded is set on the way from the leader to Relay.
	IsForwarded bool
}

// LinkReport is a relay's view of one member.
type LinkReport struct {
	// CertificateNotAfter is in Unix time.
	CertificateNotAfter int64
	// HasLease means that the relay answers the member's polls with an age, which is about LeaseAge.
	HasLease bool
	LeaseAge time.Duration
	// Statistics is nil if the member is the relay itself.
	Statistics *LinkStatistics
	// Uploads has the first MaxPendingLimit unfinished payloads that the member has asked for.
	Uploads []UploadProgress
}

// LinkStatistics describes the direction from a relay to a device.
type LinkStatistics struct {
	IsResponsive bool
	Age          time.Duration
	RTT, BaseRTT time.Duration
	// The packets are those of the last LossPeriod.
	SentPacketCount, LostPacketCount uint32
	LossPeriod                       time.Duration
	// BytesPerSecond is what the device has lately acknowledged.
	BytesPerSecond uint64
}

// UploadProgress describes the transfer of a payload or, if IsDelta, of its difference from an earlier version.
type UploadProgress struct {
	_  struct{} `cbor:",toarray"`
	ID message.ID
	// DoneBytes are those that the device holds or that are on their way to it.
	DoneBytes, TotalBytes uint32
	IsDelta               bool
}

func (*PendingQuery) isOperation() {}
func (*LinkQuery) isOperation()    {}
