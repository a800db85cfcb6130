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
	// pager is nil if the index stays in memory.
	pager *IndexPager
	references
	// entryCount counts the messages, retainedCount those that have not expired, and locationBytes sums estimateLocationBytes of those.
	entryCount, retainedCount, locationBytes uint64
	// recent has the entries with a header, by position.
	recent      queue.Queue[entry]
	shared      map[sharedKey]*details
	leaseFloors leaseFloors
}

func newOrigin(key wire.FeedKey, source *feed.Feed, pager *IndexPager) *origin {
	return &origin{key: key, feed: source, pager: pager, shared: map[sharedKey]*details{}, references: references{earlyCounted: map[feed.Position]bool{}}}
}

// locationBytes is what the payload store takes for a payload that it has not evicted, besides its share of the size.
const locationBytes = 140

// estimateLocationBytes is 0 for a payload that the store can evict.
func estimateLocationBytes(header *feed.Header) uint64 {
	const payloadDivisor = 512
	if header.Size <= payload.MaxEvictedBytes {
		return 0
	}
	return locationBytes + uint64(header.Size)/payloadDivisor
}

// GetMemoryBytes estimates the memory that the messages from originSite take.
func (s *Server) GetMemoryBytes(originSite string) uint64 {
	// pageBytes is that of a page of the index, and the share of the feed's pages that describe its messages.
	const pageBytes, evictedPayloadBytes, recentEntryBytes = 300, 2, 48
	loaded := s.origins[originSite]
	if loaded == nil || loaded.pager == nil {
		return 0
	}
	recentCount := min(uint64(loaded.recent.Len()), loaded.entryCount)
	recentBytes := recentEntryBytes*recentCount + locationBytes*min(recentCount, loaded.retainedCount)
	oldBytes := pageBytes * (loaded.entryCount - recentCount) / uint64(loaded.pager.pageLength)
	return recentBytes + oldBytes + evictedPayloadBytes*loaded.retainedCount + loaded.locationBytes
}

// stream is the messages of one sender that target the site and are not purged.
type stream struct {
	sender message.Sender
	// origin is nil while the sender's feed is not loaded. The stream is then empty.
	origin *origin
	entryList
	// targeted is a superset of the targets of entries.
	targeted memberset.Set
	// versions has the least recently published series first.
	versions []version
}

// hasTargeted reports whether a retained or purged message may have targeted member.
func (s *stream) hasTargeted(member memberset.Index) bool {
	return s.targeted.Contains(member) || s.origin != nil && s.origin.feed.Base.FindLastPurged(s.sender, member) != message.Serial{}
}

// sealOldEntries leaves the index of a short feed in memory.
func (s *stream) sealOldEntries() {
	if s.origin.pager != nil && s.origin.feed.HasPages() {
		s.sealPage(s.origin.pager)
	}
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
// pager may be nil, which keeps the index in memory.
func (s *Server) Load(now monotonic.Time, originSite string, source *feed.Feed, pager *IndexPager) {
	suspended := s.suspended[originSite]
	if suspended == nil {
		suspended = startIndex(wire.FeedKey{Site: s.config.Site, Origin: originSite}, source, pager)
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
		blob := s.retainPayload(loaded, record, false)
		s.noteVersion(senderStream, record.Header, blob)
		s.prefetchPayload(blob, loaded)
	}
	senderStream.addEntry(record, shared)
	senderStream.sealOldEntries()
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

func (s *stream) addEntry(record *feed.Record, described *details) entry {
	added := entry{serial: record.Header.GetSerial(), position: record.Position, details: described}
	s.appendEntry(added)
	s.targeted.AddAll(record.Targets)
	s.origin.entryCount++
	return added
}

func (s *Server) handlePublish(now monotonic.Time, feedOrigin *origin, record *feed.Record, arrival Arrival) {
	currentAt := s.currentAt
	if s.summaries.isWithheld(feedOrigin.key.Origin) {
		currentAt = 0 // The message may have reached the site before that time.
	}
	extended := s.getStream(record.Header.Sender)
	added := extended.addEntry(record, &details{
		Audience: record.Audience, priority: record.Header.Priority, currentAt: currentAt, header: record.Header,
		blob: s.retainPayload(feedOrigin, record, !arrival.IsBacklog || len(arrival.Payload) > 0),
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

// prefetchPayload accepts a nil blob.
func (s *Server) prefetchPayload(blob *payload.Blob, feedOrigin *origin) {
	if blob != nil && blob.Size() <= s.config.MaxPrefetchBytes {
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
	source := s.streams[record.Header.Sender]
	switch expired := source.findEntry(record.Header.GetSerial()); {
	case expired == nil || expired.isExpired || expired.isAssumed():
		return
	case expired.header == nil:
		source.setDetails(expired.serial, expired.getExpired())
	default:
		expired.isExpired, expired.blob = true, nil
	}
	feedOrigin.retainedCount, feedOrigin.locationBytes = feedOrigin.retainedCount-1, feedOrigin.locationBytes-estimateLocationBytes(record.Header)
	if feedOrigin.dropReference(record.Position) {
		s.config.Payloads.Release(now, record.Header.Digest)
	}
}

func (s *Server) purgeEntries(now monotonic.Time, purgedRecords []*feed.Record) {
	serials := map[*stream][]message.Serial{}
	var shortened []*stream
	for _, record := range purgedRecords {
		if record.Kind == feed.Publish {
			source := s.streams[record.Header.Sender]
			s.releasePayload(now, source.origin, record) // resumeIndex cannot find the record of an expiry that is purged.
			source.origin.entryCount--
			if serials[source] == nil {
				shortened = append(shortened, source)
			}
			serials[source] = append(serials[source], record.Header.GetSerial())
		}
	}
	for _, source := range shortened {
		slices.SortFunc(serials[source], message.Serial.Compare)
		source.removeEntries(slices.Compact(serials[source]))
	}
}
