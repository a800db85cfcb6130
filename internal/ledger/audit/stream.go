package audit

import (
	"errors"
	"slices"
)

// ErrVoterSilent means that a reachable voter, which may have the next events, has not answered. A later attempt can succeed.
var ErrVoterSilent = errors.New("the next events may be on a voter that did not answer")

// Item is one element of a Stream: an event, or a gap.
type Item struct {
	// Cursor is where a stream continues after this item.
	Cursor Position
	Event  *Event
	Gap    *Gap
	// IsCursorLost means that the gap is due to a cursor that is not in the ledger's history.
	IsCursorLost bool
}

// Stream reads one site's log from a cursor, one page at a time. It never passes an event without an item for it or a gap.
type Stream struct {
	// Cursor is the last position that has been examined.
	Cursor Position
	Filter Filter
	Fetch  func(voter string, query Query) (*Page, error)

	// voter gave the last page, whose last event has the time lastTime.
	voter    string
	lastTime Time
}

// View is the state of a ledger at one instant.
type View struct {
	// Head is at least every position that a voter had applied before that instant.
	Head Position
	// Voters is in order of preference, and Unreachable has those that are not waited for.
	Voters, Unreachable []string
}

// CheckCursor returns a gap, and continues at the head, if the cursor is beyond it. view must be later than the cursor's page.
func (s *Stream) CheckCursor(view *View) []Item {
	if !slices.Contains(view.Voters, s.voter) {
		s.voter = view.Voters[0]
	}
	if !s.Cursor.After(view.Head) {
		return nil
	}
	s.Cursor = view.Head
	return []Item{{Cursor: s.Cursor, Gap: &Gap{IsLost: true}, IsCursorLost: true}}
}

// ReadMissing returns the next items from any voter. It requires a cursor before view.Head, and advances it unless it fails.
func (s *Stream) ReadMissing(view *View) ([]Item, error) {
	index := max(slices.Index(view.Voters, s.voter), 0)
	merge := Merge{
		Voters: slices.Concat(view.Voters[index:], view.Voters[:index]), Unreachable: view.Unreachable,
		Filter: s.Filter, Fetch: s.Fetch, last: s.Cursor, isStream: true,
	}
	page := merge.fetchNextPage()
	if page != nil && !page.Range.Previous.After(s.Cursor) {
		s.voter = merge.Voters[0]
		return s.appendPage(nil, page)
	}
	if err := merge.checkSilentVoters(); err != nil {
		return nil, err
	}
	gap := &Gap{Since: s.lastTime, SilentVoters: merge.silentVoters, IsTruncated: merge.isTruncated && s.lastTime == 0}
	if page == nil {
		s.Cursor = view.Head
		return []Item{{Cursor: s.Cursor, Gap: gap}}, nil
	}
	gap.Until, s.Cursor = page.Range.Earliest, page.Range.Previous
	return s.appendPage([]Item{{Cursor: s.Cursor, Gap: gap}}, page)
}

// ReadNew returns the items that one voter has after the cursor. If that voter cannot continue the stream, needsView is true. CheckCursor must precede it.
func (s *Stream) ReadNew() (items []Item, needsView bool, err error) {
	page, fetchErr := s.Fetch(s.voter, Query{After: s.Cursor, Filter: s.Filter, IsStream: true})
	switch {
	case fetchErr != nil || page.Range.Previous.After(s.Cursor):
		s.voter = ""
		return nil, true, nil //nolint:nilerr // ReadMissing asks the other voters.
	case !page.Range.Last.After(s.Cursor):
		return nil, false, nil
	}
	items, err = s.appendPage(nil, page)
	return items, false, err
}

func (s *Stream) appendPage(items []Item, page *Page) ([]Item, error) {
	events, err := decodeEvents(page.Events)
	if err != nil {
		return nil, err
	}
	for i := range events {
		event := &events[i]
		// An epoch that continues from before the cursor belongs to another history than the cursor.
		if start := (Position{Epoch: event.Position.Epoch}); event.Position.Number == 1 && s.Cursor.After(event.Previous) && s.Cursor != start {
			items = append(items, Item{Cursor: start, Gap: &Gap{Until: event.Time, IsLost: true}, IsCursorLost: true})
		}
		if s.Cursor = event.Position; event.Kind == KindHistoryLost {
			items = append(items, Item{Cursor: s.Cursor, Gap: &Gap{Until: event.Time, IsLost: true}})
		} else if s.Filter.matchesEvent(event) {
			items = append(items, Item{Cursor: s.Cursor, Event: event})
		}
	}
	s.Cursor, s.lastTime = page.Range.Last, page.Range.Latest
	return items, nil
}
