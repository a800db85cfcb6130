package kernwick

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/kernwick/kernwick/internal/device/inbox"
)

// The keywords that follow an ID in the text of a cursor.
const (
	handledKeyword = "handled"
	skippedKeyword = "skipped"
	// readPrefix starts a keyword that only the socket server that wrote it can resolve. Elsewhere it equals skippedKeyword.
	readPrefix = "read."
)

// membershipMark precedes the membership at the end of an element.
const membershipMark = "@"

// String returns elements that are separated by commas, grouped by sender, and in ascending order:
//
//	ID                   that message is handled
//	ID:handled=3-9+12    those sequences of the ID's epoch are handled; the last one is the ID's
//	ID:skipped           that message is skipped
//	ID:skipped=3-9+12    those sequences are skipped
//	ID:7                 a gap notice from sequence 7 through the ID's; ID:7:skipped if it is skipped
//	ELEMENT@5f0c9a1e     the element is of that enrollment of the device
func (c Cursor) String() string {
	var text []byte
	c.tree.visitPositions(func(p *position) {
		ranges := p.ranges.listRanges()
		for start, end := 0, 1; start < len(ranges); start, end = end, end+1 {
			for end < len(ranges) && canShareElement(ranges[end-1], ranges[end]) {
				end++
			}
			text = appendElement(append(text, ','), p.sender, ranges[start:end])
			if membership := ranges[start].Membership; membership != 0 {
				text = strconv.AppendUint(append(text, membershipMark...), uint64(membership), 16)
			}
		}
	})
	return strings.TrimPrefix(string(text), ",")
}

func canShareElement(previous, next inbox.Range) bool {
	return previous.Epoch == next.Epoch && previous.Disposition == next.Disposition && next.Disposition != inbox.Missed && previous.Last < next.First &&
		previous.Membership == next.Membership
}

// appendElement appends ranges for which canShareElement is true.
func appendElement(text []byte, sender string, ranges inbox.Ranges) []byte {
	last := ranges[len(ranges)-1]
	id, keyword := exportRange(sender, last), handledKeyword
	switch {
	case id.isGap():
		text = strconv.AppendUint(append(append(text, id.String()...), ':'), last.First, 10)
		if id.Skipped {
			text = append(text, ":"+skippedKeyword...)
		}
		return text
	case ranges[0].First == last.Last:
		return append(text, id.String()...)
	case id.Skipped:
		keyword = skippedKeyword
	}
	text = append(text, importID(id).String()+":"+keyword...)
	for index, stated := range ranges {
		text = strconv.AppendUint(append(text, "=+"[min(index, 1)]), stated.First, 10)
		if stated.Last > stated.First {
			text = strconv.AppendUint(append(text, '-'), stated.Last, 10)
		}
	}
	return text
}

// MarshalText implements encoding.TextMarshaler with the format of [Cursor.String].
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It accepts elements in any order,
// ignores white space around them, and converts the cursors that earlier releases have stored.
func (c *Cursor) UnmarshalText(text []byte) error {
	bySender := map[string]*senderElements{}
	for element := range strings.SplitSeq(string(text), ",") {
		if element = strings.TrimSpace(element); element == "" {
			continue
		}
		statement, membershipText, isNamed := strings.Cut(element, membershipMark)
		membership, err := strconv.ParseUint(membershipText, 16, 32)
		if isNamed && err != nil {
			return fmt.Errorf("cursor: element %q must have up to 8 hexadecimal digits after %s", element, membershipMark)
		}
		idText, _, _ := strings.Cut(statement, ":")
		id, err := ParseID(idText)
		if err != nil {
			return fmt.Errorf("cursor: %w", err)
		}
		if bySender[id.Sender] == nil {
			bySender[id.Sender] = &senderElements{}
		}
		if err := bySender[id.Sender].addElement(id, statement[len(idText):], inbox.Membership(membership)); err != nil {
			return fmt.Errorf("cursor: element %q %w", element, err)
		}
	}
	ranges := map[string][]inbox.Range{}
	for sender, elements := range bySender {
		if converted := elements.listRanges(); len(converted) > 0 {
			ranges[sender] = converted
		}
	}
	*c = buildCursor(ranges)
	return nil
}

// addElement parses the part of an element after its ID.
func (e *senderElements) addElement(id ID, suffix string, membership inbox.Membership) error {
	stated := id.getRange()
	stated.Membership = membership
	keyword, list, hasList := strings.Cut(strings.TrimPrefix(suffix, ":"), "=")
	if strings.HasPrefix(keyword, readPrefix) {
		keyword = skippedKeyword
	}
	switch {
	case id.Sequence == 0: // It precedes every entry.
	case id.isGap() && (suffix == "" || keyword == handledKeyword || keyword == skippedKeyword):
		stated.IsSkippedGap = keyword == skippedKeyword
		e.gaps = append(e.gaps, stated)
	case suffix == "" && membership != 0:
		e.stated = append(e.stated, stated)
	case suffix == "":
		e.bareIDs = append(e.bareIDs, stated)
	case keyword == skippedKeyword && !hasList:
		stated.Disposition = inbox.Skipped
		e.stated = append(e.stated, stated)
	case keyword == skippedKeyword:
		stated.Disposition = inbox.Skipped
		return e.addList(stated, list)
	case keyword == handledKeyword && hasList:
		return e.addList(stated, list)
	case keyword == handledKeyword, suffix == releasedSuffix:
		return e.addEpochEnd(stated, suffix == releasedSuffix)
	default:
		suffix, stated.IsSkippedGap = strings.CutSuffix(suffix, ":"+skippedKeyword)
		first, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(suffix, ":"), expiredSuffix), 10, 64)
		if err != nil || first == 0 || first > id.Sequence {
			return fmt.Errorf("must end with :handled=SEQUENCES, :skipped, or a gap's first sequence from 1 to %d", id.Sequence)
		}
		stated.First, stated.Disposition = first, inbox.Missed
		e.hasUnmarkedGap = e.hasUnmarkedGap || !id.isGap()
		e.gaps = append(e.gaps, stated)
	}
	return nil
}

// addList adds the ranges of list, which must end with the sequence of end.
func (e *senderElements) addList(end inbox.Range, list string) error {
	next := inbox.Range{Epoch: end.Epoch, Disposition: end.Disposition, Membership: end.Membership}
	for part := range strings.SplitSeq(list, "+") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, 64)
		last, lastErr := strconv.ParseUint(lastText, 10, 64)
		if cmp.Or(firstErr, lastErr) != nil || first <= next.Last || first > last {
			return errors.New("must list ascending sequences, such as 3-9+12")
		}
		next.First, next.Last = first, last
		e.stated = append(e.stated, next)
	}
	if next.Last != end.Last {
		return fmt.Errorf("must list sequences that end with %d", end.Last)
	}
	return nil
}
