package local

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"github.com/kernwick/kernwick"
)

const (
	// keptRangeCount bounds the part of a position that repeats the subscription's cursor, which
	// may be an earlier position, and the part for frames that a commit has passed.
	keptRangeCount = 32
	// maxFrameRunCount bounds the part for all earlier frames.
	maxFrameRunCount = 1024
)

// readKeyword marks the earlier frames in a position. A program that presents a position states that it has handled them,
// except those that it has skipped or released by another commit. Only this start of the node knows those exceptions,
// so the keyword is unique to it. Every other start reads it as "skipped": that can lose a receipt, but cannot invent one.
type readKeyword string

func newReadKeyword() readKeyword { return readKeyword(":read." + strings.ToLower(rand.Text()[:10])) }

// resolveCursor returns cursor with the ranges that have k as handled.
func (k readKeyword) resolveCursor(cursor *cursorText) (resolved kernwick.Cursor, err error) {
	if !strings.Contains(cursor.text, string(k)) {
		return cursor.Cursor, nil
	}
	text := strings.NewReplacer(string(k)+"=", ":handled=", string(k), "").Replace(cursor.text)
	err = resolved.UnmarshalText([]byte(text))
	return resolved, err
}

// cursorText is a cursor in a body. text is what it was parsed from, or empty.
type cursorText struct {
	kernwick.Cursor
	text string
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *cursorText) UnmarshalText(text []byte) error {
	c.text = string(text)
	return c.Cursor.UnmarshalText(text)
}

// framePosition has the fields that only the frames of a subscription have.
type framePosition struct {
	// Position is the sender's part of a cursor that states the entry as handled, and the earlier frames with readKeyword.
	Position string `json:"position,omitempty"`
	// PreviousSequence is 0, or a sequence of the entry's epoch after which no earlier message targeted this node.
	PreviousSequence uint64 `json:"previous_sequence,omitempty"`
}

// frameRun is a gap notice, or the consecutive frames of messages from firstSequence through end.
type frameRun struct {
	firstSequence uint64
	end           kernwick.ID
}

func (r frameRun) formatElement(keyword string) string {
	switch {
	case r.end.GapStart > 0:
		return kernwick.NewCursor(r.end).String()
	case r.firstSequence == r.end.Sequence:
		return r.end.String() + keyword
	}
	return fmt.Sprintf("%s%s=%d-%d", r.end, keyword, r.firstSequence, r.end.Sequence)
}

// positionBuilder computes the positions of one subscription.
type positionBuilder struct {
	// start is the subscription's cursor without the elements that have keyword. startReads has those, by sender.
	start      kernwick.Cursor
	startReads map[string][]string
	// frames has the entries since start, by sender. The last run is the highest.
	frames       map[string][]frameRun
	keyword      readKeyword
	getCommitted func() (kernwick.Cursor, []byte)
	// isOnePerSender means that a commit can pass messages that get no frame, so frames may span such messages.
	isOnePerSender bool
}

// newPositionBuilder keeps the elements with keyword unresolved, because a program may store the positions.
func newPositionBuilder(body *subscribeBody, keyword readKeyword, getCommitted func() (kernwick.Cursor, []byte)) (*positionBuilder, error) {
	b := &positionBuilder{
		start: body.Cursor.Cursor, startReads: map[string][]string{}, frames: map[string][]frameRun{},
		keyword: keyword, getCommitted: getCommitted, isOnePerSender: body.OnePerSender,
	}
	var others []string
	for _, element := range splitElements(body.Cursor.text) {
		idText, _, isRead := strings.Cut(element, string(keyword))
		if id, err := kernwick.ParseID(idText); isRead && err == nil {
			b.startReads[id.Sender] = append(b.startReads[id.Sender], element)
		} else {
			others = append(others, element)
		}
	}
	if len(b.startReads) == 0 {
		return b, nil
	}
	return b, b.start.UnmarshalText([]byte(strings.Join(others, ",")))
}

// addEntry returns the position of the next frame.
func (b *positionBuilder) addEntry(entry kernwick.Entry) (result framePosition) {
	id := entry.ID
	start, runs, keyword := b.start.Select(id.Sender), b.frames[id.Sender], ":skipped"
	if !b.isOnePerSender {
		keyword = string(b.keyword)
		candidates := start.IDs()
		if len(runs) > 0 {
			candidates = append(candidates, runs[len(runs)-1].end)
		}
		for _, previous := range candidates {
			if previous.Epoch == id.Epoch && previous.Sequence < id.Sequence {
				result.PreviousSequence = max(result.PreviousSequence, previous.Sequence)
			}
		}
	}
	elements := slices.Concat(keepLastRanges(splitElements(start.String())), keepLastRanges(b.startReads[id.Sender]))
	for _, run := range runs {
		elements = append(elements, run.formatElement(keyword))
	}
	result.Position = strings.Join(append(elements, kernwick.NewCursor(id).String()), ",")
	b.frames[id.Sender] = b.dropCommittedRuns(addFrame(runs, id))
	return result
}

func addFrame(runs []frameRun, id kernwick.ID) []frameRun {
	added := frameRun{id.Sequence, id}
	if len(runs) == 0 {
		return append(runs, added)
	}
	last := runs[len(runs)-1]
	switch isRepeated := kernwick.NewCursor(last.end).Covers(id); {
	case isRepeated && id.GapStart > 0:
		return append(runs[:len(runs)-1], added, last)
	case isRepeated:
	case id.GapStart == 0 && last.end.GapStart == 0 && last.end.Epoch == id.Epoch:
		runs[len(runs)-1].end = id
	default:
		return append(runs, added)
	}
	return runs
}

func (b *positionBuilder) dropCommittedRuns(runs []frameRun) []frameRun {
	if len(runs) > keptRangeCount {
		committed, _ := b.getCommitted()
		for len(runs) > maxFrameRunCount || len(runs) > keptRangeCount && committed.Covers(runs[0].end) {
			runs = runs[1:]
		}
	}
	return runs
}

// keepLastRanges returns the elements, or their ends, that have the last keptRangeCount ranges.
func keepLastRanges(elements []string) []string {
	spareCount := keptRangeCount
	for index, element := range slices.Backward(elements) {
		parts := strings.Split(element, "+")
		if len(parts) > spareCount {
			prefix, _, _ := strings.Cut(element, "=")
			return append([]string{prefix + "=" + strings.Join(parts[len(parts)-spareCount:], "+")}, elements[index+1:]...)
		}
		if spareCount -= len(parts); spareCount == 0 {
			return elements[index:]
		}
	}
	return elements
}

func splitElements(text string) []string { return strings.Fields(strings.ReplaceAll(text, ",", " ")) }
