package forwarding

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// A member is slow below the best rate in its tree divided by slowDivisor. A lone child gets fanout times the usual rate.
	slowDivisor = fanout + 1
	// Below probeBytesPerSecond, the root's children may all be slow sites, so it takes up to maxProbeChildCount.
	probeBytesPerSecond = 500_000
	maxProbeChildCount  = 2 * fanout
)

// trials finds out why a member is slow although its parent is not: the cause is the parent's uplink, the path, or the member's downlink.
//
// The member first tries a leaf, which costs the fast members nothing. It then tries the root, since the origin may have the only fast uplink.
// If it is slow there too, it leaves the root's uplink to the others, and returns for good only if that halves its rate.
type trials struct {
	hasTriedLeaf, hasLeftRoot bool
	// rootRate is the member's bytes per second when it left the root.
	rootRate float64
	// suspect is the parent that the member has left for the current trial, or nil.
	suspect *member
}

// moveSlowMembers goes from the root down. The children of a slow member leave it, and their subtrees follow them.
func (t *tree) moveSlowMembers(now monotonic.Time) {
	settled := t.measureMembers(now)
	needsProbe := t.getBestRate() < probeBytesPerSecond
	for _, child := range settled {
		var parent *member
		switch {
		case now < child.settlesAt:
		case child.isSlow && !child.parent.isSlow:
			if parent = t.chooseTrialParent(child); parent != nil {
				child.trials.suspect = child.parent
				t.moveMember(now, child, parent)
			}
			continue
		case child.isSlow:
			parent = t.findFreeSlot(child)
		case needsProbe && child.parent != &t.root && len(t.root.children) < maxProbeChildCount:
			parent = &t.root
		}
		if parent != nil {
			t.moveMember(now, child, parent)
			child.restartSubtree(now)
		}
	}
}

// measureMembers returns the incomplete members whose rates are meaningful, by depth.
func (t *tree) measureMembers(now monotonic.Time) (settled []*member) {
	for _, existing := range t.members {
		if !existing.isComplete && now >= existing.settlesAt {
			existing.bytesPerSecond, settled = existing.measureRate(now), append(settled, existing)
		}
	}
	bestRate := t.getBestRate()
	for _, existing := range settled {
		isNearlyComplete := float64(t.size-existing.storedBytes) < existing.bytesPerSecond*minRemainingTime.Seconds()
		t.classifyMember(existing, existing.bytesPerSecond*slowDivisor < bestRate && !isNearlyComplete)
	}
	t.updatePeakUpload()
	slices.SortStableFunc(settled, func(a, b *member) int { return cmp.Compare(a.getDepth(), b.getDepth()) })
	return settled
}

// classifyMember blames the former parent of a member that a trial has made fast.
func (t *tree) classifyMember(measured *member, isSlow bool) {
	if measured.isSlow = isSlow; isSlow || measured.trials.suspect == nil {
		return
	}
	measured.trials.suspect.mayForward, measured.trials.suspect = false, nil
	if measured.parent == &t.root {
		t.rootSuccessCount++
	}
}

// chooseTrialParent returns nil if the slow member stays.
func (t *tree) chooseTrialParent(child *member) (parent *member) {
	state := &child.trials
	if child.parent == &t.root {
		if !state.hasLeftRoot {
			parent = t.findLeaf(child)
			state.hasTriedLeaf, state.hasLeftRoot, state.rootRate = true, parent != nil, child.bytesPerSecond
		}
		return parent
	}
	if !state.hasTriedLeaf {
		parent, state.hasTriedLeaf = t.findLeaf(child), true
	}
	if parent == nil && (state.hasLeftRoot && state.rootRate > fanout*child.bytesPerSecond || !state.hasLeftRoot && t.hasRootTrial(child)) {
		parent = &t.root
	}
	return parent
}

// hasRootTrial reports whether child may try the root. A trial takes from the uplink on which all members
// depend, so only one runs at first, and each success allows more at a time.
func (t *tree) hasRootTrial(child *member) bool {
	const trialsPerSuccess = 4
	runningCount := len(t.root.children) - t.root.countFastChildren()
	isRootIdle := runningCount == len(t.root.children)
	return (isRootIdle || runningCount <= trialsPerSuccess*t.rootSuccessCount) && t.peakUpload/float64(len(t.root.children)+1) > fanout*child.bytesPerSecond
}

func (t *tree) updatePeakUpload() {
	var total float64
	for _, child := range t.root.children {
		total += child.bytesPerSecond
	}
	t.peakUpload = max(t.peakUpload, total)
}

func (t *tree) getBestRate() (bestRate float64) {
	for _, existing := range t.members {
		bestRate = max(bestRate, existing.bytesPerSecond)
	}
	return bestRate
}
