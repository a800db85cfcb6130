package kernwick

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/internal/inbox"
	"github.com/kernwick/kernwick/internal/message"
)

// ID identifies a message, and is the position of an entry in its sender's stream.
// Its text form is the id that a publish returns.
type ID struct {
	// Sender names the stream, as SITE/NAME.
	Sender string
	// Epoch increases when the sender's site restarts its ledger. Order is by Epoch, then by Sequence.
	Epoch uint64
	// Sequence counts all messages of the sender, including those that target other devices.
	Sequence uint64
}

// ParseID parses the result of [ID.String].
func ParseID(text string) (ID, error) {
	id, err := message.ParseID(text)
	return exportID(id), err
}

func exportID(id message.ID) ID {
	return ID{Sender: string(id.Sender), Epoch: uint64(id.Serial.Epoch), Sequence: id.Serial.Sequence}
}

func importID(id ID) message.ID {
	return message.ID{Sender: message.Sender(id.Sender), Serial: message.Serial{Epoch: message.Epoch(id.Epoch), Sequence: id.Sequence}}
}

// String returns the URL-safe text form.
func (id ID) String() string { return importID(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// Cursor holds, for each sender, the last entry that the program has handled. It
// refers to no local file, so it stays valid on a replaced disk. The zero value
// precedes every entry. As with a map, copies may share storage; see [Cursor.Clone].
type Cursor struct {
	positions inbox.Cursor
}

// NewCursor returns the cursor that follows the entries with the given IDs, in any order.
func NewCursor(ids ...ID) Cursor {
	var cursor Cursor
	for _, id := range ids {
		cursor.Advance(id)
	}
	return cursor
}

// Advance records that the entry with id, and every earlier one of its sender, is handled. It never moves back.
func (c *Cursor) Advance(id ID) {
	if c.Covers(id) {
		return
	}
	if c.positions == nil {
		c.positions = make(inbox.Cursor)
	}
	c.positions[message.Sender(id.Sender)] = importID(id).Serial
}

// Covers reports whether the entry with id is handled.
func (c Cursor) Covers(id ID) bool {
	return !importID(id).Serial.After(c.positions[message.Sender(id.Sender)])
}

// Clone returns an independent copy.
func (c Cursor) Clone() Cursor { return Cursor{positions: maps.Clone(c.positions)} }

// IDs returns the position of each sender, sorted by sender. [NewCursor] is its inverse.
func (c Cursor) IDs() []ID {
	ids := make([]ID, 0, len(c.positions))
	for _, sender := range slices.Sorted(maps.Keys(c.positions)) {
		ids = append(ids, exportID(message.ID{Sender: sender, Serial: c.positions[sender]}))
	}
	return ids
}

// String returns the IDs, separated by commas.
func (c Cursor) String() string {
	texts := make([]string, 0, len(c.positions))
	for _, id := range c.IDs() {
		texts = append(texts, id.String())
	}
	return strings.Join(texts, ",")
}

// MarshalText implements encoding.TextMarshaler with the format of [Cursor.String].
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It accepts IDs in any order, and ignores white space around them.
func (c *Cursor) UnmarshalText(text []byte) error {
	var parsed Cursor
	for field := range strings.SplitSeq(string(text), ",") {
		if field = strings.TrimSpace(field); field == "" {
			continue
		}
		id, err := ParseID(field)
		if err != nil {
			return fmt.Errorf("cursor: %w", err)
		}
		parsed.Advance(id)
	}
	*c = parsed
	return nil
}
