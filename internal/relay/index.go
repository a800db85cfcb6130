package relay

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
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
	key  wire.FeedKey
	feed *feed.Feed
	// memoryBytes sums estimateMemory over the messages of the feed.
	memoryBytes uint64
}

// estimateMemory approximates the bytes that a message takes in the feed, the index and the payload store.
func estimateMemory(header *feed.Header) uint64 {
	const messageBytes, attributeBytes, payloadDivisor = 700, 32, 512
	total := messageBytes + int(header.Size)/payloadDivisor
	for _, attribute := range header.Attributes {
		total += attributeBytes + len(attribute.Key) + len(attribute.Value)
	}
	return uint64(total)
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
	entries []*entry
	// targeted is a superset of the targets of entries.
	targeted memberset.Set
}

type entry struct {
	serial message.Serial
	record *feed.Record
	// blob is nil once the message has expired.
	blob *payload.Blob
	// arrivedAt is 0 for a message that was old when it reached this relay.
	arrivedAt monotonic.Time
	// currentAt is the last time at which the server was current without this message, or 0 if that is unknown.
	currentAt monotonic.Time
}

func (e *entry) isExpired() bool { return e.blob == nil }

// hasTargeted reports whether a retained or purged message may have targeted member.
func (s *stream) hasTargeted(member memberset.Index) bool {
	return s.targeted.Contains(member) || s.origin != nil && s.origin.feed.Base.FindLastPurged(s.sender, member) != message.Serial{}
}

// getEntriesAfter returns the entries that follow serial.
func (s *stream) getEntriesAfter(serial message.Serial) []*entry {
	index, found := s.searchSerial(serial)
	if found {
		index++
	}
	return s.entries[index:]
}

func (s *stream) findEntry(serial message.Serial) *entry {
	if index, found := s.searchSerial(serial); found {
		return s.entries[index]
	}
	return nil
}

func (s *stream) searchSerial(serial message.Serial) (index int, found bool) {
	return slices.BinarySearchFunc(s.entries, serial, func(e *entry, target message.Serial) int { return e.serial.Compare(target) })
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
// targeted it, and that must never be a guess.
func (s *Server) Load(now monotonic.Time, originSite string, source *feed.Feed) {
	loaded := &origin{key: wire.FeedKey{Site: s.config.Site, Origin: originSite}, feed: source}
	s.origins[originSite] = loaded
	for _, sender := range slices.Sorted(maps.Keys(source.Base.Tombstones)) {
		s.getStream(sender)
	}
	for _, record := range source.GetRecordsAfter(0) {
		switch record.Kind {
		case feed.Publish:
			_, added := s.addEntry(record, 0)
			s.prefetchPayload(added, loaded)
		case feed.Expire:
			s.expireEntry(now, loaded, record.Reference)
		case feed.Purge:
		}
	}
	s.rebuildSummary(loaded)
	for _, session := range s.sessions {
		session.openCursors(now, loaded)
	}
}

// Unload stops serving the feed from originSite.
func (s *Server) Unload(now monotonic.Time, originSite string) {
	unloaded := s.origins[originSite]
	if unloaded == nil {
		return
	}
	delete(s.origins, originSite)
	// Without the feed, the server cannot tell which of its messages a device lacks.
	if originSite == s.config.Site {
		s.currentAt = 0
	}
	s.withholdSummary(unloaded)
	for _, emptied := range s.streamList {
		if emptied.origin != unloaded {
			continue
		}
		for _, removed := range emptied.entries {
			s.releasePayload(now, removed)
		}
		*emptied = stream{sender: emptied.sender}
	}
	for _, session := range s.sessions {
		session.closeCursors(now, originSite)
	}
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
// originSite. For a Purge, purged is what the feed removed.
func (s *Server) Append(now monotonic.Time, originSite string, record *feed.Record, arrival Arrival, purged []*feed.Record) {
	loaded := s.origins[originSite]
	switch record.Kind {
	case feed.Publish:
		s.handlePublish(now, loaded, record, arrival)
	case feed.Expire:
		s.expireEntry(now, loaded, record.Reference)
	case feed.Purge:
		s.purgeEntries(purged)
	}
	s.updateSummary(loaded, record)
}

// ReplaceRecord follows feed.Feed.ReplaceRecord on a loaded feed.
func (s *Server) ReplaceRecord(equal *feed.Record) {
	if equal.Kind != feed.Publish || s.streams[equal.Header.Sender] == nil {
		return
	}
	if found := s.streams[equal.Header.Sender].findEntry(equal.Header.GetSerial()); found != nil {
		found.record = equal
	}
}

func (s *Server) addEntry(record *feed.Record, currentAt monotonic.Time) (*stream, *entry) {
	header := record.Header
	added := &entry{
		serial:    header.GetSerial(),
		record:    record,
		blob:      s.config.Payloads.Store().Retain(header.Digest, header.Size),
		currentAt: currentAt,
	}
	extended := s.getStream(header.Sender)
	extended.entries = append(extended.entries, added)
	extended.targeted.AddAll(record.Targets)
	extended.origin.memoryBytes += estimateMemory(header)
	return extended, added
}

func (s *Server) handlePublish(now monotonic.Time, loaded *origin, record *feed.Record, arrival Arrival) {
	currentAt := s.currentAt
	if s.summaries.isWithheld(loaded.key.Origin) {
		currentAt = 0 // The message may have reached the site before that time.
	}
	extended, added := s.addEntry(record, currentAt)
	if len(arrival.Payload) > 0 {
		s.config.Payloads.Write(arrival.Source, added.blob, 0, arrival.Payload)
	}
	if arrival.IsBacklog {
		s.prefetchPayload(added, loaded)
	} else {
		added.arrivedAt = now
		if header := record.Header; header.Size <= s.config.MaxPrefetchBytes {
			s.config.Payloads.Fetch(now, added.blob, transfer.Need{Key: loaded.key, Class: transfer.GetClass(header.Priority, header.Size)})
		}
	}
	requiredHolds, otherHolds := s.scheduler.planMessage(now, record, s.countAttached(record.Required))
	for _, session := range s.sessions {
		switch {
		case !record.Targets.Contains(session.member) || !session.isAttached():
		case record.Required.Contains(session.member):
			session.handlePublish(now, extended, added, requiredHolds)
		default:
			session.handlePublish(now, extended, added, otherHolds)
		}
	}
	s.scheduler.startDueBursts(now)
}

func (s *Server) prefetchPayload(added *entry, loaded *origin) {
	if added.record.Header.Size <= s.config.MaxPrefetchBytes {
		s.config.Payloads.Prefetch(added.blob, loaded.key)
	}
}

func (s *Server) expireEntry(now monotonic.Time, loaded *origin, position feed.Position) {
	record := loaded.feed.FindRecord(position)
	if record == nil || record.Kind != feed.Publish {
		return
	}
	id := record.Header.GetID()
	s.releasePayload(now, s.streams[id.Sender].findEntry(id.Serial))
	for _, session := range s.sessions {
		if session.uploads.Len() > 0 {
			session.handleExpiry(now, id)
		}
	}
}

func (s *Server) releasePayload(now monotonic.Time, expired *entry) {
	if expired != nil && !expired.isExpired() {
		s.config.Payloads.Release(now, expired.record.Header.Digest)
		expired.blob = nil
	}
}

func (s *Server) purgeEntries(purged []*feed.Record) {
	serials := map[*stream]map[message.Serial]bool{}
	for _, record := range purged {
		if record.Kind == feed.Publish {
			shortened := s.streams[record.Header.Sender]
			shortened.origin.memoryBytes -= estimateMemory(record.Header)
			if serials[shortened] == nil {
				serials[shortened] = map[message.Serial]bool{}
			}
			serials[shortened][record.Header.GetSerial()] = true
		}
	}
	for shortened, removed := range serials {
		shortened.removeEntries(removed)
	}
}

// removeEntries visits only the prefix that ends with the last removed entry.
func (s *stream) removeEntries(serials map[message.Serial]bool) {
	var kept []*entry
	end := 0
	for ; end-len(kept) < len(serials) && end < len(s.entries); end++ {
		if !serials[s.entries[end].serial] {
			kept = append(kept, s.entries[end])
		}
	}
	start := end - len(kept)
	clear(s.entries[:start])
	copy(s.entries[start:], kept)
	s.entries = s.entries[start:]
}
