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
	if actual := cursor.String(); actual != "s00~a~1~7,s00~b~z~900,s00~b~10~1" {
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
	f.Add("s00~a~1~7:handled=1-7@5f0c,s00~a~1~09:8:skipped@5f0c,s00~a~1~10")
	f.Add("s00~a~1~5:2,s00~a~1~9")
	f.Add("s00~a~1~2,s00~a~1~4:released,s00~a~2~6:5:expired,s00~a~2~9:handled,s00~a~3~12:handled=10+12")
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

func newID(sequence uint64) kernwick.ID {
	return kernwick.ID{Sender: "s/a", Epoch: 1, Sequence: sequence}
}

func TestCursorStatesOnlyTheEntriesThatItIsGiven(t *testing.T) {
	var cursor kernwick.Cursor
	for _, sequence := range []uint64{3, 4, 5, 8} {
		cursor.Advance(newID(sequence))
	}
	cursor.Skip(newID(9))
	cursor.Skip(newID(11))
	cursor.Advance(kernwick.ID{Sender: "s/a", Epoch: 1, Sequence: 14, GapStart: 12})
	cursor.Advance(newID(17))
	cursor.Advance(newID(15))
	const expected = "s~a~1~8:handled=3-5+8,s~a~1~11:skipped=9+11,s~a~1~014:12,s~a~1~17:handled=15+17"
	if cursor.String() != expected || parseCursor(t, expected).String() != expected {
		t.Errorf("cursor = %s and parsed = %s, expected %s", cursor, parseCursor(t, expected), expected)
	}
}

func TestTextOfAnIDKeepsWhatItStates(t *testing.T) {
	for _, text := range []string{"s~a~1~7", "s~a~1~07", "s~a~1~7:skipped"} {
		stored := parseCursor(t, text).IDs()[0].String()
		id, err := kernwick.ParseID(stored)
		if stored != text || err != nil || kernwick.NewCursor(id).String() != parseCursor(t, text).String() {
			t.Errorf("%s became %s and then %+v, with error %v", text, stored, id, err)
		}
	}
}

func TestCursorNeverJoinsSequencesByItself(t *testing.T) {
	var cursor, parsed kernwick.Cursor
	var sequences []string
	for sequence := uint64(2); sequence <= 40_000; sequence += 2 {
		cursor.Advance(newID(sequence))
		sequences = append(sequences, fmt.Sprint(sequence))
		if len(sequences) <= 1100 {
			parsed.Advance(newID(sequence))
			parsed = parseCursor(t, parsed.String())
		}
		if len(sequences) == 16_384 && cursor.String() != "s~a~1~32768:handled="+strings.Join(sequences, "+") {
			t.Fatal("the cursor does not list exactly the first 16,384 sequences")
		}
	}
	if expected := "s~a~1~2200:handled=" + strings.Join(sequences[1100-1025:1100], "+"); parsed.String() != expected {
		t.Errorf("the cursor that is parsed for each entry is %s, expected its last 1,025 sequences", parsed)
	}
	for sequence := uint64(40_002); sequence <= 200_000; sequence += 2 {
		cursor.Advance(newID(sequence))
	}
	if text := cursor.String(); strings.Contains(text, "-") || strings.Count(text, "+") > 2*16_384 {
		t.Errorf("a cursor without commits has %d ranges or has joined some, expected at most 32,768 single sequences", strings.Count(text, "+")+1)
	}
}

func TestStoredCursorsOfEarlierReleasesConvert(t *testing.T) {
	for stored, expected := range map[string]string{
		// The first release stored one ID for each sender.
		"s~a~1~7,s~b~2~9": "s~a~1~7,s~b~2~9",
		// The second added gaps.
		"s~a~1~5:2:expired,s~a~1~9": "s~a~1~05:2,s~a~1~9",
		"s~a~1~5:2,s~a~1~5":         "s~a~1~05:2",
		// It kept nothing of the messages after a gap, so one of an earlier epoch would make them look bypassed.
		"s~a~1~5:2:expired,s~a~2~9": "s~a~2~9",
		// The third added the beginning, the last release, and the end of each epoch.
		"s~a~1~9:handled":                                    "s~a~1~9:handled=1-9",
		"s~a~1~2,s~a~1~9:handled":                            "s~a~1~9:handled=3-9",
		"s~a~1~5:4,s~a~1~9:handled":                          "s~a~1~3:handled=1-3,s~a~1~05:4,s~a~1~9:handled=6-9",
		"s~a~1~9:8:expired,s~a~1~9:handled":                  "s~a~1~7:handled=1-7,s~a~1~09:8",
		"s~a~1~4:released,s~a~1~9:handled":                   "s~a~1~4:skipped=1-4,s~a~1~9:handled=5-9",
		"s~a~1~5:handled=4-5,s~a~1~4:released":               "s~a~1~4:skipped=1-4,s~a~1~5",
		"s~a~1~4,s~a~1~4:released":                           "s~a~1~4:skipped",
		"s~a~2~6:4,s~a~1~5:handled,s~a~2~9:handled":          "s~a~1~3:handled=1-3,s~a~1~05:4,s~a~2~3:handled=1-3,s~a~2~06:4,s~a~2~9:handled=7-9",
		"s~a~2~7:released,s~a~1~5:handled,s~a~2~9:handled":   "s~a~1~5:skipped=1-5,s~a~2~7:skipped=1-7,s~a~2~9:handled=8-9",
		"s~a~1~4:released,s~a~1~8:skipped=5-8, s~a~1~9 \r\n": "s~a~1~8:skipped=1-8,s~a~1~9",
	} {
		if actual := parseCursor(t, stored).String(); actual != expected {
			t.Errorf("%q became %s, expected %s", stored, actual, expected)
		}
	}
}

func TestInvalidCursorElementIsNamed(t *testing.T) {
	for _, suffix := range []string{":", ":0", ":6", ":handled=", ":handled=3", ":handled=5+5", ":skipped=6-5", ":handled=0-5", ":done", "@", "@123456789"} {
		var cursor kernwick.Cursor
		if text := "s~a~1~5" + suffix; !strings.Contains(fmt.Sprint(cursor.UnmarshalText([]byte(text))), text) {
			t.Errorf("%q gave the error %v", text, cursor.UnmarshalText([]byte(text)))
		}
	}
}

// A cursor that drops its oldest ranges would otherwise keep only the handled one.
func TestSkipRemovesItsEntryFromTheHandledRanges(t *testing.T) {
	cursor := kernwick.NewCursor(newID(1), newID(2), newID(3))
	cursor.Skip(newID(2))
	cursor.Advance(newID(2))
	const expected = "s~a~1~1,s~a~1~2:skipped,s~a~1~3"
	if parsed := parseCursor(t, "s~a~1~2:skipped,s~a~1~3:handled=1-3"); cursor.String() != expected || parsed.String() != expected {
		t.Errorf("cursor = %s and parsed = %s, expected %s", cursor, parsed, expected)
	}
}
