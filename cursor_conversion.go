package kernwick

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/device/inbox"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Earlier releases stored cursors that list exceptions: ID:handled covers its epoch through
// that ID, except the gaps and all through a bare ID. Nothing through ID:released is handled.
const (
	releasedSuffix = ":released"
	// expiredSuffix may follow the first sequence of a gap.
	expiredSuffix = ":expired"
	// maxEpochEndCount bounds the time of the conversion. A stored cursor has at most 10 for each sender.
	maxEpochEndCount = 1024
)

// senderElements has the parsed elements of one sender in the text of a cursor.
type senderElements struct {
	// stated needs no conversion after released.
	stated, gaps, bareIDs []inbox.Range
	// epochEnds has each ID:handled and ID:released, and released is the highest of the latter.
	epochEnds []inbox.Range
	released  message.Serial
	// hasUnmarkedGap means that the ID of a gap lacks gapMark, as in the earlier releases.
	hasUnmarkedGap bool
}

func (e *senderElements) addEpochEnd(end inbox.Range, isReleased bool) error {
	if len(e.epochEnds) == maxEpochEndCount {
		return fmt.Errorf("exceeds the limit of %d without a list of sequences for one sender", maxEpochEndCount)
	}
	if e.epochEnds = append(e.epochEnds, end); isReleased && end.End().After(e.released) {
		e.released = end.End()
	}
	return nil
}

// listRanges returns all that the elements state, in any order.
func (e *senderElements) listRanges() []inbox.Range {
	isGapEnd := map[message.Serial]bool{}
	for _, gap := range e.gaps {
		isGapEnd[gap.End()] = true
	}
	ranges, lastEnd := slices.Clone(e.gaps), inbox.NewRanges(e.epochEnds...).GetPosition()
	if e.hasUnmarkedGap && len(e.epochEnds)+len(e.stated) == 0 {
		// The second release kept old gaps, and nothing of the messages after them. A node would take those of an earlier epoch for bypassed.
		lastEpoch := inbox.NewRanges(slices.Concat(e.gaps, e.bareIDs)...).GetPosition().Epoch
		ranges = slices.DeleteFunc(ranges, func(gap inbox.Range) bool { return gap.Epoch < lastEpoch })
	}
	for _, stated := range e.stated {
		ranges = e.appendUnlessEmpty(ranges, stated) // A program keeps ID:released next to a frame's position.
	}
	var start message.Serial
	for _, bare := range e.bareIDs {
		switch serial := bare.End(); {
		case !serial.After(lastEnd): // The program began there.
			if serial.After(start) {
				start = serial
			}
		case !isGapEnd[serial]: // The second release repeated the ID of a last gap.
			ranges = append(ranges, bare)
		}
	}
	if start == lastEnd && start.Sequence > 0 {
		return append(ranges, inbox.Range{Epoch: start.Epoch, First: start.Sequence, Last: start.Sequence, Disposition: inbox.Skipped})
	}
	// A gap names only the epoch of its end, and covers its sequences in earlier epochs too.
	gaps := inbox.NewRanges(e.gaps...)
	for _, end := range e.epochEnds {
		if end.First = 1; end.Epoch == start.Epoch {
			end.First = start.Sequence + 1
		}
		if end.End().After(start) {
			ranges = e.appendEpoch(ranges, end, gaps)
		}
	}
	return ranges
}

// appendEpoch appends the parts of covered around the gaps.
func (e *senderElements) appendEpoch(ranges []inbox.Range, covered inbox.Range, gaps inbox.Ranges) []inbox.Range {
	// The gaps are moved to the epoch of covered, which orders them by sequence and joins those that overlap.
	var excluded []inbox.Range
	for _, gap := range gaps {
		if gap.Epoch >= covered.Epoch && gap.First <= covered.Last && gap.Last >= covered.First {
			gap.Epoch, gap.Last = covered.Epoch, min(gap.Last, covered.Last)
			excluded = append(excluded, gap)
		}
	}
	for _, gap := range inbox.NewRanges(excluded...) {
		before := covered
		before.Last = gap.First - 1
		ranges = append(e.appendUnlessEmpty(ranges, before), gap)
		if gap.Last == covered.Last {
			return ranges
		}
		covered.First = gap.Last + 1
	}
	return e.appendUnlessEmpty(ranges, covered)
}

// appendUnlessEmpty appends part as Skipped through e.released, and unchanged after it.
func (e *senderElements) appendUnlessEmpty(ranges []inbox.Range, part inbox.Range) []inbox.Range {
	if part.First > part.Last {
		return ranges
	}
	if !part.End().After(e.released) {
		part.Disposition = inbox.Skipped
	} else if part.Epoch == e.released.Epoch && part.First <= e.released.Sequence {
		ranges = append(ranges, inbox.Range{Epoch: part.Epoch, First: part.First, Last: e.released.Sequence, Disposition: inbox.Skipped, Membership: part.Membership})
		part.First = e.released.Sequence + 1
	}
	return append(ranges, part)
}
