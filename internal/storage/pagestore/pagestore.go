// Package pagestore keeps immutable pages in a store.Log, and finds them by the hash of their content.
//
// Pages have no reference counts. The owner lists those that it needs at the start of each generation,
// and later drops the pages that were neither listed nor stored in the last two generations.
package pagestore

import (
	"crypto/sha256"
	"errors"

	"github.com/kernwick/kernwick/internal/base/job"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/storage/store"
)

const (
	// pageKind is the kind of every record. Its body is the page.
	pageKind byte = 1
	// maxPrefetchCount bounds the pages that wait for a prefetch. Further requests are ignored.
	maxPrefetchCount = 1024
	// scannedSegmentCount bounds what a start reads, to 128 MiB with the default limits.
	scannedSegmentCount = 32
)

// ErrUnknownPage reports an ID whose page was never stored, was dropped, or was damaged at the last start.
var ErrUnknownPage = errors.New("page is not stored")

// Store implements paging.Store. It is not safe for concurrent use.
type Store struct {
	*store.Log
	submit     job.Submit
	pages      map[paging.ID]storedPage
	generation uint64
	damage     error
	// KeepsUnreadable makes GetPage try a failed page again, for an owner that cannot replace it.
	KeepsUnreadable bool

	prefetches    []paging.ID
	isPrefetching bool
}

type storedPage struct {
	record     *store.Record
	generation uint64
}

// ComputeID returns the ID of the page with the content data.
func ComputeID(data []byte) paging.ID {
	digest := sha256.Sum256(data)
	return paging.ID(digest[:])
}

// Open loads a log. It verifies the pages of the newest segments, and those of the others in later jobs.
func Open(config store.Config) (*Store, error) {
	s := &Store{submit: config.Submit, pages: map[paging.ID]storedPage{}}
	var err error
	if s.Log, err = store.OpenIndexed(config, (*indexer)(s), store.IndexOptions{ScannedSegmentCount: scannedSegmentCount}); err != nil {
		return nil, err
	}
	return s, nil
}

// OpenEmpty deletes the pages of an earlier run. Those that it cannot delete, as on a read-only disk, go with the second generation.
func OpenEmpty(config store.Config) (*Store, error) {
	names, err := config.FS.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if store.IsSegmentName(config.Name, name) {
			_ = config.FS.Remove(name)
		}
	}
	return Open(config)
}

// indexer implements store.Indexer. The summary of a page is its ID.
type indexer Store

func (*indexer) Summarize(_ byte, body []byte) []byte {
	id := ComputeID(body)
	return id[:]
}

func (x *indexer) LoadRecord(record *store.Record, summary []byte) bool {
	if len(summary) != len(paging.ID{}) || x.pages[paging.ID(summary)].record != nil {
		return false
	}
	x.pages[paging.ID(summary)] = storedPage{record: record}
	return true
}

func (x *indexer) HandleDamage(record *store.Record, _ []byte, err error) {
	if record != nil && !errors.Is(err, store.ErrUnreadable) {
		x.damage = err
	}
}

// GetDamage is not nil once the verification after a start has found a damaged page. The next Open omits that page.
func (s *Store) GetDamage() error { return s.damage }

// CountPages returns the number of stored pages.
func (s *Store) CountPages() int { return len(s.pages) }

// HasPage reports whether the page is stored. It is durable after the next Sync.
func (s *Store) HasPage(id paging.ID) bool { return s.pages[id].record != nil }

// PutPage implements paging.Store.
func (s *Store) PutPage(data []byte) paging.ID {
	id := ComputeID(data)
	record := s.pages[id].record
	if record == nil {
		record = s.Append(pageKind, data)
	}
	s.pages[id] = storedPage{record: record, generation: s.generation}
	return id
}

// GetPage implements paging.Store. It forgets a page that it cannot read, unless KeepsUnreadable.
func (s *Store) GetPage(id paging.ID) ([]byte, error) {
	if !s.HasPage(id) {
		return nil, ErrUnknownPage
	}
	data, err := s.Read(s.pages[id].record, nil)
	if err != nil && !s.KeepsUnreadable {
		s.ForgetPage(id)
	}
	return data, err
}

// ForgetPage makes an unreadable page absent, so that PutPage writes it again. Its record stays, and the next Open may find it.
func (s *Store) ForgetPage(id paging.ID) {
	if s.HasPage(id) {
		s.DropIndex(s.pages[id].record)
		delete(s.pages, id)
	}
}

// StartGeneration starts a generation that has the pages with ids, and each one that is stored during it.
func (s *Store) StartGeneration(ids []paging.ID) {
	s.generation++
	for _, id := range ids {
		if record := s.pages[id].record; record != nil {
			s.pages[id] = storedPage{record: record, generation: s.generation}
		}
	}
}

// DropOldGenerations deletes the pages that belong neither to this generation nor to the previous one.
func (s *Store) DropOldGenerations() {
	for id, page := range s.pages {
		if page.generation+1 < s.generation {
			s.Discard(page.record)
			delete(s.pages, id)
		}
	}
}

// KeepPages deletes all other pages.
func (s *Store) KeepPages(ids []paging.ID) {
	s.generation++
	s.StartGeneration(ids)
	s.DropOldGenerations()
}

// PrefetchPage implements paging.Store. A job reads the page, which leaves it in the operating system's cache.
func (s *Store) PrefetchPage(id paging.ID) {
	if len(s.prefetches) < maxPrefetchCount {
		s.prefetches = append(s.prefetches, id)
	}
}

// Advance starts the jobs that are due and returns when to call it again.
func (s *Store) Advance(now monotonic.Time) monotonic.Time {
	if len(s.prefetches) > 0 && !s.isPrefetching {
		s.isPrefetching = true
		s.ReadPages(s.prefetches, func([]byte) bool { return true }, func(monotonic.Time, error) { s.isPrefetching = false })
		s.prefetches = nil
	}
	return s.Log.Advance(now)
}

// ReadPages passes the pages with ids to consume, in a job, until it returns false or a read fails. It retains ids.
func (s *Store) ReadPages(ids []paging.ID, consume func(data []byte) bool, finish func(monotonic.Time, error)) {
	view := s.newView(ids)
	var err error
	var lastID paging.ID
	s.submit(job.Job{
		Run: func() {
			var data []byte
			for _, id := range ids {
				lastID = id
				data, err = view.ReadPage(id, data)
				if err != nil || !consume(data) {
					return
				}
			}
		},
		Finish: func(now monotonic.Time) {
			view.Close()
			if err != nil && s.HasPage(lastID) {
				s.DropIndex(s.pages[lastID].record)
			}
			finish(now, err)
		},
	})
}
