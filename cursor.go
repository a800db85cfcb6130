package kernwick

import (
	"slices"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Cursor holds, for each sender, the position of the program, and the ranges of entries that it has handled, skipped or
// got as gap notices. It refers to no local file, so it stays valid on a replaced disk. After a
// transfer to another site it confirms nothing, and each sender gets a gap notice. A node reports only the handled
// ranges as applied. The zero value precedes every entry. A copy advances independently of the original.
//
// Pass each entry to [Cursor.Advance] or [Cursor.Skip]. A sender's sequences are not consecutive, so each call can add a range.
// [Node.Commit] shortens the cursor that it is passed, and the copies that continue it. Without that, a cursor forgets
// the oldest ranges of a sender beyond 16,384, or beyond 1,024 if it has just been parsed or merged.
type Cursor struct {
	_    [0]func() // Equal cursors may have different pointers, so == must not compile.
	tree *positionTree
}

// NewCursor returns the cursor that states exactly the entries with the given IDs, in any order, and nothing about earlier ones.
func NewCursor(ids ...ID) Cursor {
	bySender := map[string][]inbox.Range{}
	for _, id := range ids {
		if id.Sequence > 0 {
			bySender[id.Sender] = append(bySender[id.Sender], id.getRange())
		}
	}
	return buildCursor(bySender)
}

func buildCursor(bySender map[string][]inbox.Range) (cursor Cursor) {
	for sender, ranges := range bySender {
		cursor.tree = cursor.tree.withPosition(position{sender, restoreRangeList(inbox.NewRanges(ranges...))})
	}
	return cursor
}

// Advance states that the program has handled the entry with id, and no other. For a gap
// notice it records the gap, whose messages never become applied. The position never moves back.
func (c *Cursor) Advance(id ID) {
	if id.Sequence > 0 {
		c.tree = c.tree.withPosition(position{id.Sender, c.tree.findRanges(id.Sender).withRange(id.getRange())})
	}
}

// Skip is [Cursor.Advance] for an entry that the program does not handle. A commit deletes the message, which stays
// delivered and is never reported as applied. It is also for a program that forwards messages without learning their fate.
func (c *Cursor) Skip(id ID) {
	id.Skipped = true
	c.Advance(id)
}

// Release is [Cursor.Skip], for an entry that the program passes to [Node.Release].
func (c *Cursor) Release(id ID) { c.Skip(id) }

// Merge adds all that other states, as for a program that stores one row per sender. It may forget the oldest ranges.
func (c *Cursor) Merge(other Cursor) {
	other.tree.visitPositions(func(p *position) {
		merged := p.ranges
		if own := c.tree.findRanges(p.sender); own != nil {
			added := p.ranges.listRanges()
			union := inbox.NewRanges(slices.Concat(own.listRanges(), added)...)
			merged = restoreRangeList(keepLastRanges(union, max(maxRestoredRangeCount, len(added))))
		}
		c.tree = c.tree.withPosition(position{p.sender, merged})
	})
}

// Covers reports whether the entry with id is at or before the position, so that a subscription omits it.
func (c Cursor) Covers(id ID) bool {
	var end message.Serial
	if ranges := c.tree.findRanges(id.Sender); ranges != nil {
		end = ranges.last.End()
	}
	return !importID(id).Serial.After(end)
}

// Clone returns a copy, as an assignment does.
func (c Cursor) Clone() Cursor { return c }

// IDs returns the last entry of each sender, sorted by sender. [NewCursor] of these resumes
// at the same entries, but lacks the earlier ranges: to keep them, store the cursor's text.
func (c Cursor) IDs() []ID {
	ids := []ID{}
	c.tree.visitPositions(func(p *position) {
		ranges := p.ranges.listRanges()
		ids = append(ids, exportRange(p.sender, ranges[len(ranges)-1]))
	})
	return ids
}

// Gaps returns the ranges that the program got as gap notices, sorted by sender. A node
// that fetches their messages again, as after a wipe, refuses them instead of confirming them.
func (c Cursor) Gaps() (gaps []ID) {
	c.tree.visitPositions(func(p *position) {
		for _, stated := range p.ranges.listRanges() {
			if stated.Disposition == inbox.Missed {
				gaps = append(gaps, exportRange(p.sender, stated))
			}
		}
	})
	return gaps
}

// Select returns the part of the cursor that concerns sender, for a program that stores one row per sender.
func (c Cursor) Select(sender string) (selected Cursor) {
	if ranges := c.tree.findRanges(sender); ranges != nil {
		selected.tree = selected.tree.withPosition(position{sender, ranges})
	}
	return selected
}

func importCursor(cursor Cursor) inbox.Cursor {
	imported := inbox.Cursor{}
	cursor.tree.visitPositions(func(p *position) { imported[message.Sender(p.sender)] = p.ranges.listRanges() })
	return imported
}
