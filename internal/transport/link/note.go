package link

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

const (
	// maxNoteKindCount bounds the distinct first bytes of the notes on one link.
	maxNoteKindCount = 16
	// noteOverheadBytes is the type and the longest length prefix of a NOTE frame.
	noteOverheadBytes = 3
)

// NoteMode says when a note is sent, and whether it is acknowledged at once.
type NoteMode uint8

const (
	// NotePlain is sent at once.
	NotePlain NoteMode = iota
	// NoteEliciting is sent at once, and also probes the peer.
	NoteEliciting
	// NoteDeferred waits for a packet that is sent for another reason.
	NoteDeferred
)

// note is the latest note with one first byte. Its buffer is reused.
type note struct {
	data     []byte
	mode     NoteMode
	isUnsent bool
}

// noteTable has one note for each first byte.
type noteTable []note

// SendNote copies an unreliable note of 1 to MaxNoteBytes bytes. It replaces an
// unsent note with the same first byte.
func (l *Link) SendNote(data []byte, mode NoteMode) {
	if l.state != stateEstablished {
		return
	}
	if len(data) == 0 || len(data) > MaxNoteBytes {
		l.recordFailure(fmt.Errorf("note of %d bytes must have 1 to %d", len(data), MaxNoteBytes))
		return
	}
	index := 0
	for index < len(l.notes) && l.notes[index].data[0] != data[0] {
		index++
	}
	if index == maxNoteKindCount {
		l.recordFailure(fmt.Errorf("note with first byte %d exceeds the limit of %d kinds", data[0], maxNoteKindCount))
		return
	}
	if index == len(l.notes) {
		l.notes = append(l.notes, note{})
	}
	l.notes[index] = note{data: append(l.notes[index].data[:0], data...), mode: mode, isUnsent: true}
	l.scheduleFlush()
}

// getFirstNoteSize returns an upper bound on the frame of the first note that justifies a packet, or 0.
func (t noteTable) getFirstNoteSize() int {
	if next := t.findDueNote(); next != nil {
		return noteOverheadBytes + len(next.data)
	}
	return 0
}

func (t noteTable) findDueNote() *note {
	for index := range t {
		if next := &t[index]; next.isUnsent && next.mode != NoteDeferred {
			return next
		}
	}
	return nil
}

func (t noteTable) dropFirstNote() { t.findDueNote().isUnsent = false }

// appendNotes adds the unsent notes with which the datagram stays within maxSize.
func (t noteTable) appendNotes(packet *outgoingPacket, maxSize int) {
	for index := range t {
		next := &t[index]
		if !next.isUnsent || packet.getSize()+noteOverheadBytes+len(next.data) > maxSize {
			continue
		}
		next.isUnsent = false
		packet.buffer = frame.AppendNote(packet.buffer, next.data, next.mode == NoteEliciting)
		if next.mode == NoteEliciting {
			packet.kinds |= frame.ElicitingNote
		}
	}
}
