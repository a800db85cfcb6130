package payload

import (
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	storeLogName      = "payload"
	storeSegmentBytes = 16 << 20
	storeBlockBytes   = 64 << 10
	// storeGracePeriod lets a restarted relay learn again which payloads its feeds refer to.
	storeGracePeriod = 60 * time.Second
	// congestionBytes is the amount of unsynced data from which the store asks for backpressure.
	congestionBytes = 32 << 20
	// maxUnsyncedBytes bounds the unsynced data. The last reserveBytes of it are for payloads of one block, such as closures.
	maxUnsyncedBytes = 128 << 20
	reserveBytes     = 32 << 20
	// From minWatchedBytes of unsynced data, the disk counts as hung if it takes hangTimeout longer than at minBytesPerSecond.
	minWatchedBytes   = 4 << 20
	minBytesPerSecond = 8 << 20
	hangTimeout       = 500 * time.Millisecond
)

// StoreConfig describes a Store.
type StoreConfig struct {
	FS     store.FS
	Submit job.Submit
	// CacheBytes bounds the recent payload bytes that are served from memory.
	CacheBytes int
	// Logger may be nil.
	Logger *slog.Logger
}

// Store is a relay's payloads: a Table with a log of its own. An unreferenced
// blob, which every blob is after a restart, survives for 60 s.
type Store struct {
	*Table
	damaged []*Blob
	// syncDeadline is 0 unless a sync is being watched, and isHung means that it has passed.
	syncDeadline monotonic.Time
	isHung       bool
}

// IsStoreFile reports whether name is that of a Store's file in a data directory.
func IsStoreFile(name string) bool { return store.IsSegmentName(storeLogName, name) }

// OpenStore loads the payloads that FS holds.
func OpenStore(now monotonic.Time, config StoreConfig) (*Store, error) {
	opened := &Store{Table: newTable(TableConfig{BlockBytes: storeBlockBytes, GracePeriod: storeGracePeriod, Logger: config.Logger})}
	loader := &storeLoader{store: opened, openedAt: now, proofs: map[string]*store.Record{}}
	log, err := store.OpenIndexed(store.Config{
		FS: config.FS, Name: storeLogName, SegmentBytes: storeSegmentBytes, Submit: config.Submit, Logger: config.Logger,
	}, loader)
	if err != nil {
		return nil, err
	}
	opened.log, opened.handleCompletion = log, (*Blob).appendProof
	loader.finishLoading()
	opened.verifyLoadedBlobs(config.CacheBytes)
	return opened, nil
}

// SetLossHandler makes handleLoss run whenever a complete blob loses bytes. It must not change the blob.
func (s *Store) SetLossHandler(handleLoss func(*Blob)) { s.handleLoss = handleLoss }

// Sync calls done, never before it returns, when every blob that is complete now is durable, or with an error.
func (s *Store) Sync(done func(now monotonic.Time, err error)) { s.log.Sync(done) }

// Advance starts the jobs that are due and returns when to call it again.
func (s *Store) Advance(now monotonic.Time) monotonic.Time {
	if errors.Is(s.Err(), syscall.ENOSPC) {
		s.DeleteUnreferenced()
	}
	s.watchSync(now)
	return min(s.Table.Advance(now), s.log.Advance(now))
}

// watchSync detects a disk whose writes block without an error.
func (s *Store) watchSync(now monotonic.Time) {
	if s.syncDeadline == 0 && s.Err() == nil && s.UnsyncedBytes() >= minWatchedBytes {
		s.syncDeadline = now.Add(hangTimeout + time.Duration(s.UnsyncedBytes())*time.Second/minBytesPerSecond)
		s.log.Sync(func(monotonic.Time, error) { s.syncDeadline = 0 })
	}
	s.isHung = s.syncDeadline != 0 && now > s.syncDeadline
}

// Err is not nil while the disk is failing. Written bytes then stay in memory.
func (s *Store) Err() error { return s.log.Err() }

// CanWrite reports whether the store takes more bytes of a payload of that size. It does not while the disk is far behind.
// A relay whose disk fails thus still forwards payloads, from memory, until its devices and subscribers have moved away.
func (s *Store) CanWrite(size uint32) bool {
	if s.Err() != nil {
		return !s.IsCongested()
	}
	limitBytes := maxUnsyncedBytes
	if size > storeBlockBytes {
		limitBytes -= reserveBytes
	}
	return s.log.BufferedBytes() < limitBytes
}

// IsFailing reports whether the store takes no payload, refuses large ones because its disk hangs,
// or has used half of the memory that stands in for a failed disk.
func (s *Store) IsFailing() bool {
	return !s.CanWrite(0) || s.isHung && !s.CanWrite(message.MaxPayloadSize) || s.Err() != nil && s.log.BufferedBytes() >= congestionBytes/2
}

// IsCongested reports whether callers should postpone writes that nobody waits for, because too much data waits for the disk.
func (s *Store) IsCongested() bool { return s.log.BufferedBytes() >= congestionBytes }

// UnsyncedBytes returns the size of the data that waits in memory for the disk.
func (s *Store) UnsyncedBytes() int { return s.log.BufferedBytes() }

// CorruptionCount returns the number of damaged regions found on the disk.
func (s *Store) CorruptionCount() int { return s.log.CorruptionCount() }

// Close closes the log.
func (s *Store) Close() error { return s.log.Close() }
