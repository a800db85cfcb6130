package payload

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/pagestore"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	storeLogName          = "payload"
	locationLogName       = "locations"
	minSegmentRecordCount = 64
	defaultResidentCount  = 1 << 17
	storeSegmentBytes     = 16 << 20
	storeBlockBytes       = 64 << 10
	// congestionBytes is the amount of unsynced data from which the store asks for backpressure.
	congestionBytes = 32 << 20
	// maxUnsyncedBytes bounds the unsynced data. The last reserveBytes of it are for payloads of one block, such as closures.
	maxUnsyncedBytes = 128 << 20
	reserveBytes     = 32 << 20
	// eagerSyncBytes takes a disk about as long as a sync of the Raft log.
	eagerSyncBytes = 128 << 10
)

// StoreConfig describes a Store.
type StoreConfig struct {
	FS     store.FS
	Submit job.Submit
	// CacheBytes bounds the recent payload bytes that are served from memory.
	CacheBytes int
	// ResidentCount is the number of small payloads whose locations stay in memory. The default is 131,072.
	ResidentCount int
	// SegmentBytes is the size of a file. The default is 16 MiB.
	SegmentBytes int64
	// SyncsEagerly stores a large payload in small writes while the disk keeps up, so that a Raft log on that disk waits behind no large one.
	SyncsEagerly bool
	// Logger may be nil.
	Logger *slog.Logger
}

// Store is a relay's payloads: a Table with a log of its own. An unreferenced
// blob, which every blob is after a restart, survives for 60 s, and while deletion is held.
// After a restart, it finds its old payloads only gradually: see IsLoading.
type Store struct {
	*Table
	paged   *pagedBlobs
	loader  *storeLoader
	damaged []*Blob
	// syncDeadline is 0 unless a sync is being watched, and isHung means that it has passed.
	syncDeadline monotonic.Time
	isHung       bool
	// mayStartEagerSync is StoreConfig.SyncsEagerly, except while such a sync runs.
	mayStartEagerSync bool
	// IsLastResort means that no other relay is known to have space, so that a full disk does not count for IsFailing.
	IsLastResort bool
}

// IsStoreFile reports whether name is that of a Store's file in a data directory.
func IsStoreFile(name string) bool { return store.IsSegmentName(storeLogName, name) }

// OpenStore loads the payloads that FS holds.
func OpenStore(now monotonic.Time, config StoreConfig) (*Store, error) {
	opened := &Store{Table: newTable(TableConfig{BlockBytes: storeBlockBytes, GracePeriod: storeGracePeriod, Logger: config.Logger})}
	opened.mayStartEagerSync = config.SyncsEagerly
	loader := &storeLoader{store: opened, openedAt: now, proofs: map[string]*store.Record{}}
	logConfig := store.Config{
		FS: config.FS, Name: locationLogName, SegmentBytes: cmp.Or(config.SegmentBytes, storeSegmentBytes), Submit: config.Submit, Logger: config.Logger,
	}
	pages, err := pagestore.OpenEmpty(logConfig)
	if err != nil {
		return nil, err
	}
	opened.paged, opened.loader = newPagedBlobs(now, opened.Table, pages, cmp.Or(config.ResidentCount, defaultResidentCount)), loader
	opened.pager, logConfig.Name = opened.paged, storeLogName
	// Only the payloads of a full segment can be evicted.
	logConfig.SegmentRecordCount = max(opened.paged.residentCount/2, minSegmentRecordCount)
	opened.log, err = store.OpenIndexed(logConfig, loader, store.IndexOptions{EagerRecordCount: opened.paged.residentCount, IsBusy: opened.paged.isDiskBehind})
	if err != nil {
		return nil, errors.Join(err, pages.Close())
	}
	opened.handleCompletion, loader.isLate = (*Blob).appendProof, true
	for _, loaded := range opened.expiries {
		loader.applyProof(loaded.blob)
	}
	loader.discardUnusedProofs()
	opened.verifyLoadedBlobs(config.CacheBytes)
	return opened, nil
}

// IsLoading reports whether Find may still miss a payload of an earlier run. Nothing is deleted meanwhile.
func (s *Store) IsLoading() bool { return s.log.IsLoading() }

// ListStored blocks until IsLoading is false, and returns the unreferenced blobs, and all those of readable blocks.
func (s *Store) ListStored() []*Blob {
	s.log.FinishLoading()
	return append(s.paged.listEvicted(), s.ListUnreferenced()...)
}

// AddDeletionHold keeps every unreferenced blob while isHeld is true, so that an owner can count its references gradually.
func (s *Store) AddDeletionHold(isHeld func() bool) { s.paged.holds = append(s.paged.holds, isHeld) }

// EstimateMemory returns the bytes that the evicted blobs take.
func (s *Store) EstimateMemory() int { return s.paged.estimateMemory() }

// DeleteUnreferenced ends the grace period of every unreferenced blob. Advance deletes the evicted ones.
func (s *Store) DeleteUnreferenced() {
	s.Table.DeleteUnreferenced()
	s.paged.endGracePeriods()
}

// SetLossHandler makes handleLoss run whenever a complete blob loses bytes. It must not change the blob.
func (s *Store) SetLossHandler(handleLoss func(*Blob)) { s.handleLoss = handleLoss }

// Sync calls done, never before it returns, when every blob that is complete now is durable, or with an error.
func (s *Store) Sync(done func(now monotonic.Time, err error)) { s.log.Sync(done) }

// SyncUrgent is Sync for the blobs of MarkUrgent, which a full disk still takes.
func (s *Store) SyncUrgent(done func(now monotonic.Time, err error)) {
	s.log.SyncClass(store.ClassUrgent, done)
}

// CheckSpace calls done, never before it returns, with an error if the disk cannot take the missing bytes of blob. It then frees what it can.
func (s *Store) CheckSpace(blob *Blob, done func(error)) {
	s.log.MeasureSpace(func(now monotonic.Time, availableBytes int64) {
		if neededBytes := blob.CountMissingBytes(); neededBytes > availableBytes {
			s.log.RequestSpace(now)
			done(fmt.Errorf("it needs %d bytes, and %d are free: %w", neededBytes, availableBytes, syscall.ENOSPC))
		} else {
			done(nil)
		}
	})
}

// Delete is Table.Discard, since no record of a Store makes another one obsolete.
func (s *Store) Delete(digest message.Digest) { s.Discard(digest) }

// Advance starts the jobs that are due and returns when to call it again.
func (s *Store) Advance(now monotonic.Time) monotonic.Time {
	if s.log.NeedsSpace() {
		s.DeleteUnreferenced()
	}
	s.watchSync(now)
	if s.mayStartEagerSync && s.Err() == nil && s.UnsyncedBytes() >= eagerSyncBytes {
		s.mayStartEagerSync = false
		s.log.Sync(func(monotonic.Time, error) { s.mayStartEagerSync = true })
	}
	deadline := min(s.Table.Advance(now), s.log.Advance(now), s.paged.advance(now))
	s.loader.discardUnusedProofs()
	return min(deadline, s.paged.pages.Advance(now))
}

// watchSync detects a disk whose writes block without an error.
func (s *Store) watchSync(now monotonic.Time) {
	if s.syncDeadline == 0 && s.Err() == nil && s.UnsyncedBytes() >= minWatchedBytes {
		s.syncDeadline = now.Add(hangTimeout + time.Duration(s.UnsyncedBytes())*time.Second/minBytesPerSecond)
		s.log.Sync(func(monotonic.Time, error) { s.syncDeadline = 0 })
	}
	s.isHung = s.syncDeadline != 0 && now > s.syncDeadline
}

// Err is not nil while the disk is failing or full. Written bytes then stay in memory.
func (s *Store) Err() error { return cmp.Or(s.log.Err(), s.log.GetSpaceError()) }

// CanWrite reports whether the store takes more bytes of a payload of that size. It does not while the disk is far behind.
// A relay whose disk fails thus still forwards payloads, from memory, until its devices and subscribers have moved away.
func (s *Store) CanWrite(size uint32) bool {
	limitBytes := maxUnsyncedBytes
	if s.log.Err() != nil {
		return !s.IsCongested()
	} else if s.log.GetSpaceError() != nil {
		limitBytes = congestionBytes + reserveBytes
	}
	if size > storeBlockBytes {
		limitBytes -= reserveBytes
	}
	return s.log.BufferedBytes() < limitBytes
}

// IsFailing reports whether the store takes no payload, refuses large ones because its disk hangs,
// or has used half of the memory that stands in for a failed disk.
func (s *Store) IsFailing() bool {
	if s.IsLastResort && s.log.Err() == nil && s.log.GetSpaceError() != nil {
		return false
	}
	return !s.CanWrite(0) || s.isHung && !s.CanWrite(message.MaxPayloadSize) || s.Err() != nil && s.log.BufferedBytes() >= congestionBytes/2
}

// IsCongested reports whether callers should postpone writes that nobody waits for, because too much data waits for the disk.
func (s *Store) IsCongested() bool { return s.log.BufferedBytes() >= congestionBytes }

// UnsyncedBytes returns the size of the data that waits in memory for the disk.
func (s *Store) UnsyncedBytes() int { return s.log.BufferedBytes() }

// Close closes the log.
func (s *Store) Close() error { return errors.Join(s.log.Close(), s.paged.pages.Close()) }
