package local

import (
	"crypto/rand"
	"slices"
	"strings"

	"github.com/kernwick/kernwick"
)

// maxStartElementCount bounds the part of a position that repeats the subscription's cursor, which may be an earlier position.
const maxStartElementCount = 32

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

// positionBuilder computes the positions of one subscription.
type positionBuilder struct {
	// start is the subscription's cursor without the elements that have keyword. startReads has those, by sender.
	start      kernwick.Cursor
	startReads map[string][]string
	// frames has the entries since start as skipped.
	frames  kernwick.Cursor
	keyword readKeyword
	// isOnePerSender means that a commit can pass messages that get no frame, so frames may span such messages.
	isOnePerSender bool
}

// newPositionBuilder keeps the elements with keyword unresolved, because a program may store the positions.
func newPositionBuilder(body *subscribeBody, keyword readKeyword) (*positionBuilder, error) {
	b := &positionBuilder{start: body.Cursor.Cursor, startReads: map[string][]string{}, keyword: keyword, isOnePerSender: body.OnePerSender}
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
	start, frames := b.start.Select(id.Sender), b.frames.Select(id.Sender)
	b.frames.Skip(id)
	framesText := frames.String()
	if !b.isOnePerSender {
		framesText = strings.ReplaceAll(framesText, ":skipped", string(b.keyword))
		for _, previous := range append(start.IDs(), frames.IDs()...) {
			if previous.Epoch == id.Epoch && previous.Sequence < id.Sequence {
				result.PreviousSequence = max(result.PreviousSequence, previous.Sequence)
			}
		}
	}
	result.Position = strings.Join(slices.Concat(
		keepLastElements(splitElements(start.String())), keepLastElements(b.startReads[id.Sender]),
		splitElements(framesText), []string{kernwick.NewCursor(id).String()},
	), ",")
	return result
}

func keepLastElements(elements []string) []string {
	return elements[max(0, len(elements)-maxStartElementCount):]
}

func splitElements(text string) []string { return strings.Fields(strings.ReplaceAll(text, ",", " ")) }
