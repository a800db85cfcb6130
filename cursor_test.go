package kernwick_test

import (
	"slices"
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
	f.Fuzz(func(t *testing.T, text string) {
		var expected, actual kernwick.Cursor
		if expected.UnmarshalText([]byte(text)) != nil {
			return
		}
		if err := actual.UnmarshalText([]byte(expected.String())); err != nil || !slices.Equal(actual.IDs(), expected.IDs()) {
			t.Errorf("cursor %s became %s, %v", expected, actual, err)
		}
	})
}
