package pagestore

import (
	"github.com/kernwick/kernwick/internal/base/paging"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// View lets a job read pages while the core changes the Store.
type View struct {
	snapshot *store.Snapshot
	indexes  map[paging.ID]int
}

// NewView returns a view of all pages, or of those that survive a power loss.
func (s *Store) NewView(isDurableOnly bool) *View {
	ids := make([]paging.ID, 0, len(s.pages))
	for id, page := range s.pages {
		if !isDurableOnly || s.IsDurable(page.record) {
			ids = append(ids, id)
		}
	}
	return s.newView(ids)
}

func (s *Store) newView(ids []paging.ID) *View {
	records, indexes := make([]*store.Record, 0, len(ids)), make(map[paging.ID]int, len(ids))
	for _, id := range ids {
		if record := s.pages[id].record; record != nil {
			indexes[id], records = len(records), append(records, record)
		}
	}
	return &View{snapshot: s.NewSnapshot(records), indexes: indexes}
}

// HasPage reports whether the view includes the page.
func (v *View) HasPage(id paging.ID) bool {
	_, found := v.indexes[id]
	return found
}

// ReadPage copies a page to the start of buffer, which grows if needed and may be nil. Any goroutine may call it.
func (v *View) ReadPage(id paging.ID, buffer []byte) ([]byte, error) {
	index, found := v.indexes[id]
	if !found {
		return nil, ErrUnknownPage
	}
	return v.snapshot.Read(index, buffer)
}

// Close must run in the core, once.
func (v *View) Close() { v.snapshot.Close() }
