package messages

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/resolution"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Restorer builds a state from a snapshot. The checksum is verified only
// afterwards, so no input may make it panic.
type Restorer struct {
	RestoredMessages
	Source *bufio.Reader
	frame  []byte
	// reusable has the sites and the remaining messages of the state that the snapshot replaces.
	reusable    View
	siteNumbers map[*core.Site]int
	encoded     []byte
	// records collects the records of each feed.
	records                    map[*core.Site][]*feed.Record
	isPaged                    bool
	archivePageIDs, summaryIDs []paging.ID
	// previous has the last delivery to each site.
	previous map[*core.Site]delivery
	Err      error
}

// RestoredMessages shares its unchanged messages and its sites with the state that it replaces, so that a
// follower does not hold both in full. Until FinishRestore, their changing fields are still those of that state.
type RestoredMessages struct {
	store *Store
	// sites and entries have the values for store.sites and store.entries.
	sites   []core.Site
	Entries []entryView
	// PageIDs has the pages of the archive and the feeds.
	PageIDs []paging.ID
}

// TakeSharedValues makes the replaced store invalid.
func (r *RestoredMessages) TakeSharedValues() {
	for i, target := range r.store.Sites {
		target.Index, target.Feed = r.sites[i].Index, r.sites[i].Feed
	}
	for _, view := range r.Entries {
		view.Entry.Progress = view.progress
	}
}

// TransferPayloads moves the references to payloads from this state to the messages of another, whose CountReferences must follow.
func (s *Store) TransferPayloads(restored *RestoredMessages) {
	var released []*Entry
	remaining := s.Entries
	for _, view := range restored.Entries {
		for ; len(remaining) > 0 && remaining[0].Number < view.Entry.Number; remaining = remaining[1:] {
			released = append(released, remaining[0])
		}
		if len(remaining) > 0 && remaining[0].getView() == view {
			remaining = remaining[1:]
		} else if !view.progress.IsExpired() {
			s.messageObserver.RetainPayload(&view.Entry.Header, nil)
		}
	}
	// Releasing last keeps the payloads that both states have.
	s.transferPages(&restored.store.Archive)
	for _, e := range append(released, remaining...) {
		if !e.Progress.IsExpired() {
			s.messageObserver.ReleasePayload(&e.Header)
		}
	}
}

// FrameCounts has the number of a snapshot's frames of each kind.
type FrameCounts struct{ Sites, Entries, Senders int }

// NewRestorer returns a restorer at the first frame of source.
func NewRestorer(source io.Reader) *Restorer {
	return &Restorer{
		Source: bufio.NewReaderSize(source, 64<<10), siteNumbers: map[*core.Site]int{}, records: map[*core.Site][]*feed.Record{},
		previous: map[*core.Site]delivery{},
	}
}

// RestoreMessages reads the frames after the header into store, which has only the snapshot's scalars.
func (r *Restorer) RestoreMessages(store *Store, counts FrameCounts, pages PageReader, replaced *View) (*RestoredMessages, error) {
	r.store, r.reusable, r.isPaged = store, *replaced, store.PageLength > 0
	store.generation = replaced.generation + 1
	r.ReadFrames(counts.Sites, r.readSite)
	r.reserveEntries(counts.Entries)
	r.ReadFrames(counts.Entries, r.readEntry)
	r.ReadFrames(counts.Senders, r.readSender)
	r.ReadFrames(1, r.readExpiryOrder)
	if r.isPaged {
		r.ReadFrames(1, r.readArchive)
	}
	if r.Err == nil {
		r.Err = cmp.Or(r.rebuildFeeds(), r.indexPages(pages))
	}
	if r.Err != nil {
		return nil, r.Err
	}
	r.rebuildExpiries()
	return new(r.RestoredMessages), nil
}

// GetError returns the first error of ReadFrames.
func (r *Restorer) GetError() error { return r.Err }

// ReadFrames passes each of the next count frames to parse. It does nothing after an error.
func (r *Restorer) ReadFrames(count int, parse func(*codec.Reader)) {
	for ; count > 0 && r.Err == nil; count-- {
		var length uint64
		if length, r.Err = binary.ReadUvarint(r.Source); r.Err != nil {
			return
		}
		if r.Err = r.readFrame(length); r.Err != nil {
			return
		}
		reader := codec.NewReader(r.frame)
		parse(&reader)
		r.Err = reader.Finish()
	}
}

// reserveEntries avoids the garbage of growing tables at the time of a follower's highest memory use.
func (r *Restorer) reserveEntries(count int) {
	const maxReservedCount = 1 << 20
	count = min(max(count, 0), maxReservedCount)
	// The headroom takes the first publishes after the restore.
	count += count / 16
	r.Entries, r.store.Entries = make([]entryView, 0, count), make([]*Entry, 0, count)
	if own := r.store.Own; own != nil {
		r.records[own] = slices.Grow(r.records[own], count)
	}
}

// readFrame grows the buffer only as data arrives, whatever length claims.
func (r *Restorer) readFrame(length uint64) error {
	for r.frame = r.frame[:0]; uint64(len(r.frame)) < length; {
		part, err := r.Source.Peek(int(min(length-uint64(len(r.frame)), uint64(r.Source.Size()))))
		if err != nil {
			return err
		}
		r.frame = append(r.frame, part...)
		_, _ = r.Source.Discard(len(part)) // Peek has buffered these bytes.
	}
	return nil
}

func (r *Restorer) readSite(reader *codec.Reader) {
	index := roster.NewLabelIndex(roster.Read(reader))
	target := &core.Site{Name: index.Roster().Site}
	if known := slices.IndexFunc(r.reusable.Sites, func(view siteView) bool { return view.site.Name == target.Name }); known >= 0 {
		target = r.reusable.Sites[known].site
	}
	r.siteNumbers[target] = len(r.sites)
	r.sites = append(r.sites, core.Site{Index: index, Feed: r.readFeed(reader)})
	for reader.Len() > 0 {
		r.records[target] = append(r.records[target], feed.ReadRecord(reader))
	}
	r.store.Sites = append(r.store.Sites, target)
	if target.Name == r.store.SiteName {
		r.store.Own = target
	}
}

// readFeed reads only the base of an unpaged feed, which rebuildFeeds completes.
func (r *Restorer) readFeed(reader *codec.Reader) *feed.Feed {
	if !r.isPaged {
		return &feed.Feed{Base: feed.ReadBase(reader)}
	}
	parsed, pageIDs := r.store.feedPager.ReadFeed(reader)
	r.PageIDs = append(r.PageIDs, pageIDs...)
	return parsed
}

func (r *Restorer) findOrAddSender(name message.Sender) *Sender {
	if origin := r.store.Senders[name]; origin != nil {
		return origin
	}
	return r.store.addSender(name)
}

func (r *Restorer) readEntry(reader *codec.Reader) {
	header, number := message.ReadHeader(reader), reader.Uint()
	view, isUnchanged := r.findUnchangedEntry(number)
	if isUnchanged {
		reader.Rest()
	} else {
		view = r.readNewEntry(reader, &header, number)
	}
	if reader.Err() != nil {
		return
	}
	for _, d := range view.allDeliveries {
		if !r.isPaged && d.isAnnounced() && (d.expirePosition == 0 || d.expirePosition > r.sites[r.siteNumbers[d.Site]].Feed.Base.PurgedThrough) {
			r.records[d.Site] = append(r.records[d.Site], d.Record)
		}
	}
	r.Entries = append(r.Entries, view)
	r.store.indexEntry(r.findOrAddSender(header.ID.Sender), view)
}

// findUnchangedEntry returns the message of the replaced state whose encoding equals the current frame of an unpaged snapshot.
func (r *Restorer) findUnchangedEntry(number uint64) (view entryView, found bool) {
	for len(r.reusable.entries) > 0 && r.reusable.entries[0].Entry.Number < number {
		r.reusable.entries = r.reusable.entries[1:]
	}
	if len(r.reusable.entries) == 0 || r.isPaged {
		return view, false
	}
	view = r.reusable.entries[0]
	for _, d := range view.allSlots {
		if _, exists := r.siteNumbers[d.Site]; !exists {
			return view, false
		}
	}
	r.encoded = view.appendTo(r.encoded[:0], r.siteNumbers, nil)
	return view, bytes.Equal(r.encoded, r.frame)
}

func (r *Restorer) readNewEntry(reader *codec.Reader, header *message.Header, number uint64) entryView {
	var key IdempotencyKey
	copy(key[:], reader.Fixed(len(key)))
	fingerprint, acceptedAt, retention := reader.Uint(), ledgertime.Wall(reader.Uint()), time.Duration(reader.Uint())
	clearableUntil, threshold := ledgertime.Upper(reader.Uint()), reader.Uint()
	expiresAt, completedAt, expiredAt := ledgertime.Lower(reader.Uint()), ledgertime.Wall(reader.Uint()), ledgertime.Wall(reader.Uint())
	isExpired, isSuperseded, siteCount := reader.Bool(), reader.Bool(), int(reader.Bounded(uint64(len(r.store.Sites)+1)))
	if siteCount == 0 || len(r.store.Sites) == 0 {
		reader.Fail("message has no target site")
		return entryView{}
	}
	builder := r.store.newEntryBuilder(header, siteCount)
	builder.terms.Retention = retention
	builder.terms.ThresholdCount = int32(threshold)
	firstExpirePosition := r.readDelivery(reader, &builder)
	for range siteCount - 1 {
		r.readDelivery(reader, &builder)
	}
	e := builder.finishEntry()
	e.Number, e.key, e.Fingerprint, e.acceptedAt, e.ClearableUntil = number, key, fingerprint, acceptedAt, clearableUntil
	e.Progress.ExpiresAt, e.Progress.completedAt, e.Progress.isSuperseded = expiresAt, completedAt, isSuperseded
	if isExpired {
		e.Progress.expiry = &expiry{record: feed.Record{Kind: feed.Expire, Position: firstExpirePosition, Reference: e.Record.Position}, at: expiredAt}
	}
	if reader.Len() > 0 && siteCount > 1 {
		e.Progress.otherSites.resolution = resolution.Read(reader, siteCount, func(slot int) *core.Site { return e.getView().getDelivery(slot).Site })
	}
	return e.getView()
}

func (r *Restorer) readDelivery(reader *codec.Reader, builder *entryBuilder) (expirePosition feed.Position) {
	d := delivery{Site: r.store.Sites[reader.Bounded(uint64(len(r.store.Sites)-1))], rosterVersion: reader.Uint()}
	position := feed.Position(reader.Uint())
	d.expirePosition = feed.Position(reader.Uint())
	var audience feed.Audience
	if last := r.previous[d.Site]; r.isPaged && reader.Bool() && last.Record != nil {
		audience, d.Receipts = *last.Record.Audience, last.Receipts
	} else {
		audience, d.Receipts = feed.ReadAudience(reader), r.store.Interner.InternReceipts(receipts.Read(reader))
	}
	if d.Site == r.store.Own {
		builder.addInboxMemory(r.sites[r.siteNumbers[d.Site]].Index, audience.Targets)
	}
	d.Record = builder.addDelivery(d, audience)
	d.Record.Position, r.previous[d.Site] = position, d
	return d.expirePosition
}

func (r *Restorer) readSender(reader *codec.Reader) {
	origin := r.findOrAddSender(message.ReadSender(reader))
	origin.LastSequence, origin.PurgedNumber = reader.Uint(), reader.Uint()
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		subject := reader.Text(message.MaxSubjectLength)
		origin.subjects[subject] = message.ReadSerial(reader)
	}
	r.store.SubjectCount += len(origin.subjects)
	for reader.Len() > 0 {
		origin.Closures = append(origin.Closures, Closure{Entry: r.readEntryNumber(reader), Confirmed: receipts.ReadLevelSets(reader)})
	}
}

func (r *Restorer) readExpiryOrder(reader *codec.Reader) {
	for reader.Len() > 0 {
		r.store.Recent.expired = append(r.store.Recent.expired, r.readEntryNumber(reader))
	}
}

func (r *Restorer) readEntryNumber(reader *codec.Reader) *Entry {
	position, found := SearchNumber(r.store.Entries, reader.Uint())
	if !found {
		reader.Fail("reference to a missing message")
		return nil
	}
	return r.store.Entries[position]
}

func (r *Restorer) rebuildFeeds() error {
	if r.isPaged {
		return nil
	}
	for i, target := range r.store.Sites {
		records := r.records[target]
		slices.SortFunc(records, func(a, b *feed.Record) int { return cmp.Compare(a.Position, b.Position) })
		for j := 1; j < len(records); j++ {
			if records[j].Position == records[j-1].Position {
				return fmt.Errorf("feed for site %s repeats position %d", target.Name, records[j].Position)
			}
		}
		r.sites[i].Feed = feed.Restore(r.sites[i].Feed.Base, records)
	}
	return nil
}

// rebuildExpiries sorts the running retentions, since a sorted slice is a heap.
func (r *Restorer) rebuildExpiries() {
	running := make([]int32, 0, len(r.Entries))
	for i, view := range r.Entries {
		if !view.progress.IsExpired() && view.Entry.Number <= r.store.StartedThrough && !view.Entry.IsZoneMessage() {
			running = append(running, int32(i))
		}
	}
	slices.SortFunc(running, func(a, b int32) int { return compareExpiries(r.Entries[a], r.Entries[b]) })
	r.store.Recent.Expiries = make(expiryHeap, len(running), cap(r.Entries))
	for position, i := range running {
		r.store.Recent.Expiries[position] = r.Entries[i].Entry
	}
}
