package messages

import (
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/message"
)

const (
	unsharedUnitBytes = 16
	termsBytes        = 32
	inboxBytes        = 208
	// payloadDivisor accounts for the payload store, which takes about 128 bytes for each extent of 64 KiB.
	payloadDivisor = 512
)

// estimateMemory approximates the bytes that a message takes on a gateway: in the ledger and its feeds, the relay's
// index and the payload store. BenchmarkMemory and the engine's BenchmarkFullGateway give the constants.
// The result depends on what this replica's interner held, so applying a command must not use it.
func (v entryView) estimateMemory() uint64 {
	const messageBytes, otherSiteBytes = 465, 150
	return uint64(messageBytes + otherSiteBytes*(v.progress.CountDeliveries()-1) +
		int(v.Entry.getChargedSize())/payloadDivisor + unsharedUnitBytes*int(v.progress.unsharedUnits) + v.progress.GetResolution().EstimateMemory())
}

// getWeight returns what a message counts toward capacity.Weight. Stored commands depend on the
// constants: with others, a replay would accept a publish that was refused, or the reverse.
func (v entryView) getWeight() uint64 {
	const messageWeight, siteWeight, attributeWeight, sizeDivisor = 950, 170, 32, 512
	total := messageWeight + siteWeight*v.progress.CountDeliveries() + int(v.Entry.getChargedSize())/sizeDivisor + v.progress.GetResolution().EstimateMemory()
	for _, attribute := range v.Entry.Header.Attributes {
		total += attributeWeight + len(attribute.Key) + len(attribute.Value)
	}
	return uint64(total)
}

// getChargedSize returns the payload bytes that count toward the limits of messages. The messages of an artifact share the
// payload of its version, which counts once, toward the limit of artifacts.
func (e *Entry) getChargedSize() uint32 {
	if e.IsZoneMessage() && artifact.IsSender(e.Header.Sender) {
		return 0
	}
	return e.Header.Size
}

// CountMessages returns the number of messages that are not purged.
func (s *Store) CountMessages() int {
	return len(s.Entries) + int(s.Archive.Totals.MessageCount)
}

// CountRetainedMessages returns the number of messages that have not expired.
func (s *Store) CountRetainedMessages() int {
	return len(s.Entries) - len(s.Recent.expired) + int(s.Archive.Totals.retainedCount)
}

// GetRetainedBytes sums the payloads of the messages that have not expired.
func (s *Store) GetRetainedBytes() uint64 {
	return s.Recent.payloadBytes + uint64(s.Archive.Totals.payloadBytes)
}

// payloadLocationBytes is what the payload store takes for a payload that it has not evicted, besides its share of the size.
const payloadLocationBytes = 140

func estimateLocationBytes(size uint32) int64 {
	if size <= protocol.MaxInlinePayload {
		return 0
	}
	return payloadLocationBytes + int64(size)/payloadDivisor
}

// EstimateMemory extends entryView.estimateMemory to all messages. An archived one has a share of the summaries of its pages,
// in the ledger and the relay, and of the filters for its key and its payload. It may also have an entry in an unread inbox.
func (s *Store) EstimateMemory() uint64 {
	const pageBytes, feedPageBytes, spanBytes, evictedPayloadBytes, runBytes, inboxEntryBytes, maxInboxCount = 580, 170, 44, 2, 320, 160, 1 << 19
	const subjectBytes = 192 // With its copy in a snapshot.
	a := &s.Archive
	totalBytes := a.Numbers.EstimateMemory() + pageBytes*len(a.Pages) + spanBytes*a.spanCount + runBytes*a.RunCount + subjectBytes*s.SubjectCount
	for _, target := range s.Sites {
		totalBytes += feedPageBytes * target.Feed.CountPages()
	}
	payloadBytes := a.Totals.locationBytes + evictedPayloadBytes*a.Totals.retainedCount + payloadLocationBytes*min(a.Totals.retainedCount, s.residentPayloadCount)
	return s.Recent.MemoryBytes + uint64(totalBytes) + uint64(payloadBytes+inboxEntryBytes*min(a.Totals.MessageCount, maxInboxCount))
}

// Capacity is the part of the leader's Limits that a message of one priority may use.
type Capacity struct {
	_             struct{} `cbor:",toarray"`
	RetainedBytes uint64
	// Weight is the leader's recentIndex.weight plus its free memory, so it also bounds the publishes that are in flight.
	Weight                    uint64
	MessageCount, SenderCount int
}

// ComputeCapacity runs on the leader. The command carries the result, since voters may have different limits.
func (s *Store) ComputeCapacity(limits *protocol.Limits, priority message.Priority) Capacity {
	limit := Capacity{RetainedBytes: limits.MaxRetainedBytes, MessageCount: limits.MaxMessageCount, SenderCount: limits.MaxSenderCount}
	memoryBytes := limits.MaxMessageMemoryBytes
	if priority != message.Safety {
		memoryBytes -= memoryBytes * uint64(limits.SafetyReservePercent) / 100
		limit.RetainedBytes -= limit.RetainedBytes * uint64(limits.SafetyReservePercent) / 100
		limit.MessageCount -= limit.MessageCount * limits.SafetyReservePercent / 100
		limit.SenderCount -= limit.SenderCount * limits.SafetyReservePercent / 100
	}
	if usedBytes := s.EstimateMemory(); usedBytes < memoryBytes {
		limit.Weight = s.Recent.Weight + memoryBytes - usedBytes
	}
	return limit
}

// CheckCapacity returns NoCapacity if request would exceed limit.
func (s *Store) CheckCapacity(request *protocol.Publish, limit Capacity) *protocol.Error {
	switch {
	case s.GetRetainedBytes()+uint64(request.Size) > limit.RetainedBytes:
		return protocol.Errorf(protocol.NoCapacity, "retention", "site %s retains %d bytes, and %d more exceed the limit of %d for priority %s",
			s.SiteName, s.GetRetainedBytes(), request.Size, limit.RetainedBytes, request.Priority)
	case s.CountMessages() >= limit.MessageCount:
		return protocol.Errorf(protocol.NoCapacity, "retention", "site %s holds %d messages, and the limit for priority %s is %d",
			s.SiteName, s.CountMessages(), request.Priority, limit.MessageCount)
	case s.Recent.Weight >= limit.Weight:
		return protocol.Errorf(protocol.NoCapacity, "retention", "the %d messages of site %s take all the memory that max_message_memory allows for priority %s",
			s.CountMessages(), s.SiteName, request.Priority)
	case s.Senders[request.Sender] == nil && len(s.Senders) >= limit.SenderCount:
		return protocol.Errorf(protocol.NoCapacity, "sender", "sender %q exceeds the limit of %d senders of site %s for priority %s",
			request.Sender, limit.SenderCount, s.SiteName, request.Priority)
	default:
		return nil
	}
}
