package payload

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/hashpages"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// MaxEvictedBytes is the size above which the location of a payload always stays in memory.
const MaxEvictedBytes = 16 << 10

const (
	// A block has up to 1/residentBlockCount of the resident payloads, and loadedBlockCount blocks are loaded at a time.
	residentBlockCount = 128
	loadedBlockCount   = 32
	// sparseBlockDivisor is the inverse of the share of its slots below which the payloads of a block join a new one.
	sparseBlockDivisor = 4
	// maxUnwrittenPageBytes pauses eviction until the disk has taken the pages.
	maxUnwrittenPageBytes = 8 << 20
)

// pagedBlobs implements blobPager. Beyond residentCount small payloads, it evicts the oldest in blocks, and keeps about
// 2 bytes of memory for each. A lookup loads the whole block. Nothing of it outlives the process. See journal/decisions/long-retention.md.
//
// A payload may be in several blocks, or in one and in the table, if a start found two copies or a page was unreadable.
// Each copy has its own references and bytes, and loading merges them.
type pagedBlobs struct {
	table                      *Table
	pages                      *pagestore.Store
	residentCount, blockLength int
	now                        monotonic.Time
	holds                      []func() bool

	// candidates has the small blobs that are in no block, oldest first. Some are deleted.
	candidates queue.Queue[*Blob]
	// pending has detached records, which a start has found, until they fill a block.
	pending []location
	// slotNumbers has blockLength times the number of the block, plus the slot, by hashDigest.
	slotNumbers *hashpages.Index
	blocks      map[uint64]*block
	nextNumber  uint64
	// loaded is in order of loading. sweeps has each block with a sweepAt, roughly in that order.
	loaded, sweeps queue.Queue[*block]
	// awaited has the blocks that may have records in the segment awaitedID, which the log waits to compact.
	awaited   []*block
	awaitedID uint64
	// evictedExpiryCount is at least the number of elements of Table.expiries whose blobs are evicted.
	evictedExpiryCount int
	// graceEndedAt is the time of the last endGracePeriods.
	retryAt, graceEndedAt monotonic.Time
}

func newPagedBlobs(now monotonic.Time, table *Table, pages *pagestore.Store, residentCount int) *pagedBlobs {
	blockLength := 1 << bits.Len(uint(max(residentCount/residentBlockCount, 4)-1))
	pages.KeepsUnreadable = true
	return &pagedBlobs{
		table: table, pages: pages, residentCount: residentCount, blockLength: blockLength, now: now,
		slotNumbers: hashpages.New(pages, blockLength), blocks: map[uint64]*block{},
	}
}

func (p *pagedBlobs) estimateMemory() int {
	const blockBytes = 320 // With the location of its page.
	return p.slotNumbers.EstimateMemory() + blockBytes*len(p.blocks)
}

func (p *pagedBlobs) isDeletionHeld() bool {
	return p.table.log.IsLoading() || slices.ContainsFunc(p.holds, func(isHeld func() bool) bool { return isHeld() })
}

// isDiskBehind is false for a failing disk, which would otherwise hide the stored payloads for good.
func (p *pagedBlobs) isDiskBehind() bool {
	return p.pages.BufferedBytes() > maxUnwrittenPageBytes && p.pages.Err() == nil
}

func (p *pagedBlobs) addCandidate(blob *Blob) {
	if blob.size > 0 && blob.size <= MaxEvictedBytes {
		p.candidates.Push(blob)
	}
}

func (p *pagedBlobs) endGracePeriods() { p.graceEndedAt, p.retryAt = p.now, 0 }

// advance takes at most one step of each kind, and returns when the next is due.
func (p *pagedBlobs) advance(now monotonic.Time) monotonic.Time {
	p.now = now
	for p.candidates.Len() > 0 && p.candidates.Items()[0].isGone() {
		p.candidates.Pop()
	}
	if !p.table.log.IsLoading() {
		p.storePending()
	}
	p.unloadBlocks()
	p.collectPages()
	if now < p.retryAt {
		return p.retryAt
	}
	deadline := min(p.evictCandidates(), p.sweepBlock(), p.attachAwaitedRecords())
	if deadline > now && deadline != monotonic.Never {
		p.retryAt = min(deadline, now.Add(pagingRetryInterval))
	}
	return deadline
}

// collectPages deletes the obsolete pages once they are a large share, since it visits all.
func (p *pagedBlobs) collectPages() {
	const minGarbageCount = 16
	if p.pages.CountPages() <= (len(p.blocks)+p.slotNumbers.CountPages())*5/4+min(minGarbageCount, len(p.blocks)) {
		return
	}
	ids := p.slotNumbers.ListPages()
	for _, stored := range p.blocks {
		ids = append(ids, stored.pageID)
	}
	p.pages.KeepPages(ids)
}

func (b *Blob) isGone() bool { return b.isEvicted() || !b.isCompact() && b.isDeleted }

// findLocation reports whether the blob can be evicted.
func (b *Blob) findLocation() (found location, canEvict bool) {
	record := b.record
	if !b.isCompact() && b.isComplete && len(b.extents) == 1 && !b.isRereadScheduled {
		record = b.extents[0].record
	}
	if record == nil {
		return location{}, false
	}
	address, canEvict := record.GetAddress()
	return location{digest: b.digest, size: b.size, Address: address}, canEvict
}

// evictBlob follows findLocation, and returns the state of the blob's slot in target.
func (p *pagedBlobs) evictBlob(blob *Blob, target *block) (state uint32) {
	if blob.isCompact() {
		p.table.log.Detach(blob.record)
	} else {
		p.table.log.Detach(blob.extents[0].record)
	}
	if graceEnd, hasExpiry := p.table.graceEnds[blob]; blob.referenceCount == 0 {
		p.scheduleSweep(target, max(graceEnd, target.sweepAt, 1))
		if !hasExpiry && target.blobs == nil {
			p.scheduleSweep(target, p.now.Add(p.table.gracePeriod)) // Its grace period is from the start.
		}
		p.evictedExpiryCount++
	}
	delete(p.table.graceEnds, blob)
	p.table.blobs.Delete(blob.digest)
	state, blob.referenceCount, blob.record, blob.assembly = blob.referenceCount+1, evictedReferenceCount, nil, nil
	return state
}

// dropEvictedExpiries bounds the memory of a mass release, whose expiries would otherwise stay for the grace period.
func (p *pagedBlobs) dropEvictedExpiries() {
	if t := p.table; 2*p.evictedExpiryCount > len(t.expiries) {
		t.expiries, p.evictedExpiryCount = slices.DeleteFunc(t.expiries, func(e expiry) bool { return e.blob.isEvicted() }), 0
	}
}

func (p *pagedBlobs) scheduleSweep(target *block, at monotonic.Time) {
	if target.sweepAt == 0 {
		p.sweeps.Push(target)
	}
	target.sweepAt = max(target.sweepAt, at)
}

func (p *pagedBlobs) evictCandidates() monotonic.Time {
	if p.candidates.Len() < p.residentCount+p.blockLength {
		return monotonic.Never
	}
	if p.pages.BufferedBytes() > maxUnwrittenPageBytes || p.pages.Err() != nil {
		return p.now.Add(pagingRetryInterval)
	}
	created, previousCount := &block{}, p.candidates.Len()
	var locations []location
	var states []uint32
	for range p.blockLength {
		blob := p.candidates.Pop()
		if found, canEvict := blob.findLocation(); canEvict {
			locations, states = append(locations, found), append(states, p.evictBlob(blob, created))
		} else if !blob.isGone() {
			p.candidates.Push(blob)
		}
	}
	p.storeBlock(created, locations, states)
	p.dropEvictedExpiries()
	if p.candidates.Len() == previousCount {
		return p.now.Add(pagingRetryInterval)
	}
	return p.now
}

func (p *pagedBlobs) storeBlock(created *block, locations []location, states []uint32) {
	if len(locations) == 0 {
		return
	}
	created.number, created.pageID, created.slots = p.nextNumber, p.pages.PutPage(encodeLocations(locations)), encodeSlots(states)
	created.firstSegmentID, p.blocks[created.number] = locations[0].SegmentID, created
	p.nextNumber++
	for slot, stored := range locations {
		created.firstSegmentID, created.lastSegmentID = min(created.firstSegmentID, stored.SegmentID), max(created.lastSegmentID, stored.SegmentID)
		p.addSlot(hashDigest(stored.digest), p.getSlotNumber(created, slot))
	}
}

// addSlot ignores an unreadable page, since Add reads only after it has added.
func (p *pagedBlobs) addSlot(hash, number uint64) {
	defer paging.Recover()
	p.slotNumbers.Add(hash, number)
}

func (p *pagedBlobs) getSlotNumber(owner *block, slot int) uint64 {
	return owner.number*uint64(p.blockLength) + uint64(slot)
}

// addLoadedRecord takes a whole payload, which the table lacks, from a segment that the start has skipped.
func (p *pagedBlobs) addLoadedRecord(prefix *extentPrefix, record *store.Record) {
	address, _ := record.GetAddress()
	p.table.log.Detach(record)
	if p.pending = append(p.pending, location{digest: prefix.digest, size: prefix.size, Address: address}); len(p.pending) == p.blockLength {
		p.storePending()
	}
}

func (p *pagedBlobs) storePending() {
	if len(p.pending) == 0 {
		return
	}
	created := &block{}
	p.scheduleSweep(created, p.now.Add(p.table.gracePeriod))
	p.storeBlock(created, p.pending, slices.Repeat([]uint32{1}, len(p.pending)))
	// An owner may have retained one of them meanwhile, and be waiting for its bytes.
	if slices.ContainsFunc(p.pending, func(stored location) bool { return p.table.blobs.Find(stored.digest) != nil }) {
		p.loadBlock(created)
	}
	p.pending = p.pending[:0]
}

func (p *pagedBlobs) loadBlobs(digest message.Digest) (isReadable bool) {
	if !p.table.log.IsLoading() {
		p.storePending()
	}
	p.unloadBlocks()
	defer paging.Recover()
	for _, number := range p.slotNumbers.Find(hashDigest(digest)) {
		if !p.loadBlock(p.blocks[number/uint64(p.blockLength)]) {
			return false
		}
	}
	return true
}

func (p *pagedBlobs) listEvicted() (blobs []*Blob) {
	p.storePending()
	for _, number := range slices.Sorted(maps.Keys(p.blocks)) {
		source := p.blocks[number]
		if page, err := p.pages.GetPage(source.pageID); err == nil {
			states := decodeSlots(source.slots)
			for slot, stored := range decodeLocations(page) {
				if states[slot] > 0 {
					blobs = append(blobs, &Blob{table: p.table, digest: stored.digest, size: stored.size, referenceCount: evictedReferenceCount})
				}
			}
		}
	}
	return blobs
}

// loadBlock reports whether the payloads of target are in the table. They stay there until the next unloadBlocks.
func (p *pagedBlobs) loadBlock(target *block) bool {
	if target.blobs != nil {
		return true
	}
	page, err := p.pages.GetPage(target.pageID)
	if err != nil {
		return false
	}
	target.locations = decodeLocations(page)
	target.blobs = make([]*Blob, len(target.locations))
	for slot, state := range decodeSlots(target.slots) {
		if state == 0 {
			continue
		}
		stored := &target.locations[slot]
		record := p.table.log.Attach(stored.Address, ExtentKind)
		if resident := p.table.blobs.Find(stored.digest); resident != nil {
			resident.referenceCount += state - 1
			resident.mergeExtent(&extent{end: stored.size, record: record})
			p.slotNumbers.Remove(hashDigest(stored.digest), p.getSlotNumber(target, slot))
			p.scheduleMergedExpiry(resident)
			continue
		}
		target.blobs[slot] = &Blob{table: p.table, digest: stored.digest, size: stored.size, referenceCount: state - 1, record: record}
		p.table.blobs.Put(target.blobs[slot])
	}
	p.loaded.Push(target)
	return true
}

// scheduleMergedExpiry restarts the grace period, since that of the other copy may have been longer.
func (p *pagedBlobs) scheduleMergedExpiry(resident *Blob) {
	if resident.referenceCount == 0 {
		p.table.scheduleExpiry(p.now, resident)
	}
}

// unloadBlocks evicts the payloads of the oldest loaded blocks again.
func (p *pagedBlobs) unloadBlocks() {
	for p.loaded.Len() > loadedBlockCount {
		if oldest := p.loaded.Pop(); oldest.blobs != nil {
			p.unloadBlock(oldest, p.countResidents(oldest)*sparseBlockDivisor >= p.blockLength)
		}
	}
	p.dropEvictedExpiries()
}

func (*pagedBlobs) countResidents(source *block) (count int) {
	for _, blob := range source.blobs {
		if blob != nil && !blob.isGone() {
			count++
		}
	}
	return count
}

// unloadBlock makes a candidate of each payload that has moved or lost its bytes. Unless isKept, it does that with all, and deletes source.
func (p *pagedBlobs) unloadBlock(source *block, isKept bool) {
	states := make([]uint32, len(source.blobs))
	for slot, blob := range source.blobs {
		if blob == nil {
			continue
		}
		if found, canEvict := blob.findLocation(); isKept && canEvict && found == source.locations[slot] {
			states[slot] = p.evictBlob(blob, source)
			continue
		}
		p.slotNumbers.Remove(hashDigest(blob.digest), p.getSlotNumber(source, slot))
		if blob.isGone() {
			continue
		}
		p.candidates.Push(blob)
		if _, hasExpiry := p.table.graceEnds[blob]; blob.referenceCount == 0 && !hasExpiry {
			p.table.scheduleExpiry(p.now, blob)
		}
	}
	source.slots, source.locations, source.blobs = encodeSlots(states), nil, nil
	if slices.Max(states) == 0 {
		delete(p.blocks, source.number)
	}
}

// sweepBlock deletes the unreferenced payloads of one block whose grace period has ended.
func (p *pagedBlobs) sweepBlock() monotonic.Time {
	for p.sweeps.Len() > 0 {
		source := p.sweeps.Items()[0]
		if p.blocks[source.number] != source || source.blobs == nil && !hasUnreferencedSlot(source.slots) {
			p.sweeps.Pop().sweepAt = 0
			continue
		}
		if p.now < source.sweepAt && (p.graceEndedAt == 0 || source.sweepAt > p.graceEndedAt.Add(p.table.gracePeriod)) {
			return source.sweepAt
		}
		if p.isDeletionHeld() {
			return p.now.Add(pagingRetryInterval)
		}
		p.sweeps.Pop()
		if !p.loadBlock(source) {
			p.sweeps.Push(source)
			return p.now.Add(pagingRetryInterval)
		}
		source.sweepAt = 0
		for _, blob := range source.blobs {
			if blob == nil || blob.isGone() {
				continue
			}
			if _, hasExpiry := p.table.graceEnds[blob]; blob.referenceCount == 0 && !hasExpiry {
				p.table.deleteBlob(blob, p.table.log.Discard)
			}
		}
		if p.countResidents(source) == 0 {
			p.unloadBlock(source, false)
		}
		return p.now
	}
	return monotonic.Never
}

// attachAwaitedRecords dissolves one block that keeps the log from compacting a segment.
func (p *pagedBlobs) attachAwaitedRecords() monotonic.Time {
	segmentID := p.table.log.GetAwaitedSegment()
	if segmentID == 0 {
		p.awaited = nil
		return monotonic.Never
	}
	if segmentID != p.awaitedID || len(p.awaited) == 0 {
		p.awaited, p.awaitedID = nil, segmentID
		for _, candidate := range p.blocks {
			if candidate.firstSegmentID <= segmentID && segmentID <= candidate.lastSegmentID {
				p.awaited = append(p.awaited, candidate)
			}
		}
		slices.SortFunc(p.awaited, func(a, b *block) int { return int(b.number - a.number) })
	}
	if len(p.awaited) == 0 {
		return p.now.Add(pagingRetryInterval) // The records are pending.
	}
	source := p.awaited[len(p.awaited)-1]
	p.awaited = p.awaited[:len(p.awaited)-1]
	switch {
	case p.blocks[source.number] != source:
	case !p.loadBlock(source):
		return p.now.Add(pagingRetryInterval)
	case slices.ContainsFunc(source.locations, func(stored location) bool { return stored.SegmentID == segmentID }):
		p.unloadBlock(source, false)
	}
	return p.now
}
