package kernwick

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/message"
)

// ID identifies a message, and is the position of an entry in its sender's stream.
// Its text form is the id that a publish returns.
type ID struct {
	// Sender names the stream, as SITE/NAME.
	Sender string
	// Epoch increases when the ledger of the sender's site restarts or changes its leader. Order is by Epoch, then by Sequence.
	Epoch uint64
	// Sequence counts all messages of the sender, including those that target other devices.
	Sequence uint64
	// GapStart is the first sequence of a gap notice, and 0 for a message. The text form omits it.
	GapStart uint64
	// GapExpired means that the gap notice has the reason [GapExpired]. The text form omits it.
	GapExpired bool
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

// maxGapsPerSender bounds a cursor. Beyond it, the oldest expired gap of a sender is dropped, since no ledger
// can report its messages as delivered any more. If none is expired, the oldest becomes a bare ID.
const maxGapsPerSender = 16

// maxEpochEndsPerSender bounds a cursor too. It does not vouch for the messages of earlier epochs.
const maxEpochEndsPerSender = 8

// Cursor holds, for each sender, the last entry that the program has handled, and
// the gap notices up to there. It refers to no local file, so it stays valid on a replaced
// disk. The zero value precedes every entry. A copy advances independently of the original.
type Cursor struct {
	_    [0]func() // Equal cursors may have different pointers, so == must not compile.
	tree *positionTree
}

// NewCursor returns the cursor that follows the entries with the given IDs, in any order. IDs do not show which
// earlier messages the program has handled, so a node confirms only those that it has handed over itself.
// To have them confirmed from a replaced disk too, use [Cursor.Advance] and store the cursor's text.
func NewCursor(ids ...ID) Cursor {
	var cursor Cursor
	for _, id := range ids {
		cursor.skipThrough(id)
	}
	return cursor
}

// skipThrough is Advance without the statement that the entries are handled.
func (c *Cursor) skipThrough(id ID) {
	c.Advance(id)
	if updated, serial := c.tree.findPosition(id.Sender), importID(id).Serial; serial.After(updated.unverified) {
		updated.unverified = serial
		c.tree = c.tree.withPosition(updated)
	}
}

// listMarks returns the bare IDs and the released positions.
func (c Cursor) listMarks() (unverified, released inbox.Cursor) {
	unverified, released = inbox.Cursor{}, inbox.Cursor{}
	c.tree.visitPositions(func(p *position) {
		if p.unverified != (message.Serial{}) {
			unverified[message.Sender(p.sender)] = p.unverified
		}
		if serial := p.getReleased(); serial != (message.Serial{}) {
			released[message.Sender(p.sender)] = serial
		}
	})
	return unverified, released
}

// getReleased returns the last released entry through p.serial. A release covers all earlier entries.
func (p *position) getReleased() message.Serial {
	reported := p.nodeRelease.Load()
	switch {
	case reported == nil || !reported.After(p.released):
		return p.released
	case reported.After(p.serial):
		return p.serial
	}
	return *reported
}

// noteReleases adds the releases of c's senders to c and its copies.
func (c Cursor) noteReleases(released inbox.Cursor) {
	for sender, serial := range released {
		for shared := c.tree.findPosition(string(sender)).nodeRelease; shared != nil; {
			if known := shared.Load(); known != nil && !serial.After(*known) || shared.CompareAndSwap(known, new(serial)) {
				break
			}
		}
	}
}

// listEpochEnds returns the last entry of each sender and epoch, in order.
func (c Cursor) listEpochEnds() (ends []message.ID) {
	c.tree.visitPositions(func(p *position) {
		for _, end := range p.epochEnds {
			ends = append(ends, message.ID{Sender: message.Sender(p.sender), Serial: end})
		}
		ends = append(ends, importID(p.getID()))
	})
	return ends
}

// advanceEpoch makes serial the last entry of its epoch, unless a later one is known.
func (p *position) advanceEpoch(serial message.Serial) (isChanged bool) {
	if serial.Epoch == p.serial.Epoch || p.serial == (message.Serial{}) {
		if isChanged = serial.After(p.serial); isChanged {
			p.serial = serial
		}
		return isChanged
	}
	ends := append(slices.Clone(p.epochEnds), p.serial, serial)
	sortLastElement(ends, func(a, b message.Serial) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), b.Compare(a)) })
	ends = slices.CompactFunc(ends, func(a, b message.Serial) bool { return a.Epoch == b.Epoch })
	last := len(ends) - 1
	p.epochEnds, p.serial = ends[max(0, last-maxEpochEndsPerSender):last], ends[last]
	return true
}

// sortLastElement sorts a slice whose other elements are in order. slices.SortFunc would add 10 KB to a robot's program for each type.
func sortLastElement[T any](elements []T, compare func(a, b T) int) {
	for index := len(elements) - 1; index > 0 && compare(elements[index-1], elements[index]) > 0; index-- {
		elements[index-1], elements[index] = elements[index], elements[index-1]
	}
}

// Advance records that the entry with id, and every earlier one of its sender, is handled. It never moves back.
// Call it for each entry: a replaced disk confirms the messages of an epoch only up to the last id in that epoch.
func (c *Cursor) Advance(id ID) {
	updated := c.tree.findPosition(id.Sender)
	if !updated.advanceEpoch(importID(id).Serial) && !id.isGap() {
		return
	}
	if updated.nodeRelease == nil {
		updated.nodeRelease = new(atomic.Pointer[message.Serial])
	}
	if id.isGap() {
		updated.gaps = addGap(updated.gaps, id)
		if len(updated.gaps) > maxGapsPerSender {
			if dropped := importID(updated.gaps[0]).Serial; dropped.After(updated.unverified) {
				updated.unverified = dropped
			}
			updated.gaps = updated.gaps[1:]
		}
	}
	c.tree = c.tree.withPosition(updated)
}

// Release is Advance for an entry that the program passes to [Node.Release]. No node then
// reports it, or an earlier one of its sender, as applied, not even from a replaced disk.
func (c *Cursor) Release(id ID) {
	c.Advance(id)
	if updated, serial := c.tree.findPosition(id.Sender), importID(id).Serial; serial.After(updated.released) {
		updated.released = serial
		c.tree = c.tree.withPosition(updated)
	}
}

func (id ID) isGap() bool { return id.GapStart > 0 && id.GapStart <= id.Sequence }

// addGap returns a new array with gaps and id. It exceeds maxGapsPerSender if no gap is expired.
func addGap(gaps []ID, id ID) []ID {
	sorted := append(slices.Clone(gaps), id)
	sortLastElement(sorted, func(a, b ID) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.GapStart, b.GapStart)) })
	merged := sorted[:1]
	for _, gap := range sorted[1:] {
		if last := &merged[len(merged)-1]; last.Epoch == gap.Epoch && gap.GapStart-1 <= last.Sequence {
			last.Sequence, last.GapExpired = max(last.Sequence, gap.Sequence), last.GapExpired && gap.GapExpired
		} else {
			merged = append(merged, gap)
		}
	}
	if len(merged) <= maxGapsPerSender {
		return merged
	}
	if index := slices.IndexFunc(merged, func(gap ID) bool { return gap.GapExpired }); index >= 0 {
		return slices.Delete(merged, index, index+1)
	}
	return merged
}

// Covers reports whether the entry with id is handled.
func (c Cursor) Covers(id ID) bool {
	return !importID(id).Serial.After(c.tree.findPosition(id.Sender).serial)
}

// Clone returns a copy, as an assignment does.
func (c Cursor) Clone() Cursor { return c }

// IDs returns the position of each sender, sorted by sender. [NewCursor] of these and [Cursor.Gaps] resumes at the same entries.
func (c Cursor) IDs() []ID {
	ids := []ID{}
	c.tree.visitPositions(func(p *position) { ids = append(ids, p.getID()) })
	return ids
}

// Gaps returns the ranges that the program got as gap notices, sorted by sender. A node
// that fetches their messages again, as after a wipe, refuses them instead of confirming them.
func (c Cursor) Gaps() (gaps []ID) {
	c.tree.visitPositions(func(p *position) { gaps = append(gaps, p.gaps...) })
	return gaps
}

// Select returns the part of the cursor that concerns sender, for a program that stores one row per sender.
func (c Cursor) Select(sender string) Cursor {
	var selected Cursor
	if found := c.tree.findPosition(sender); found.serial != (message.Serial{}) {
		selected.tree = selected.tree.withPosition(found)
	}
	return selected
}

func (p *position) getID() ID {
	return exportID(message.ID{Sender: message.Sender(p.sender), Serial: p.serial})
}

func importCursor(cursor Cursor) (positions inbox.Cursor, gaps []inbox.GapNotice) {
	positions = inbox.Cursor{}
	cursor.tree.visitPositions(func(p *position) {
		sender := message.Sender(p.sender)
		positions[sender] = p.serial
		for _, gap := range p.gaps {
			gaps = append(gaps, inbox.GapNotice{Sender: sender, Epoch: message.Epoch(gap.Epoch), First: gap.GapStart, Last: gap.Sequence})
		}
	})
	return positions, gaps
}

// gapSeparator joins the ID of a gap and its first sequence in the text of a cursor.
const gapSeparator = ":"

const expiredSuffix = gapSeparator + string(GapExpired)

// handledSuffix marks a position through which the cursor lists every gap, from its sender's bare ID if it has one.
const handledSuffix = gapSeparator + "handled"

// releasedSuffix marks the last released entry.
const releasedSuffix = gapSeparator + "released"

// String returns, for each sender and separated by commas: the gaps as ID:FIRST_SEQUENCE or ID:FIRST_SEQUENCE:expired,
// the ID at which the cursor began, if any, the last released one as ID:released, and the last that it has advanced to in each recent epoch as ID:handled.
func (c Cursor) String() string {
	var texts []string
	c.tree.visitPositions(func(p *position) {
		for _, gap := range p.gaps {
			text := gap.String() + gapSeparator + strconv.FormatUint(gap.GapStart, 10)
			if gap.GapExpired {
				text += expiredSuffix
			}
			texts = append(texts, text)
		}
		if p.unverified != (message.Serial{}) {
			texts = append(texts, message.ID{Sender: message.Sender(p.sender), Serial: p.unverified}.String())
		}
		if released := p.getReleased(); released != (message.Serial{}) {
			texts = append(texts, message.ID{Sender: message.Sender(p.sender), Serial: released}.String()+releasedSuffix)
		}
		for _, end := range p.epochEnds {
			if end.After(p.unverified) {
				texts = append(texts, message.ID{Sender: message.Sender(p.sender), Serial: end}.String()+handledSuffix)
			}
		}
		if p.unverified != p.serial {
			texts = append(texts, p.getID().String()+handledSuffix)
		}
	})
	return strings.Join(texts, ",")
}

// MarshalText implements encoding.TextMarshaler with the format of [Cursor.String].
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It accepts elements in any order, and ignores white space around them.
func (c *Cursor) UnmarshalText(text []byte) error {
	var parsed Cursor
	for field := range strings.SplitSeq(string(text), ",") {
		field = strings.TrimSpace(field)
		if field == "" {
			continue
		}
		element, isReleased := strings.CutSuffix(field, releasedSuffix)
		id, err := parseCursorElement(strings.TrimSuffix(element, handledSuffix))
		if err != nil {
			return fmt.Errorf("cursor: %w", err)
		}
		switch {
		case isReleased:
			parsed.Release(id)
		case strings.Contains(field, gapSeparator):
			parsed.Advance(id)
		default:
			parsed.skipThrough(id)
		}
	}
	*c = parsed
	return nil
}

func parseCursorElement(text string) (ID, error) {
	idText, startText, isGap := strings.Cut(text, gapSeparator)
	id, err := ParseID(idText)
	if err != nil || !isGap {
		return id, err
	}
	startText, id.GapExpired = strings.CutSuffix(startText, expiredSuffix)
	if id.GapStart, err = strconv.ParseUint(startText, 10, 64); err != nil || !id.isGap() {
		return ID{}, fmt.Errorf("gap %q must end with a first sequence from 1 to %d", text, id.Sequence)
	}
	return id, nil
}
