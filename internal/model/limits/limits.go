// Package limits defines the configurable bounds of a ledger, so that a configuration can hold them without importing the ledger.
package limits

import (
	"cmp"
	"time"

	"github.com/kernwick/kernwick/internal/model/roster"
)

// Ledger bounds one site's ledger. A zero field takes its default. The leader's
// values decide, so voters with different limits still agree on the state.
type Ledger struct {
	// MaxPayloadBytes bounds one payload. Default 64 MiB.
	MaxPayloadBytes uint64
	// MaxRetainedBytes bounds the payloads of all unexpired messages of the site's senders. Default 16 GiB.
	MaxRetainedBytes uint64
	// MaxArtifactBytes bounds the versions of artifacts that the site stores. Default 4 GiB.
	MaxArtifactBytes uint64
	// MaxMessageCount bounds the messages that are not yet purged. Default 100,000,000.
	MaxMessageCount int
	// MaxMessageMemoryBytes bounds the estimated memory of those messages on each voter. Default 352 MiB.
	MaxMessageMemoryBytes uint64
	// MessageCacheBytes is the memory of the recent messages, beyond which the leader moves the oldest to the disk.
	// Each relay's own value also sizes its caches of such messages. Default 16 MiB, or 1/22 of a lower MaxMessageMemoryBytes.
	MessageCacheBytes uint64
	// SafetyReservePercent is the share of MaxRetainedBytes, MaxMessageCount, MaxMessageMemoryBytes and
	// MaxSenderCount that only safety messages may use. Default 10.
	SafetyReservePercent int
	// MaxSenderCount bounds the senders of the site, which are never forgotten. Default 4,096.
	MaxSenderCount int
	// MaxRetention bounds the retention of a message. Default 30 days.
	MaxRetention time.Duration
	// History is how long status and idempotency key outlive retention. Default 15 minutes.
	// Like RobotClasses, it is only the first value of the site's roster.Settings.
	History time.Duration
	// MaxWatchCount bounds the open watches on the leader. Default 100,000.
	MaxWatchCount int
	// RobotClasses lists the classes whose members must confirm for clearance. Default "robot".
	RobotClasses []string
	// AuditRetention is how long a voter keeps audit events. Default 180 days. Each voter's own value applies.
	AuditRetention time.Duration
	// MaxAuditBytes bounds the audit files of one ledger on one voter. Default 128 GiB. Each voter's own value applies.
	MaxAuditBytes uint64
}

// WithDefaults returns l with the default in each zero field.
func (l Ledger) WithDefaults() Ledger {
	l.MaxPayloadBytes = cmp.Or(l.MaxPayloadBytes, 64<<20)
	l.MaxRetainedBytes = cmp.Or(l.MaxRetainedBytes, 16<<30)
	l.MaxArtifactBytes = cmp.Or(l.MaxArtifactBytes, 4<<30)
	l.MaxMessageCount = cmp.Or(l.MaxMessageCount, 100_000_000)
	l.MaxMessageMemoryBytes = cmp.Or(l.MaxMessageMemoryBytes, 352<<20)
	l.MessageCacheBytes = cmp.Or(l.MessageCacheBytes, min(l.MaxMessageMemoryBytes/22, 16<<20))
	l.SafetyReservePercent = cmp.Or(l.SafetyReservePercent, 10)
	l.MaxSenderCount = cmp.Or(l.MaxSenderCount, 4096)
	l.MaxRetention = cmp.Or(l.MaxRetention, 30*24*time.Hour)
	l.History = cmp.Or(l.History, roster.DefaultHistory)
	l.MaxWatchCount = cmp.Or(l.MaxWatchCount, 100_000)
	l.AuditRetention = cmp.Or(l.AuditRetention, 180*24*time.Hour)
	l.MaxAuditBytes = cmp.Or(l.MaxAuditBytes, 128<<30)
	if len(l.RobotClasses) == 0 {
		l.RobotClasses = []string{"robot"}
	}
	return l
}

// MaxPageLength bounds GetPageLength.
const MaxPageLength = 256

// WidenPage returns the length of the next page of a list with pageCount pages, of which the first have length.
// Each page keeps a summary in memory, so a long list takes longer pages, although the core then needs longer to decode one.
func WidenPage(length, pageCount, maxNarrowCount int) int {
	const factor = 4
	if pageCount > maxNarrowCount {
		return factor * length
	}
	return length
}

// GetPageLength returns the number of messages that are written to the disk and read from it together.
func (l *Ledger) GetPageLength() int {
	const cacheBytesPerMessage, minLength = 16 << 10, 4
	return int(min(max(l.MessageCacheBytes/cacheBytesPerMessage, minLength), MaxPageLength))
}

// GetPageSegmentBytes returns the size of the files that hold pages.
func (l *Ledger) GetPageSegmentBytes() int64 {
	const segmentBytesPerMessage = 16 << 10
	return int64(l.GetPageLength()) * segmentBytesPerMessage
}

// CacheBytesPerResidentPayload is MessageCacheBytes divided by the number of small payloads whose locations stay in memory.
const CacheBytesPerResidentPayload = 128
