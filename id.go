package kernwick

import (
	"strings"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/message"
)

// ID identifies a message, and is the position of an entry in its sender's stream.
// The text form of a message's ID is the id that a publish returns.
type ID struct {
	// Sender names the stream, as SITE/NAME.
	Sender string
	// Epoch increases when the ledger of the sender's site restarts or changes its leader. Order is by Epoch, then by Sequence.
	Epoch uint64
	// Sequence counts all messages of the sender, including those that target other devices.
	Sequence uint64
	// GapStart is the first sequence of a gap notice, and 0 for a message. The text form shows only that
	// it is a gap, by a zero before the sequence, so that it cannot state the message with that sequence.
	GapStart uint64
	// Skipped is set only by [Cursor.IDs], for an entry that was passed to [Cursor.Skip]. The text form of such a message ends with ":skipped".
	Skipped bool
}

// gapMark replaces the last separator in the text of a gap notice's ID.
const gapMark = "~0"

// ParseID parses the result of [ID.String]. For a gap notice, GapStart equals Sequence.
func ParseID(text string) (ID, error) {
	text, isSkipped := strings.CutSuffix(text, ":"+skippedKeyword)
	parsed, err := message.ParseID(text)
	if err != nil {
		return ID{}, err
	}
	id := exportID(parsed)
	if id.Skipped = isSkipped; strings.HasPrefix(text[strings.LastIndexByte(text, '~'):], gapMark) {
		id.GapStart = id.Sequence
	}
	return id, nil
}

// String returns the URL-safe text form.
func (id ID) String() string {
	text := importID(id).String()
	switch index := strings.LastIndexByte(text, '~'); {
	case id.isGap():
		return text[:index] + gapMark + text[index+1:]
	case id.Skipped:
		return text + ":" + skippedKeyword
	}
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

func (id ID) isGap() bool { return id.GapStart > 0 }

// getRange returns what id states.
func (id ID) getRange() inbox.Range {
	stated := inbox.Range{Epoch: message.Epoch(id.Epoch), First: id.Sequence, Last: id.Sequence}
	if id.isGap() {
		stated.First, stated.Disposition, stated.IsSkippedGap = min(id.GapStart, id.Sequence), inbox.Missed, id.Skipped
	} else if id.Skipped {
		stated.Disposition = inbox.Skipped
	}
	return stated
}

// exportRange returns the ID of the last entry of stated.
func exportRange(sender string, stated inbox.Range) ID {
	id := ID{Sender: sender, Epoch: uint64(stated.Epoch), Sequence: stated.Last, Skipped: stated.Disposition == inbox.Skipped || stated.IsSkippedGap}
	if stated.Disposition == inbox.Missed {
		id.GapStart = stated.First
	}
	return id
}

func exportID(id message.ID) ID {
	return ID{Sender: string(id.Sender), Epoch: uint64(id.Serial.Epoch), Sequence: id.Serial.Sequence}
}

func importID(id ID) message.ID {
	return message.ID{Sender: message.Sender(id.Sender), Serial: message.Serial{Epoch: message.Epoch(id.Epoch), Sequence: id.Sequence}}
}
