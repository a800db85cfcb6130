package payload

import (
	"log/slog"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/hashindex"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// TableConfig describes a Table.
type TableConfig struct {
	Log *store.Log
	// BlockBytes bounds the size of an extent, which is the unit of buffering and of loss in a crash.
	BlockBytes uint32
	// GracePeriod is how long an unreferenced blob survives.
	GracePeriod time.Duration
	// Logger may be nil.
	Logger *slog.Logger
}

// Table holds reference-counted blobs in a log that its owner advances and syncs.
type Table struct {
	log         *store.Log
	logger      *slog.Logger
	blockBytes  uint32
	gracePeriod time.Duration

	blobs *hashindex.Index[message.Digest, Blob]
	// pager is nil unless the table is that of a Store.
	pager blobPager
	// expiries is ordered by time.
	expiries []expiry
	// graceEnds has the time of the last element of each blob in expiries, unless that is from the start.
	graceEnds map[*Blob]monotonic.Time
	// handleCompletion and handleLoss may be nil.
	handleCompletion, handleLoss func(*Blob)
	// unflushed has the blobs that may have open extents. flushAt is 0 until Advance has seen one.
	unflushed []*Blob
	flushAt   monotonic.Time
	rereads   rereadQueue
	cache     cache
	buffers   buffers
	prefix    []byte
}

// blobPager keeps old blobs outside the memory. It is an interface, so that a device does not link pagedBlobs.
type blobPager interface {
	addCandidate(*Blob)
	// loadBlobs moves each evicted copy of the blob to Table.blobs, and reports whether it could read them all.
	loadBlobs(message.Digest) bool
	// isDeletionHeld reports whether an unreferenced blob may lack references that its owners have yet to count.
	isDeletionHeld() bool
}

func (t *Table) isDeletionHeld() bool { return t.pager != nil && t.pager.isDeletionHeld() }

type expiry struct {
	blob *Blob
	at   monotonic.Time
}

// isStale reports whether the blob was retained, evicted or deleted since e was scheduled.
func (e expiry) isStale() bool {
	return e.blob.referenceCount > 0 || !e.blob.isCompact() && e.blob.isDeleted || e.blob.table.graceEnds[e.blob] > e.at
}

// LoadTable rebuilds the blobs, all unreferenced, from the records of ExtentKind that store.Open returned.
func LoadTable(now monotonic.Time, config TableConfig, records []*store.Record) *Table {
	table := newTable(config)
	// Newest first: a record that overlaps a newer one had been discarded.
	for _, record := range slices.Backward(records) {
		if record.Kind() == ExtentKind && !table.loadRecord(now, record) {
			table.log.Discard(record)
		}
	}
	table.verifyLoadedBlobs(0)
	return table
}

func newTable(config TableConfig) *Table {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &Table{
		log: config.Log, logger: config.Logger, blockBytes: config.BlockBytes, gracePeriod: config.GracePeriod,
		blobs: hashindex.New((*Blob).Digest), graceEnds: map[*Blob]monotonic.Time{},
	}
}

// verifyLoadedBlobs enables the cache only afterwards.
func (t *Table) verifyLoadedBlobs(cacheBytes int) {
	for _, loaded := range t.expiries {
		if loaded.blob.needsVerification() {
			loaded.blob.verifyDigest(0, nil, false)
		}
	}
	t.cache.limitBytes = cacheBytes
	if cacheBytes > 0 {
		t.buffers = buffers{} // Cached slices are retained by readers, so none is reused.
	}
}

func (t *Table) loadRecord(now monotonic.Time, record *store.Record) (isUsed bool) {
	body, err := t.log.Read(record, t.buffers.body)
	if err != nil {
		return false
	}
	t.buffers.body = body
	prefix, data, err := parseExtent(body)
	if err != nil {
		t.logger.Error("stored extent is invalid", "error", err)
		return false
	}
	return prefix.mayMatch(data) && t.loadExtentRecord(now, &prefix, extent{start: prefix.start, end: prefix.start + uint32(len(data)), record: record})
}

// loadExtentRecord requires that prefix.mayMatch the bytes of loaded.
func (t *Table) loadExtentRecord(now monotonic.Time, prefix *extentPrefix, loaded extent) (isUsed bool) {
	blob := t.blobs.Find(prefix.digest)
	if blob == nil {
		blob = t.createBlob(prefix.digest, prefix.size)
		t.expiries = append(t.expiries, expiry{blob, now.Add(t.gracePeriod)})
		if loaded.end-loaded.start == prefix.size {
			blob.record = loaded.record
			return true
		}
		blob.expandIfCompact()
	}
	if blob.isCompact() {
		return false
	}
	index, _ := blob.findExtent(loaded.start)
	if blob.size != prefix.size || index < len(blob.extents) && blob.extents[index].start < loaded.end {
		return false
	}
	blob.extents, blob.storedBytes = insertExtent(blob.extents, index, new(loaded)), blob.storedBytes+loaded.end-loaded.start
	return true
}

func (t *Table) createBlob(digest message.Digest, size uint32) *Blob {
	blob := &Blob{table: t, digest: digest, size: size}
	if size == 0 {
		blob.assembly = &assembly{isComplete: digest == message.ComputeDigest(nil)}
	}
	t.blobs.Put(blob)
	if t.pager != nil {
		t.pager.addCandidate(blob)
	}
	return blob
}

// Find returns the blob, referenced or not, or nil.
func (t *Table) Find(digest message.Digest) *Blob {
	blob := t.blobs.Find(digest)
	if blob == nil && t.pager != nil {
		t.pager.loadBlobs(digest)
		return t.blobs.Find(digest)
	}
	return blob
}

// findRetained returns the blob if it has a reference. A start may have found two copies of it, of which the evicted one has them.
func (t *Table) findRetained(digest message.Digest) (blob *Blob, isKnown bool) {
	if blob = t.blobs.Find(digest); blob != nil && blob.referenceCount > 0 {
		return blob, true
	}
	isKnown = t.pager == nil || t.pager.loadBlobs(digest)
	if blob = t.blobs.Find(digest); blob != nil && blob.referenceCount > 0 {
		return blob, true
	}
	return nil, isKnown
}

// MayBeRetained is false only if the blob certainly has no reference.
func (t *Table) MayBeRetained(digest message.Digest) bool {
	blob, isKnown := t.findRetained(digest)
	return blob != nil || !isKnown || t.isDeletionHeld()
}

// Retain adds a reference to the blob, and creates it if needed. If the blob is
// already referenced or complete, it keeps its size.
func (t *Table) Retain(digest message.Digest, size uint32) *Blob {
	blob := t.Find(digest)
	if blob != nil && blob.size != size && blob.referenceCount == 0 && !blob.IsComplete() {
		t.deleteBlob(blob, t.log.Discard)
		blob = nil
	}
	if blob == nil {
		blob = t.createBlob(digest, size)
	}
	blob.referenceCount++
	blob.compactIfIdle()
	return blob
}

// dropReference returns the blob if that was its last reference, and otherwise nil.
func (t *Table) dropReference(digest message.Digest) *Blob {
	blob, _ := t.findRetained(digest)
	if blob == nil {
		return nil
	}
	blob.referenceCount--
	if blob.referenceCount > 0 {
		return nil
	}
	return blob
}

// Release drops a reference. After the last one, the blob survives for the grace period.
func (t *Table) Release(now monotonic.Time, digest message.Digest) {
	blob := t.dropReference(digest)
	if blob == nil {
		return
	}
	blob.closeOpenExtents()
	t.scheduleExpiry(now, blob)
}

// Delete drops a reference. After the last one, the blob is deleted without a
// grace period, and leaves the disk when all records appended so far are durable.
func (t *Table) Delete(digest message.Digest) { t.deleteReference(digest, t.log.Release) }

// Discard is Delete without the wait, so it frees space even if no write succeeds.
func (t *Table) Discard(digest message.Digest) { t.deleteReference(digest, t.log.Discard) }

func (t *Table) deleteReference(digest message.Digest, release func(*store.Record)) {
	switch blob := t.dropReference(digest); {
	case blob == nil:
	case t.isDeletionHeld():
		blob.closeOpenExtents()
		t.expiries = append(t.expiries, expiry{blob, t.graceEnds[blob]})
	default:
		t.deleteBlob(blob, release)
	}
}

func (t *Table) deleteBlob(blob *Blob, release func(*store.Record)) {
	blob.dropExtents(release)
	blob.releaseUnreadable(release)
	blob.isDeleted = true
	t.blobs.Delete(blob.digest)
}

func (t *Table) scheduleExpiry(now monotonic.Time, blob *Blob) {
	t.graceEnds[blob] = now.Add(t.gracePeriod)
	t.expiries = append(t.expiries, expiry{blob, now.Add(t.gracePeriod)})
}

// Advance moves old open extents to the log, deletes the blobs whose grace period has ended,
// reads unreadable extents again, and returns when to call it again.
func (t *Table) Advance(now monotonic.Time) monotonic.Time {
	return min(t.flushExtents(now), t.deleteExpiredBlobs(now), t.advanceRereads(now))
}

// DeleteUnreferenced ends the grace period of every unreferenced blob.
func (t *Table) DeleteUnreferenced() {
	if !t.isDeletionHeld() {
		t.deleteExpiredBlobs(monotonic.Never)
	}
}

func (t *Table) flushExtents(now monotonic.Time) monotonic.Time {
	if len(t.unflushed) == 0 {
		return monotonic.Never
	}
	if t.flushAt == 0 {
		t.flushAt = now.Add(flushInterval)
	}
	if now < t.flushAt {
		return t.flushAt
	}
	for _, blob := range t.unflushed {
		if !blob.isCompact() {
			blob.isUnflushed = false
			blob.closeOpenExtents()
		}
	}
	t.unflushed, t.flushAt = nil, 0
	return monotonic.Never
}

func (t *Table) deleteExpiredBlobs(now monotonic.Time) monotonic.Time {
	for len(t.expiries) > 0 {
		oldest := t.expiries[0]
		if !oldest.isStale() {
			if now < oldest.at {
				return oldest.at.Add(expiryResolution)
			}
			if t.isDeletionHeld() {
				return now.Add(expiryResolution)
			}
			t.deleteBlob(oldest.blob, t.log.Discard)
		}
		if t.graceEnds[oldest.blob] == oldest.at {
			delete(t.graceEnds, oldest.blob)
		}
		t.expiries[0] = expiry{}
		t.expiries = t.expiries[1:]
	}
	return monotonic.Never
}
