package kernwick_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kernwick/kernwick"
)

func TestCursorKeepsTheHighestPositionOfEachSender(t *testing.T) {
	laterEpoch := kernwick.ID{Sender: "s00/b", Epoch: 36, Sequence: 1}
	other := kernwick.ID{Sender: "s00/a", Epoch: 1, Sequence: 7}
	cursor := kernwick.NewCursor(laterEpoch, kernwick.ID{Sender: "s00/b", Epoch: 35, Sequence: 900}, other)
	if actual := cursor.String(); actual != "s00~a~1~7,s00~b~10~1" {
		t.Errorf("cursor = %s", actual)
	}
	next := kernwick.ID{Sender: "s00/a", Epoch: 1, Sequence: 8}
	clone := cursor.Clone()
	clone.Advance(next)
	if !cursor.Covers(other) || cursor.Covers(next) || !clone.Covers(next) {
		t.Errorf("cursor = %s and clone = %s", cursor, clone)
	}
}

func FuzzCursorText(f *testing.F) {
	f.Add("")
	f.Add("s00~a~1~7, s00~b~10~1\r\n")
	f.Add("s00~a~1")
	f.Add("s00~a~1~5:2,s00~a~1~9")
	f.Fuzz(func(t *testing.T, text string) {
		var expected, actual kernwick.Cursor
		if expected.UnmarshalText([]byte(text)) != nil {
			return
		}
		if err := actual.UnmarshalText([]byte(expected.String())); err != nil || !slices.Equal(actual.IDs(), expected.IDs()) ||
			!slices.Equal(actual.Gaps(), expected.Gaps()) {
			t.Errorf("cursor %s became %s, %v", expected, actual, err)
		}
	})
}

func TestCopyOfACursorIsIndependent(t *testing.T) {
	var cursor kernwick.Cursor
	var copies []kernwick.Cursor
	var expected []string
	for index := range uint64(300) {
		cursor.Advance(kernwick.ID{Sender: fmt.Sprint("s00/", index*7%100), Epoch: 1, Sequence: index + 1, GapStart: index % 2 * index})
		copies, expected = append(copies, cursor), append(expected, cursor.String())
	}
	for index, copied := range copies {
		if copied.String() != expected[index] {
			t.Fatalf("copy %d changed from %s to %s", index, expected[index], copied)
		}
	}
	if ids := cursor.IDs(); len(ids) != 100 || !slices.IsSortedFunc(ids, func(a, b kernwick.ID) int { return strings.Compare(a.Sender, b.Sender) }) {
		t.Errorf("IDs = %v, expected 100 in order of sender", ids)
	}
}

func TestCursorRecordsGapsWithinABound(t *testing.T) {
	newGap := func(first, last uint64) kernwick.ID {
		return kernwick.ID{Sender: "s00/a", Epoch: 1, Sequence: last, GapStart: first}
	}
	cursor := kernwick.NewCursor(kernwick.ID{Sender: "s00/a", Epoch: 1, Sequence: 9}, newGap(7, 7), newGap(2, 3), newGap(4, 5))
	if actual := cursor.String(); actual != "s00~a~1~5:2,s00~a~1~7:7,s00~a~1~9" {
		t.Errorf("cursor = %s", actual)
	}
	for sequence := uint64(10); sequence <= 100; sequence += 2 {
		cursor.Advance(newGap(sequence, sequence))
	}
	// A wider gap would cover handled messages, which a wiped node would then refuse.
	if gaps := cursor.Gaps(); len(gaps) != 16 || gaps[0] != newGap(70, 70) || !strings.HasSuffix(cursor.String(), ",s00~a~1~68,s00~a~1~100:handled") {
		t.Errorf("cursor = %s, expected the last 16 gaps and the bare ID of the one before", cursor)
	}
	for _, text := range []string{"s00~a~1~5:", "s00~a~1~5:0", "s00~a~1~5:6"} {
		if err := cursor.UnmarshalText([]byte(text)); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("%q gave the error %v", text, err)
		}
	}
}

func TestExpiredGapsNeverWidenAnother(t *testing.T) {
	cursor := kernwick.NewCursor(kernwick.ID{Sender: "s00/a", Epoch: 1, Sequence: 1, GapStart: 1})
	for sequence := uint64(4); sequence <= 100; sequence += 2 {
		cursor.Advance(kernwick.ID{Sender: "s00/a", Epoch: 1, Sequence: sequence, GapStart: sequence, GapExpired: true})
		if err := cursor.UnmarshalText([]byte(cursor.String())); err != nil {
			t.Fatal(err)
		}
	}
	if !strings.HasPrefix(cursor.String(), "s00~a~1~1:1,s00~a~1~72:72:expired,") {
		t.Errorf("cursor = %s, expected the first gap and the last 15", cursor)
	}
}
