package ledger

import "github.com/kernwick/kernwick/internal/model/message"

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
	return uint64(messageBytes + otherSiteBytes*(v.progress.countDeliveries()-1) +
		int(v.entry.header.Size)/payloadDivisor + unsharedUnitBytes*int(v.progress.unsharedUnits) + v.progress.getResolution().estimateMemory())
}

// getWeight returns what a message counts toward capacity.Weight. Stored commands depend on the
// constants: with others, a replay would accept a publish that was refused, or the reverse.
func (v entryView) getWeight() uint64 {
	const messageWeight, siteWeight, attributeWeight, sizeDivisor = 950, 170, 32, 512
	total := messageWeight + siteWeight*v.progress.countDeliveries() + int(v.entry.header.Size)/sizeDivisor + v.progress.getResolution().estimateMemory()
	for _, attribute := range v.entry.header.Attributes {
		total += attributeWeight + len(attribute.Key) + len(attribute.Value)
	}
	return uint64(total)
}

// countMessages returns the number of messages that are not purged.
func (s *messageStore) countMessages() int {
	return len(s.entries) + int(s.archive.totals.messageCount)
}

func (s *messageStore) countRetainedMessages() int {
	return len(s.entries) - len(s.recent.expired) + int(s.archive.totals.retainedCount)
}

func (s *messageStore) getRetainedBytes() uint64 {
	return s.recent.payloadBytes + uint64(s.archive.totals.payloadBytes)
}

// estimateMemory extends entryView.estimateMemory to all messages. An archived one keeps the prefix of its key and
// its entry in the relay's index, the location of its payload while it is retained, and possibly an entry in an unread inbox.
func (s *messageStore) estimateMemory() uint64 {
	const indexBytes, payloadLocationBytes, runBytes, inboxEntryBytes, maxInboxCount = 88, 140, 320, 160, 1 << 19
	const subjectBytes = 192 // With its copy in a snapshot.
	totals := s.archive.totals
	return s.recent.memoryBytes + uint64(indexBytes*totals.messageCount+inboxEntryBytes*min(totals.messageCount, maxInboxCount)+
		payloadLocationBytes*totals.retainedCount+totals.payloadBytes/payloadDivisor+runBytes*int64(s.archive.runCount)+subjectBytes*int64(s.subjectCount))
}

// capacity is the part of the leader's Limits that a message of one priority may use.
type capacity struct {
	_             struct{} `cbor:",toarray"`
	RetainedBytes uint64
	// Weight is the leader's recentIndex.weight plus its free memory, so it also bounds the publishes that are in flight.
	Weight                    uint64
	MessageCount, SenderCount int
}

func (s *messageStore) computeCapacity(limits *Limits, priority message.Priority) capacity {
	limit := capacity{RetainedBytes: limits.MaxRetainedBytes, MessageCount: limits.MaxMessageCount, SenderCount: limits.MaxSenderCount}
	memoryBytes := limits.MaxMessageMemoryBytes
	if priority != message.Safety {
		memoryBytes -= memoryBytes * uint64(limits.SafetyReservePercent) / 100
		limit.RetainedBytes -= limit.RetainedBytes * uint64(limits.SafetyReservePercent) / 100
		limit.MessageCount -= limit.MessageCount * limits.SafetyReservePercent / 100
		limit.SenderCount -= limit.SenderCount * limits.SafetyReservePercent / 100
	}
	if usedBytes := s.estimateMemory(); usedBytes < memoryBytes {
		limit.Weight = s.recent.weight + memoryBytes - usedBytes
	}
	return limit
}

func (s *messageStore) checkCapacity(request *Publish, limit capacity) *Error {
	switch {
	case s.getRetainedBytes()+uint64(request.Size) > limit.RetainedBytes:
		return errorf(NoCapacity, "retention", "site %s retains %d bytes, and %d more exceed the limit of %d for priority %s",
			s.siteName, s.getRetainedBytes(), request.Size, limit.RetainedBytes, request.Priority)
	case s.countMessages() >= limit.MessageCount:
		return errorf(NoCapacity, "retention", "site %s holds %d messages, and the limit for priority %s is %d",
			s.siteName, s.countMessages(), request.Priority, limit.MessageCount)
	case s.recent.weight >= limit.Weight:
		return errorf(NoCapacity, "retention", "the %d messages of site %s take all the memory that max_message_memory allows for priority %s",
			s.countMessages(), s.siteName, request.Priority)
	case s.senders[request.Sender] == nil && len(s.senders) >= limit.SenderCount:
		return errorf(NoCapacity, "sender", "sender %q exceeds the limit of %d senders of site %s for priority %s",
			request.Sender, limit.SenderCount, s.siteName, request.Priority)
	default:
		return nil
	}
}
