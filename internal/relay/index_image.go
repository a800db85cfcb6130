package relay

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// IndexPager stores the old entries of any number of indexes.
type IndexPager struct {
	cache      *paging.Cache[[]entry]
	format     entryFormat
	pageLength int
	canWrite   func() bool
}

// NewIndexPager returns a pager that adds no page while canWrite is false.
// runNumber must differ from that of each process whose pages it reads, since their times come from another clock.
func NewIndexPager(store paging.Store, cacheBytes, pageLength int, runNumber uint64, canWrite func() bool) *IndexPager {
	format := entryFormat{runNumber: runNumber}
	return &IndexPager{cache: paging.NewCache[[]entry](store, format, cacheBytes), format: format, pageLength: pageLength, canWrite: canWrite}
}

// Err is not nil once a page could not be read. Each feed with pages must then be unloaded. p may be nil.
func (p *IndexPager) Err() error {
	if p == nil {
		return nil
	}
	return p.cache.Err()
}

// entryFormat implements paging.Format. It stores each entry as an old one.
type entryFormat struct{ runNumber uint64 }

func (f entryFormat) EncodePage(entries []entry) []byte {
	var audiences codec.Dictionary[*feed.Audience]
	var shared codec.Dictionary[*details]
	appendDetails := func(d *details, buffer []byte) []byte {
		buffer = codec.AppendUint(codec.AppendUint(buffer, audiences.Add(d.Audience, (*feed.Audience).Append)), d.priority)
		return codec.AppendUint(codec.AppendBool(buffer, d.isExpired), d.currentAt)
	}
	body, previous := codec.AppendUint(nil, len(entries)), entry{}
	for _, e := range entries {
		body = codec.AppendDelta(codec.AppendDelta(body, e.serial.Epoch, previous.serial.Epoch), e.serial.Sequence, previous.serial.Sequence)
		body, previous = codec.AppendUint(codec.AppendDelta(body, e.position, previous.position), shared.Add(e.details, appendDetails)), e
	}
	return append(shared.Append(audiences.Append(codec.AppendUint(nil, f.runNumber))), body...)
}

func (f entryFormat) DecodePage(data []byte) ([]entry, error) {
	reader := codec.NewReader(data)
	isOwnRun, audiences := reader.Uint() == f.runNumber, codec.ReadList(&reader, feed.ReadAudience)
	shared := codec.ReadList(&reader, func(reader *codec.Reader) details {
		d := details{Audience: codec.ReadElement(reader, audiences), priority: message.Priority(reader.Byte()), isExpired: reader.Bool()}
		if currentAt := monotonic.Time(reader.Uint()); isOwnRun {
			d.currentAt = currentAt
		}
		return d
	})
	var e entry
	entries := codec.ReadList(&reader, func(reader *codec.Reader) entry {
		e.serial = message.Serial{Epoch: codec.ReadDelta(reader, e.serial.Epoch), Sequence: codec.ReadDelta(reader, e.serial.Sequence)}
		e.position, e.details = codec.ReadDelta(reader, e.position), codec.ReadElement(reader, shared)
		return e
	})
	return entries, reader.Finish()
}

func (entryFormat) EstimateMemory(entries []entry) int {
	// That allows for details of its own, and for a share of a set of targets.
	const bytesPerEntry = 160
	return bytesPerEntry * len(entries)
}

// FlushPages puts each changed page of every index in the store, and returns the IDs of all.
func (s *Server) FlushPages() (ids []paging.ID) {
	for _, listed := range s.streamList {
		ids = listed.flushPages(ids)
	}
	for _, originSite := range slices.Sorted(maps.Keys(s.suspended)) {
		ids = s.suspended[originSite].flushPages(ids)
	}
	return ids
}

// CountPages returns the length of FlushPages.
func (s *Server) CountPages() (count int) {
	for _, listed := range s.streamList {
		count += len(listed.pages)
	}
	for _, suspended := range s.suspended {
		for _, kept := range suspended.streams {
			count += len(kept.pages)
		}
	}
	return count
}

func (l *entryList) flushPages(ids []paging.ID) []paging.ID {
	for _, sealed := range l.pages {
		ids = append(ids, l.pager.cache.Flush(&sealed.content))
	}
	return ids
}

func (x *suspendedIndex) flushPages(ids []paging.ID) []paging.ID {
	for _, sender := range slices.Sorted(maps.Keys(x.streams)) {
		ids = x.streams[sender].flushPages(ids)
	}
	return ids
}

// AppendIndex appends an image of the index of the loaded feed from originSite, and adds the pages that it names to pageIDs.
func (s *Server) AppendIndex(buffer []byte, pageIDs []paging.ID, originSite string) ([]byte, []paging.ID) {
	loaded := s.origins[originSite]
	buffer = codec.AppendUint(codec.AppendUint(buffer, loaded.retainedCount), loaded.locationBytes)
	for _, source := range s.streamList {
		if source.origin != loaded {
			continue
		}
		buffer = source.targeted.Append(codec.AppendUint(codec.AppendBytes(buffer, source.sender), source.count))
		buffer = codec.AppendUint(codec.AppendBytes(buffer, loaded.pager.format.EncodePage(source.tail)), len(source.pages))
		previous := &entryPage{}
		for _, sealed := range source.pages {
			if buffer = codec.AppendBool(buffer, sealed.pageTargets != previous.pageTargets); sealed.pageTargets != previous.pageTargets {
				buffer = sealed.urgent.Append(sealed.safety.Append(sealed.all.Append(buffer)))
			}
			id := loaded.pager.cache.Flush(&sealed.content)
			buffer = append(appendSerialDelta(appendSerialDelta(buffer, sealed.first, previous.last), sealed.last, sealed.first), id[:]...)
			pageIDs, previous = append(pageIDs, id), sealed
		}
	}
	return buffer, pageIDs
}

func appendSerialDelta(buffer []byte, serial, base message.Serial) []byte {
	return codec.AppendDelta(codec.AppendDelta(buffer, serial.Epoch, base.Epoch), serial.Sequence, base.Sequence)
}

func readSerialDelta(reader *codec.Reader, base message.Serial) message.Serial {
	return message.Serial{Epoch: codec.ReadDelta(reader, base.Epoch), Sequence: codec.ReadDelta(reader, base.Sequence)}
}

// StoredIndex is the index of an earlier process. It holds no reference to a payload.
type StoredIndex struct{ index *suspendedIndex }

// ReadIndex reads the rest of reader, which AppendIndex wrote for source. It reads no page, and returns their IDs.
func (p *IndexPager) ReadIndex(reader *codec.Reader, key wire.FeedKey, source *feed.Feed) (stored StoredIndex, pageIDs []paging.ID) {
	restored := newOrigin(key, source, p)
	restored.retainedCount, restored.locationBytes = reader.Uint(), reader.Uint()
	restored.uncounted = []positionRange{{first: 1, last: source.Head()}}
	stored.index = &suspendedIndex{origin: restored, streams: map[message.Sender]*stream{}}
	for reader.Len() > 0 && reader.Err() == nil {
		parsed := &stream{sender: message.ReadSender(reader), origin: restored, entryList: entryList{pager: p, count: int(reader.Uint32())}}
		parsed.targeted = memberset.Read(reader)
		var err error
		if parsed.tail, err = p.format.DecodePage(reader.Bytes()); err != nil {
			reader.Fail(err.Error())
		}
		previous := &entryPage{pageTargets: &pageTargets{}}
		parsed.pages = codec.ReadList(reader, func(reader *codec.Reader) *entryPage {
			targets := previous.pageTargets
			if reader.Bool() {
				targets = &pageTargets{all: memberset.Read(reader), safety: memberset.Read(reader), urgent: memberset.Read(reader)}
			}
			first := readSerialDelta(reader, previous.last)
			last, id := readSerialDelta(reader, first), feed.ReadPageID(reader)
			pageIDs, previous = append(pageIDs, id), &entryPage{first: first, last: last, pageTargets: targets, content: paging.NewPage[[]entry](id)}
			return previous
		})
		stored.index.streams[parsed.sender], restored.entryCount = parsed, restored.entryCount+uint64(parsed.count)
	}
	return stored, pageIDs
}

// Append follows the Append of record to the feed, which removed purged.
func (x StoredIndex) Append(record *feed.Record, purged []*feed.Record) {
	x.index.appended = append(x.index.appended, appendedRecord{record: record, purged: purged})
}

// AdoptIndex lets the next Load of the feed of stored finish at once. The server must have no other index of that origin.
func (s *Server) AdoptIndex(stored StoredIndex) {
	for _, sender := range slices.Sorted(maps.Keys(stored.index.streams)) {
		s.getStream(sender)
	}
	s.suspended[stored.index.origin.key.Origin] = stored.index
}

// SetIndexPager replaces the pager of an index that has no pages.
func (s *Server) SetIndexPager(originSite string, pager *IndexPager) {
	if loaded := s.origins[originSite]; loaded != nil {
		loaded.pager = pager
	} else if suspended := s.suspended[originSite]; suspended != nil {
		suspended.origin.pager = pager
	}
}
