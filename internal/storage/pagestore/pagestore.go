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
)

// ErrUnknownPage reports an ID whose page was never stored, was dropped, or was damaged at the last start.
var ErrUnknownPage = errors.New("page is not stored")

// Store implements paging.Store. It is not safe for concurrent use.
type Store struct {
	*store.Log
	submit     job.Submit
	pages      map[paging.ID]storedPage
	generation uint64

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

// Open loads and verifies every page of a log.
func Open(config store.Config) (*Store, error) {
	s := &Store{submit: config.Submit, pages: map[paging.ID]storedPage{}}
	var duplicates []*store.Record
	var err error
	s.Log, err = store.OpenAndRead(config, func(record *store.Record, data []byte) {
		if id := ComputeID(data); s.HasPage(id) {
			duplicates = append(duplicates, record)
		} else {
			s.pages[id] = storedPage{record: record}
		}
	})
	if err != nil {
		return nil, err
	}
	for _, record := range duplicates {
		s.Release(record)
	}
	return s, nil
}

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

// GetPage implements paging.Store. It forgets a page that it cannot read.
func (s *Store) GetPage(id paging.ID) ([]byte, error) {
	if !s.HasPage(id) {
		return nil, ErrUnknownPage
	}
	data, err := s.Read(s.pages[id].record, nil)
	if err != nil {
		s.ForgetPage(id)
	}
	return data, err
}

// ForgetPage makes an unreadable page absent, so that PutPage writes it again. Its record stays, and the next Open may find it.
func (s *Store) ForgetPage(id paging.ID) { delete(s.pages, id) }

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
	s.submit(job.Job{
		Run: func() {
			var data []byte
			for _, id := range ids {
				data, err = view.ReadPage(id, data)
				if err != nil || !consume(data) {
					return
				}
			}
		},
		Finish: func(now monotonic.Time) {
			view.Close()
			finish(now, err)
		},
	})
}
