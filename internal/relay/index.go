package relay

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/relay/transfer"
	"github.com/kernwick/kernwick/internal/storage/payload"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// origin is a feed that the server has loaded.
type origin struct {
	key     wire.FeedKey
	feed    *feed.Feed
	members feedMembers
	// memoryBytes has entryBytes for each message, and estimatePayloadMemory for each retained one.
	memoryBytes uint64
	// recent has the entries with a header, by position.
	recent      queue.Queue[entry]
	shared      map[sharedKey]*details
	leaseFloors leaseFloors
}

// entryBytes approximates the memory of an old entry, with its share of the details.
const entryBytes = 48

// estimatePayloadMemory approximates the bytes that the payload store needs to locate a payload.
func estimatePayloadMemory(header *feed.Header) uint64 {
	const blobBytes, payloadDivisor = 140, 512
	return blobBytes + uint64(header.Size)/payloadDivisor
}

// GetMemoryBytes estimates the memory that the messages from originSite take.
func (s *Server) GetMemoryBytes(originSite string) uint64 {
	if loaded := s.origins[originSite]; loaded != nil {
		return loaded.memoryBytes
	}
	return 0
}

// stream is the messages of one sender that target the site and are not purged.
type stream struct {
	sender message.Sender
	// origin is nil while the sender's feed is not loaded. The stream is then empty.
	origin *origin
	// entries ascend by serial.
	entries []entry
	// targeted is a superset of the targets of entries.
	targeted memberset.Set
	// versions has the least recently published series first.
	versions []version
}

// hasTargeted reports whether a retained or purged message may have targeted member.
func (s *stream) hasTargeted(member memberset.Index) bool {
	return s.targeted.Contains(member) || s.origin != nil && s.origin.feed.Base.FindLastPurged(s.sender, member) != message.Serial{}
}

// getEntriesAfter returns the entries that follow serial.
func (s *stream) getEntriesAfter(serial message.Serial) []entry {
	index, found := s.searchSerial(serial)
	if found {
		index++
	}
	return s.entries[index:]
}

// findEntry returns nil or a pointer that is valid until the stream changes.
func (s *stream) findEntry(serial message.Serial) *entry {
	if index, found := s.searchSerial(serial); found {
		return &s.entries[index]
	}
	return nil
}

func (s *stream) searchSerial(serial message.Serial) (index int, found bool) {
	// Most searches are for a recent message, and should not touch the memory of the old ones.
	const recentCount = 64
	start := max(len(s.entries)-recentCount, 0)
	if start > 0 && s.entries[start].serial.After(serial) {
		start = 0
	}
	index, found = slices.BinarySearchFunc(s.entries[start:], serial, func(e entry, target message.Serial) int { return e.serial.Compare(target) })
	return start + index, found
}

func (s *Server) getStream(sender message.Sender) *stream {
	found := s.streams[sender]
	if found == nil {
		found = &stream{sender: sender}
		s.streams[sender] = found
		s.streamList = append(s.streamList, found)
	}
	found.origin = s.origins[sender.Site()]
	return found
}

// IsLoaded reports whether the server has the feed from originSite.
func (s *Server) IsLoaded(originSite string) bool { return s.origins[originSite] != nil }

// Load starts to serve the feed from originSite. The feed must have every
// record through its Base.PurgedThrough: a device is told that nothing else
// targeted it, and that must never be a guess. A long feed needs further calls until IsLoaded.
func (s *Server) Load(now monotonic.Time, originSite string, source *feed.Feed) {
	suspended := s.suspended[originSite]
	if suspended == nil {
		suspended = startIndex(wire.FeedKey{Site: s.config.Site, Origin: originSite}, source)
		s.suspended[originSite] = suspended
	}
	if !s.extendIndex(suspended) {
		return
	}
	loaded := s.resumeIndex(now, suspended)
	for _, sender := range slices.Sorted(maps.Keys(source.Base.Tombstones)) {
		s.getStream(sender)
	}
	if source.Err() != nil {
		s.Unload(now, originSite)
		return
	}
	s.rebuildSummary(loaded)
	for _, session := range s.sessions {
		session.openCursors(now, loaded)
	}
}

func (s *Server) addOldEntry(senderStream *stream, record *feed.Record, isExpired bool) {
	loaded := senderStream.origin
	shared := loaded.shareDetails(sharedKey{record.Audience, record.Header.Priority}, 0)
	if isExpired {
		shared = shared.getExpired()
	} else {
		blob := s.retainPayload(loaded, record.Header)
		s.noteVersion(senderStream, record.Header, blob)
		s.prefetchPayload(blob, loaded)
	}
	senderStream.addEntry(record, shared)
}

// Arrival describes how a Publish record reached the relay.
type Arrival struct {
	// Source is the link that carried Payload.
	Source *link.Link
	// Payload is nil unless it was pushed with the record.
	Payload []byte
	// IsBacklog marks a record of a long catch-up.
	IsBacklog bool
}

// Append indexes a record that was just appended to the loaded feed from
// originSite. For a Purge, purgedRecords is what the feed removed.
func (s *Server) Append(now monotonic.Time, originSite string, record *feed.Record, arrival Arrival, purgedRecords []*feed.Record) {
	loaded := s.origins[originSite]
	switch record.Kind {
	case feed.Publish:
		s.handlePublish(now, loaded, record, arrival)
	case feed.Expire:
		s.expireEntry(now, loaded, record.Reference)
	case feed.Purge:
		s.purgeEntries(now, purgedRecords)
	case feed.Lease:
		s.handleLeaseChange(now, loaded, record.Lease)
	}
	s.updateSummary(loaded, record)
}

func (s *Server) retainPayload(feedOrigin *origin, header *feed.Header) *payload.Blob {
	feedOrigin.memoryBytes += estimatePayloadMemory(header)
	return s.config.Payloads.Store().Retain(header.Digest, header.Size)
}

func (s *stream) addEntry(record *feed.Record, described *details) entry {
	added := entry{serial: record.Header.GetSerial(), position: record.Position, details: described}
	s.entries = append(s.entries, added)
	s.targeted.AddAll(record.Targets)
	s.origin.memoryBytes += entryBytes
	return added
}

func (s *Server) handlePublish(now monotonic.Time, feedOrigin *origin, record *feed.Record, arrival Arrival) {
	currentAt := s.currentAt
	if s.summaries.isWithheld(feedOrigin.key.Origin) {
		currentAt = 0 // The message may have reached the site before that time.
	}
	extended := s.getStream(record.Header.Sender)
	added := extended.addEntry(record, &details{
		Audience: record.Audience, priority: record.Header.Priority, currentAt: currentAt, header: record.Header, blob: s.retainPayload(feedOrigin, record.Header),
	})
	s.noteVersion(extended, record.Header, added.blob)
	if len(arrival.Payload) > 0 {
		s.config.Payloads.Write(arrival.Source, added.blob, 0, arrival.Payload)
	}
	if arrival.IsBacklog {
		s.prefetchPayload(added.blob, feedOrigin)
	} else {
		added.arrivedAt = now
		if header := record.Header; header.Size <= s.config.MaxPrefetchBytes {
			s.config.Payloads.PrefetchLive(now, added.blob, feedOrigin.key, transfer.GetClass(header.Priority, header.Size))
		}
	}
	s.compactEntries(now, feedOrigin)
	feedOrigin.recent.Push(added)
	targets := extended.omitSuccessors(added.serial, record.Targets)
	requiredHolds, otherHolds := s.scheduler.planMessage(now, record, s.countAttached(targets), s.countAttached(record.Required))
	for _, session := range s.sessions {
		switch {
		case !targets.Contains(session.member) || !session.isAttached():
		case record.Required.Contains(session.member):
			session.handlePublish(now, extended, added, requiredHolds)
		default:
			session.handlePublish(now, extended, added, otherHolds)
		}
	}
	s.scheduler.startDueBursts(now)
}

func (s *Server) prefetchPayload(blob *payload.Blob, feedOrigin *origin) {
	if blob.Size() <= s.config.MaxPrefetchBytes {
		s.config.Payloads.Prefetch(blob, feedOrigin.key)
	}
}

func (s *Server) expireEntry(now monotonic.Time, feedOrigin *origin, position feed.Position) {
	record := feedOrigin.feed.FindRecord(position)
	if record == nil || record.Kind != feed.Publish {
		return
	}
	id := record.Header.GetID()
	s.releasePayload(now, feedOrigin, record)
	for _, session := range s.sessions {
		if session.uploads.Len() > 0 {
			session.handleExpiry(now, id)
		}
	}
}

// releasePayload marks the entry of record as expired, if it has a retained one.
func (s *Server) releasePayload(now monotonic.Time, feedOrigin *origin, record *feed.Record) {
	if record.Kind != feed.Publish || s.streams[record.Header.Sender] == nil {
		return
	}
	switch expired := s.streams[record.Header.Sender].findEntry(record.Header.GetSerial()); {
	case expired == nil || expired.isExpired:
		return
	case expired.header == nil:
		expired.details = expired.getExpired()
	default:
		expired.isExpired, expired.blob = true, nil
	}
	feedOrigin.memoryBytes -= estimatePayloadMemory(record.Header)
	s.config.Payloads.Release(now, record.Header.Digest)
}

func (s *Server) purgeEntries(now monotonic.Time, purgedRecords []*feed.Record) {
	indexes := map[*stream][]int{}
	for _, record := range purgedRecords {
		if record.Kind == feed.Publish {
			shortened := s.streams[record.Header.Sender]
			s.releasePayload(now, shortened.origin, record) // resumeIndex cannot find the record of an expiry that is purged.
			shortened.origin.memoryBytes -= entryBytes
			if index, found := shortened.searchSerial(record.Header.GetSerial()); found {
				indexes[shortened] = append(indexes[shortened], index)
			}
		}
	}
	for shortened, removed := range indexes {
		slices.Sort(removed)
		shortened.entries = queue.RemoveIndexes(shortened.entries, slices.Compact(removed))
	}
}
