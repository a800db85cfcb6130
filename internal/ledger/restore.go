package ledger

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// restorer builds a state from a snapshot. The checksum is verified only
// afterwards, so no input may make it panic.
type restorer struct {
	restoredMessages
	source *bufio.Reader
	frame  []byte
	// reusable has the sites and the remaining messages of the state that the snapshot replaces.
	reusable    messageView
	siteNumbers map[*site]int
	encoded     []byte
	// records collects the records of each feed.
	records        map[*site][]*feed.Record
	isPaged        bool
	archivePageIDs []paging.ID
	// previous has the last delivery to each site.
	previous map[*site]delivery
	err      error
}

// restoredMessages shares its unchanged messages and its sites with the state that it replaces, so that a
// follower does not hold both in full. Until finishRestore, their changing fields are still those of that state.
type restoredMessages struct {
	store *messageStore
	// sites and entries have the values for store.sites and store.entries.
	sites   []site
	entries []entryView
	// pageIDs has the pages of the archive and the feeds.
	pageIDs []paging.ID
}

// takeSharedValues makes the replaced store invalid.
func (r *restoredMessages) takeSharedValues() {
	for i, target := range r.store.sites {
		target.index, target.feed = r.sites[i].index, r.sites[i].feed
	}
	for _, view := range r.entries {
		view.entry.progress = view.progress
	}
}

// restoredState is a decoded snapshot. Only finishRestore makes its state usable.
type restoredState struct {
	state *state
	*restoredMessages
}

// finishRestore makes the replaced state invalid.
func (r *restoredState) finishRestore() *state {
	r.takeSharedValues()
	return r.state
}

// transferPayloads moves the references to payloads from this state to the messages of another.
func (s *messageStore) transferPayloads(restored *restoredMessages) {
	restored.store.archive.visitRetainedHeaders(s.archive.flushPages(), func(header *feed.Header) { s.messageObserver.retainPayload(header, nil) })
	var released []*entry
	remaining := s.entries
	for _, view := range restored.entries {
		for ; len(remaining) > 0 && remaining[0].number < view.entry.number; remaining = remaining[1:] {
			released = append(released, remaining[0])
		}
		if len(remaining) > 0 && remaining[0].getView() == view {
			remaining = remaining[1:]
		} else if !view.progress.isExpired() {
			s.messageObserver.retainPayload(&view.entry.header, nil)
		}
	}
	// Releasing last keeps the payloads that both states have.
	s.archive.visitRetainedHeaders(restored.store.archive.flushPages(), s.messageObserver.releasePayload)
	for _, e := range append(released, remaining...) {
		if !e.progress.isExpired() {
			s.messageObserver.releasePayload(&e.header)
		}
	}
}

// restoreState reads what snapshotView.writeSnapshot wrote. It uses neither the observer nor the pages of config.
func restoreState(source io.Reader, config stateConfig, pages pageReader, replaced *messageView) (*restoredState, error) {
	r, s := newRestorer(source), newState(config)
	var header snapshotHeader
	r.readFrames(1, func(reader *codec.Reader) { header = readSnapshotHeader(reader) })
	s.scalars, s.zones = header.Scalars, header.Zones
	counts := frameCounts{sites: header.SiteCount, entries: header.EntryCount, senders: header.SenderCount}
	restored, err := r.restoreMessages(s.messageStore, counts, pages, replaced)
	if err != nil {
		return nil, fmt.Errorf("ledger snapshot of site %s: %w", config.siteName, err)
	}
	s.members.restoreStates(header.Members)
	for _, known := range header.Nonces {
		s.nonces.addResult(known)
	}
	s.nonces.floors = header.NonceFloors
	return &restoredState{state: s, restoredMessages: restored}, nil
}

// restoreStates fills an empty table from a snapshot.
func (t *memberTable) restoreStates(states []memberState) {
	t.states = states
	for i, member := range states {
		t.setPosition(memberset.Index(i), member.Position)
	}
}

// frameCounts has the number of a snapshot's frames of each kind.
type frameCounts struct{ sites, entries, senders int }

// newRestorer returns a restorer at the first frame of source.
func newRestorer(source io.Reader) *restorer {
	return &restorer{
		source: bufio.NewReaderSize(source, 64<<10), siteNumbers: map[*site]int{}, records: map[*site][]*feed.Record{},
		previous: map[*site]delivery{},
	}
}

// restoreMessages reads the frames after the header into store, which has only the snapshot's scalars.
func (r *restorer) restoreMessages(store *messageStore, counts frameCounts, pages pageReader, replaced *messageView) (*restoredMessages, error) {
	r.store, r.reusable, r.isPaged = store, *replaced, store.PageLength > 0
	store.generation = replaced.generation + 1
	r.readFrames(counts.sites, r.readSite)
	r.reserveEntries(counts.entries)
	r.readFrames(counts.entries, r.readEntry)
	r.readFrames(counts.senders, r.readSender)
	r.readFrames(1, r.readExpiryOrder)
	if r.isPaged {
		r.readFrames(1, r.readArchive)
	}
	if r.err == nil {
		r.err = cmp.Or(r.rebuildFeeds(), r.indexPages(pages))
	}
	if r.err != nil {
		return nil, r.err
	}
	r.rebuildExpiries()
	return new(r.restoredMessages), nil
}

// getError returns the first error of readFrames.
func (r *restorer) getError() error { return r.err }

func (r *restorer) readFrames(count int, parse func(*codec.Reader)) {
	for ; count > 0 && r.err == nil; count-- {
		var length uint64
		if length, r.err = binary.ReadUvarint(r.source); r.err != nil {
			return
		}
		if r.err = r.readFrame(length); r.err != nil {
			return
		}
		reader := codec.NewReader(r.frame)
		parse(&reader)
		r.err = reader.Finish()
	}
}

// reserveEntries avoids the garbage of growing tables at the time of a follower's highest memory use.
func (r *restorer) reserveEntries(count int) {
	const maxReservedCount = 1 << 20
	count = min(max(count, 0), maxReservedCount)
	// The headroom takes the first publishes after the restore.
	count += count / 16
	r.entries, r.store.entries = make([]entryView, 0, count), make([]*entry, 0, count)
	if own := r.store.own; own != nil {
		r.records[own] = slices.Grow(r.records[own], count)
	}
}

// readFrame grows the buffer only as data arrives, whatever length claims.
func (r *restorer) readFrame(length uint64) error {
	for r.frame = r.frame[:0]; uint64(len(r.frame)) < length; {
		part, err := r.source.Peek(int(min(length-uint64(len(r.frame)), uint64(r.source.Size()))))
		if err != nil {
			return err
		}
		r.frame = append(r.frame, part...)
		_, _ = r.source.Discard(len(part)) // Peek has buffered these bytes.
	}
	return nil
}

func readSnapshotHeader(reader *codec.Reader) snapshotHeader {
	header, err := decodeCBOR[snapshotHeader](reader.Rest())
	if err != nil {
		reader.Fail(err.Error())
		return snapshotHeader{}
	}
	if header.Version != snapshotVersion {
		reader.Fail(fmt.Sprintf("format version %d is not supported; this release reads version %d", header.Version, snapshotVersion))
	}
	return *header
}

func (r *restorer) readSite(reader *codec.Reader) {
	index := roster.NewLabelIndex(roster.Read(reader))
	target := &site{name: index.Roster().Site}
	if known := slices.IndexFunc(r.reusable.sites, func(view siteView) bool { return view.site.name == target.name }); known >= 0 {
		target = r.reusable.sites[known].site
	}
	r.siteNumbers[target] = len(r.sites)
	r.sites = append(r.sites, site{index: index, feed: r.readFeed(reader)})
	for reader.Len() > 0 {
		r.records[target] = append(r.records[target], feed.ReadRecord(reader))
	}
	r.store.sites = append(r.store.sites, target)
	if target.name == r.store.siteName {
		r.store.own = target
	}
}

// readFeed reads only the base of an unpaged feed, which rebuildFeeds completes.
func (r *restorer) readFeed(reader *codec.Reader) *feed.Feed {
	if !r.isPaged {
		return &feed.Feed{Base: feed.ReadBase(reader)}
	}
	parsed, pageIDs := r.store.feedPager.ReadFeed(reader)
	r.pageIDs = append(r.pageIDs, pageIDs...)
	return parsed
}

func (r *restorer) findOrAddSender(name message.Sender) *sender {
	if origin := r.store.senders[name]; origin != nil {
		return origin
	}
	return r.store.addSender(name)
}

func (r *restorer) readEntry(reader *codec.Reader) {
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
		if !r.isPaged && d.isAnnounced() && (d.expirePosition == 0 || d.expirePosition > r.sites[r.siteNumbers[d.site]].feed.Base.PurgedThrough) {
			r.records[d.site] = append(r.records[d.site], d.record)
		}
	}
	r.entries = append(r.entries, view)
	r.store.indexEntry(r.findOrAddSender(header.ID.Sender), view)
}

// findUnchangedEntry returns the message of the replaced state whose encoding equals the current frame of an unpaged snapshot.
func (r *restorer) findUnchangedEntry(number uint64) (view entryView, found bool) {
	for len(r.reusable.entries) > 0 && r.reusable.entries[0].entry.number < number {
		r.reusable.entries = r.reusable.entries[1:]
	}
	if len(r.reusable.entries) == 0 || r.isPaged {
		return view, false
	}
	view = r.reusable.entries[0]
	for _, d := range view.allSlots {
		if _, exists := r.siteNumbers[d.site]; !exists {
			return view, false
		}
	}
	r.encoded = view.appendTo(r.encoded[:0], r.siteNumbers, nil)
	return view, bytes.Equal(r.encoded, r.frame)
}

func (r *restorer) readNewEntry(reader *codec.Reader, header *message.Header, number uint64) entryView {
	var key idempotencyKey
	copy(key[:], reader.Fixed(len(key)))
	fingerprint, acceptedAt, retention := reader.Uint(), wallTime(reader.Uint()), time.Duration(reader.Uint())
	clearableUntil, threshold := upperTime(reader.Uint()), reader.Uint()
	expiresAt, completedAt, expiredAt := lowerTime(reader.Uint()), wallTime(reader.Uint()), wallTime(reader.Uint())
	isExpired, isSuperseded, siteCount := reader.Bool(), reader.Bool(), int(reader.Bounded(uint64(len(r.store.sites)+1)))
	if siteCount == 0 || len(r.store.sites) == 0 {
		reader.Fail("message has no target site")
		return entryView{}
	}
	builder := r.store.newEntryBuilder(header, siteCount)
	builder.terms.retention = retention
	builder.terms.thresholdCount = int32(threshold)
	firstExpirePosition := r.readDelivery(reader, &builder)
	for range siteCount - 1 {
		r.readDelivery(reader, &builder)
	}
	e := builder.finishEntry()
	e.number, e.key, e.fingerprint, e.acceptedAt, e.clearableUntil = number, key, fingerprint, acceptedAt, clearableUntil
	e.progress.expiresAt, e.progress.completedAt, e.progress.isSuperseded = expiresAt, completedAt, isSuperseded
	if isExpired {
		e.progress.expiry = &expiry{record: feed.Record{Kind: feed.Expire, Position: firstExpirePosition, Reference: e.record.Position}, at: expiredAt}
	}
	if reader.Len() > 0 && siteCount > 1 {
		e.progress.otherSites.resolution = readResolution(reader, siteCount, func(slot int) *site { return e.getView().getDelivery(slot).site })
	}
	return e.getView()
}

func readResolution(reader *codec.Reader, slotCount int, getSite func(slot int) *site) *resolution {
	parsed := &resolution{
		selectors:         Resolve{To: reader.Text(roster.MaxSelectorLength), Require: reader.Text(roster.MaxSelectorLength)},
		threshold:         Threshold{Count: uint32(reader.Uint()), PartsPerMillion: uint32(reader.Uint())},
		allowEmptyRequire: reader.Bool(), endCause: FailureCause(reader.Text(maxErrorLength)),
		isVerification: reader.Bool(), siteCount: int(reader.Bounded(MaxSiteCount)), mayHaveExcess: reader.Bool(),
	}
	for reader.Len() > 0 && reader.Err() == nil {
		slot := int(reader.Bounded(uint64(slotCount - 1)))
		siteState := reader.Bounded(1 | outdatedSiteState | transferCheckFlag)
		u := unresolvedSite{site: getSite(slot), slot: slot, canRequire: siteState&1 != 0, isOutdated: siteState&outdatedSiteState != 0}
		if siteState&transferCheckFlag != 0 {
			u.transfer = readTransferCheck(reader)
		}
		if u.isOutdated && u.canRequire {
			u.confirmed, u.hasEveryTarget = memberset.Read(reader), reader.Bool()
		}
		parsed.unresolved = append(parsed.unresolved, u)
	}
	return parsed
}

func (r *restorer) readDelivery(reader *codec.Reader, builder *entryBuilder) (expirePosition feed.Position) {
	d := delivery{site: r.store.sites[reader.Bounded(uint64(len(r.store.sites)-1))], rosterVersion: reader.Uint()}
	position := feed.Position(reader.Uint())
	d.expirePosition = feed.Position(reader.Uint())
	var audience feed.Audience
	if last := r.previous[d.site]; r.isPaged && reader.Bool() && last.record != nil {
		audience, d.receipts = *last.record.Audience, last.receipts
	} else {
		audience, d.receipts = feed.ReadAudience(reader), r.store.interner.internReceipts(readReceipts(reader))
	}
	if d.site == r.store.own {
		builder.addInboxMemory(r.sites[r.siteNumbers[d.site]].index, audience.Targets)
	}
	d.record = builder.addDelivery(d, audience)
	d.record.Position, r.previous[d.site] = position, d
	return d.expirePosition
}

func readReceipts(reader *codec.Reader) receipts {
	value := receipts{awaited: readLevelSets(reader)}
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		value.refusals = append(value.refusals, Refusal{
			Reason: Reason(reader.Bounded(uint64(ReasonRemoved))), Detail: reader.Text(receipt.MaxDetailLength), Members: memberset.Read(reader),
		})
	}
	return value
}

func readLevelSets(reader *codec.Reader) levelSets {
	return levelSets{memberset.Read(reader), memberset.Read(reader)}
}

func (r *restorer) readSender(reader *codec.Reader) {
	origin := r.findOrAddSender(message.ReadSender(reader))
	origin.lastSequence, origin.purgedNumber = reader.Uint(), reader.Uint()
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		subject := reader.Text(message.MaxSubjectLength)
		origin.subjects[subject] = message.ReadSerial(reader)
	}
	r.store.subjectCount += len(origin.subjects)
	for reader.Len() > 0 {
		origin.closures = append(origin.closures, closure{entry: r.readEntryNumber(reader), confirmed: readLevelSets(reader)})
	}
}

func (r *restorer) readExpiryOrder(reader *codec.Reader) {
	for reader.Len() > 0 {
		r.store.recent.expired = append(r.store.recent.expired, r.readEntryNumber(reader))
	}
}

func (r *restorer) readEntryNumber(reader *codec.Reader) *entry {
	position, found := searchNumber(r.store.entries, reader.Uint())
	if !found {
		reader.Fail("reference to a missing message")
		return nil
	}
	return r.store.entries[position]
}

func (r *restorer) rebuildFeeds() error {
	if r.isPaged {
		return nil
	}
	for i, target := range r.store.sites {
		records := r.records[target]
		slices.SortFunc(records, func(a, b *feed.Record) int { return cmp.Compare(a.Position, b.Position) })
		for j := 1; j < len(records); j++ {
			if records[j].Position == records[j-1].Position {
				return fmt.Errorf("feed for site %s repeats position %d", target.name, records[j].Position)
			}
		}
		r.sites[i].feed = feed.Restore(r.sites[i].feed.Base, records)
	}
	return nil
}

// rebuildExpiries sorts the running retentions, since a sorted slice is a heap.
func (r *restorer) rebuildExpiries() {
	running := make([]int32, 0, len(r.entries))
	for i, view := range r.entries {
		if !view.progress.isExpired() && view.entry.number <= r.store.StartedThrough && !view.entry.isZoneMessage() {
			running = append(running, int32(i))
		}
	}
	slices.SortFunc(running, func(a, b int32) int { return compareExpiries(r.entries[a], r.entries[b]) })
	r.store.recent.expiries = make(expiryHeap, len(running), cap(r.entries))
	for position, i := range running {
		r.store.recent.expiries[position] = r.entries[i].entry
	}
}

// setRestoredAt follows a restore, after which this replica knows only that everything was committed before now.
func (s *state) setRestoredAt(now monotonic.Time) {
	s.setApplyTime(now)
	s.zones.setAppliedAt(now)
	s.setClosuresAppliedAt(now)
}
