package audit

import "slices"

// hole is the positions between after and before, of which a voter has no event.
type hole struct{ after, before Position }

func (h hole) containsPosition(at Position) bool { return at.After(h.after) && h.before.After(at) }

func (h hole) containsHole(other hole) bool {
	return !h.after.After(other.after) && !other.before.After(h.before)
}

// estimateEventCount is exact within one epoch, and at least 1.
func (h hole) estimateEventCount() uint64 {
	if h.after.Epoch == h.before.Epoch {
		return h.before.Number - h.after.Number - 1
	}
	return max(h.before.Number-1, 1)
}

// getFirst requires the events of r to be of one epoch, as those of a file are.
func (r *Range) getFirst() Position {
	if r.Previous.Epoch == r.Last.Epoch {
		return Position{Epoch: r.Last.Epoch, Number: r.Previous.Number + 1}
	}
	return Position{Epoch: r.Last.Epoch, Number: 1}
}

// listHoles returns, in order, where events through head may be missing that were not pruned.
func (a *archive) listHoles(head Position) (holes []hole) {
	if len(a.unknownNames) > 0 {
		return nil // A copy could overwrite it.
	}
	last := a.prunedThrough
	for i := range a.files {
		next := &a.files[i]
		// Other voters may still have the events of a lost history. An epoch without a predecessor may follow one too.
		first := next.getFirst()
		followsLoss := first.Number == 1 && slices.ContainsFunc(a.losses, func(loss Loss) bool { return loss.Epoch == first.Epoch })
		if first.After(last) && (next.Previous != last || last == Position{} || followsLoss) {
			holes = append(holes, hole{last, first})
		}
		if next.Last.After(last) {
			last = next.Last
		}
	}
	if head.After(last) {
		holes = append(holes, hole{last, Position{Epoch: head.Epoch, Number: head.Number + 1}})
	}
	for _, skipped := range a.listSkippedEvents() {
		if !slices.ContainsFunc(holes, func(h hole) bool { return h.containsHole(skipped) }) {
			holes = append(holes, skipped)
		}
	}
	slices.SortFunc(holes, func(a, b hole) int { return a.before.compare(b.before) })
	return holes
}

// listSkippedEvents returns the predecessors of an epoch that are missing before the files of a leader whose history is lost.
func (a *archive) listSkippedEvents() (holes []hole) {
	for i := 1; i < len(a.files); i++ {
		previous := a.files[i].Previous
		if !a.files[i-1].Last.After(previous) {
			continue
		}
		next := slices.IndexFunc(a.files, func(f logFile) bool { return f.getFirst().After(previous) })
		if next > 0 && previous.After(a.files[next-1].Last) {
			holes = append(holes, hole{a.files[next-1].Last, Position{Epoch: previous.Epoch, Number: previous.Number + 1}})
		}
	}
	return holes
}

// fillHoles stores those events of an unfiltered page that the files lack.
func (a *archive) fillHoles(page *Page, head Position) error {
	events, err := decodeEvents(page.Events)
	if err != nil {
		return err
	}
	holes := a.listHoles(head)
	events = slices.DeleteFunc(events, func(event Event) bool {
		return !slices.ContainsFunc(holes, func(h hole) bool { return h.containsPosition(event.Position) })
	})
	return a.writeBlocks(&a.copied, events, func(Position) bool { return true })
}
