package audit

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kernwick/kernwick/internal/model/message"
)

// newTestStream reads from voters, which are named by their indexes. A nil one does not answer.
func newTestStream(cursor Position, voters ...*testVoter) (*Stream, *View) {
	view := &View{}
	for index, voter := range voters {
		if view.Voters = append(view.Voters, fmt.Sprint(index)); voter != nil && voter.head.After(view.Head) {
			view.Head = voter.head
		}
	}
	return &Stream{Cursor: cursor, Fetch: func(name string, query Query) (page *Page, err error) {
		voter := voters[slices.Index(view.Voters, name)]
		if voter == nil {
			return nil, ErrBusy
		}
		err = voter.Read(query, func(answer *Page) { page = answer })
		voter.driver.RunFor(0)
		return page, err
	}}, view
}

func describeItems(items []Item) (texts []string) {
	for _, item := range items {
		kind := "event"
		if item.IsCursorLost {
			kind = "lost cursor"
		} else if item.Gap != nil {
			kind = "gap"
		}
		texts = append(texts, fmt.Sprintf("%s %d.%d", kind, item.Cursor.Epoch, item.Cursor.Number))
	}
	return texts
}

func expectStream(t *testing.T, stream *Stream, view *View, expected ...string) {
	t.Helper()
	items := stream.CheckCursor(view)
	for view.Head.After(stream.Cursor) {
		next, err := stream.ReadMissing(view)
		if err != nil {
			t.Fatal(err)
		}
		items = append(items, next...)
	}
	if difference := cmp.Diff(expected, describeItems(items)); difference != "" {
		t.Errorf("items differ from the expected ones:\n%s", difference)
	}
}

func newPosition(epoch message.Epoch, number uint64) Position {
	return Position{Epoch: epoch, Number: number}
}

func TestStreamReadsEveryEventOnceAndCausesNoWrite(t *testing.T) {
	const writtenCount = 3 * minRecentEventCount
	voter := startVoter(t)
	appendEvent := func(number uint64) {
		event := newEvent(number)
		event.Time = startTime
		voter.Append(&event)
	}
	for number := range uint64(writtenCount) {
		appendEvent(number + 1)
	}
	voter.driver.RunFor(flushDelay)
	usage := voter.GetUsage()
	stream, view := newTestStream(Position{}, voter)
	stream.CheckCursor(view)
	var count uint64
	for added := range uint64(20) {
		appendEvent(writtenCount + added + 1)
		items, needsView, err := stream.ReadNew()
		if needsView || err != nil {
			t.Fatalf("needsView is %t, and the error %v", needsView, err)
		}
		for _, item := range items {
			if count++; item.Event == nil || item.Event.Position.Number != count {
				t.Fatalf("item %d is %+v", count, item)
			}
		}
	}
	if count != writtenCount+20 || voter.GetUsage() != usage || len(voter.recent.events) > 2*minRecentEventCount {
		t.Errorf("read %d events, with %d in memory; the usage changed from %+v to %+v", count, len(voter.recent.events), usage, voter.GetUsage())
	}
}

func TestStreamTakesEventsFromAnyVoterAndStatesWhatNoneHas(t *testing.T) {
	first, second := startVoter(t).appendRange(1, 2).appendRange(6, 6), startVoter(t).appendRange(3, 3)
	stream, view := newTestStream(newPosition(testEpoch, 1), first, second)
	expectStream(t, stream, view, "event 7.2", "event 7.3", "gap 7.5", "event 7.6")
}

func TestStreamSkipsNothingWhileAReachableVoterIsSilent(t *testing.T) {
	cursor := newPosition(testEpoch, 1)
	stream, view := newTestStream(cursor, startVoter(t).appendRange(3, 3), nil)
	stream.CheckCursor(view)
	if items, needsView, _ := stream.ReadNew(); len(items) > 0 || !needsView {
		t.Errorf("ReadNew returned %v and needsView %t, expected only the latter", items, needsView)
	}
	if _, err := stream.ReadMissing(view); !errors.Is(err, ErrVoterSilent) || stream.Cursor != cursor {
		t.Errorf("the error is %v and the cursor %v, expected ErrVoterSilent and %v", err, stream.Cursor, cursor)
	}
	view.Unreachable = []string{"1"}
	expectStream(t, stream, view, "gap 7.2", "event 7.3")
}

func TestStreamStatesACursorOutsideTheHistoryWhateverItsFilter(t *testing.T) {
	voter := startVoter(t).appendRange(1, 2)
	voter.Append(&Event{Position: newPosition(9, 1), Previous: newPosition(testEpoch, 2), Kind: KindEpoch, Time: startTime})
	voter.Append(&Event{Position: newPosition(9, 2), Kind: KindHistoryLost, Time: startTime})
	voter.Append(&Event{Position: newPosition(9, 3), Kind: KindOutcome, Time: startTime})
	for cursor, expected := range map[Position][]string{
		newPosition(testEpoch, 2): {"gap 9.2", "event 9.3"},
		newPosition(testEpoch, 3): {"lost cursor 9.0", "gap 9.2", "event 9.3"},
		newPosition(8, 1):         {"lost cursor 9.0", "gap 9.2", "event 9.3"},
		newPosition(9, 0):         {"gap 9.2", "event 9.3"},
		newPosition(9, 3):         nil,
		newPosition(9, 4):         {"lost cursor 9.3"},
	} {
		stream, view := newTestStream(cursor, voter)
		stream.Filter.Kinds = []Kind{KindOutcome}
		expectStream(t, stream, view, expected...)
	}
}
