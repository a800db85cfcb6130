package forwarding

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// fanout is the number of children of a member.
	fanout = 2
	// directBytes is what the root sends itself in any case: a further level would take longer.
	directBytes = 256 << 10
	// After maxLossCount unusable parents, a member probably reaches only the origin.
	maxLossCount = 2
)

// tree has the sources of the gateways that pull one payload. Its root is this gateway.
type tree struct {
	digest message.Digest
	size   uint32
	root   member
	// members is in the order of their first requests, and lacks the root.
	members    []*member
	reportedAt monotonic.Time
	// isActive is false while the root has served every member. They then get no Referral, and send no reports.
	isActive bool
	// peakUpload is the most bytes per second that the children of the root have received together.
	peakUpload float64
	// rootSuccessCount counts the slow members that became fast under the root.
	rootSuccessCount int
}

func newTree(digest message.Digest, size uint32) *tree {
	return &tree{digest: digest, size: size, root: member{isComplete: true}}
}

func (t *tree) findMember(from Link) *member {
	if index := slices.IndexFunc(t.members, func(existing *member) bool { return existing.link == from }); index >= 0 {
		return t.members[index]
	}
	return nil
}

// addMember repeats the referral of an incomplete member that asks again.
func (t *tree) addMember(now monotonic.Time, from Link, storedBytes uint32) *member {
	t.reportedAt = now
	added := t.findMember(from)
	if added != nil && !added.isComplete {
		t.sendReferral(added)
		return added
	}
	if added == nil {
		isInSite := func(other *member) bool {
			return other.link.Peer().Site == from.Peer().Site && other.link.IsResponsive()
		}
		added = &member{link: from, mayForward: !slices.ContainsFunc(t.members, isInSite)}
		t.members = append(t.members, added)
	}
	added.heardAt, added.storedBytes, added.reports, added.isComplete = now, storedBytes, nil, storedBytes >= t.size
	switch {
	case added.isComplete:
	case added.mayForward:
		t.replaceParent(now, added)
	default:
		// A second gateway of a site asks because the first is slow, so the site's link probably is.
		added.isSlow = true
		t.moveMember(now, added, cmp.Or(t.findLeaf(added), t.findFreeSlot(added), &t.root))
	}
	return added
}

func (t *tree) handleProgress(now monotonic.Time, from Link, progress wire.PullProgress) {
	reporter := t.findMember(from)
	if reporter == nil || reporter.isComplete {
		t.addMember(now, from, progress.StoredBytes)
		return
	}
	t.reportedAt = now
	reporter.addReport(now, progress)
	switch parent := reporter.parent; {
	case progress.StoredBytes >= t.size:
		reporter.bytesPerSecond = max(reporter.bytesPerSecond, reporter.measureRate(now))
		t.classifyMember(reporter, reporter.bytesPerSecond*slowDivisor < t.getBestRate())
		t.updatePeakUpload()
		reporter.isComplete = true
		reporter.setParent(nil)
	case parent != &t.root && parent.link.Peer().Name == progress.LostGateway:
		parent.mayForward = false
		reporter.lossCount++
		t.replaceParent(now, reporter)
	}
}

// removeSilentMembers moves the children of a member that does not answer, and drops the member after memberTimeout.
func (t *tree) removeSilentMembers(now monotonic.Time) {
	var orphans []*member
	t.members = slices.DeleteFunc(t.members, func(existing *member) bool {
		isResponsive := existing.link.IsResponsive()
		isRemoved := (!isResponsive || !existing.isComplete) && now.Sub(existing.heardAt) > memberTimeout
		if isRemoved || !isResponsive {
			orphans, existing.isSlow = append(orphans, existing.children...), true
		}
		if isRemoved {
			existing.setParent(nil)
		}
		return isRemoved
	})
	for _, orphan := range orphans {
		if orphan.parent != nil { // Otherwise it was removed too.
			t.replaceParent(now, orphan)
		}
	}
}

// replaceParent gives child, and with it its subtree, a new source. That is the root if no other is possible.
func (t *tree) replaceParent(now monotonic.Time, child *member) {
	child.setParent(nil)
	parent := &t.root
	if child.lossCount < maxLossCount {
		parent = cmp.Or(t.findFreeSlot(child), parent)
	}
	t.moveMember(now, child, parent)
	child.restartSubtree(now)
}

func (t *tree) moveMember(now monotonic.Time, child, parent *member) {
	child.setParent(parent)
	moved := []*member{child}
	if !t.isActive && parent != &t.root {
		t.isActive, moved = true, t.members
		for _, existing := range t.members {
			existing.heardAt = now
		}
	}
	for _, existing := range moved {
		existing.postponeMeasurement(now)
		t.sendReferral(existing)
	}
}

func (t *tree) sendReferral(child *member) {
	if !t.isActive || child.isComplete {
		return
	}
	referral := wire.Referral{Digest: t.digest}
	if child.parent != &t.root {
		referral.Gateway = child.parent.link.Peer().Name
	}
	child.link.Send(link.Control, referral.Append(nil))
}

// findFreeSlot returns nil, or the member with a free slot that is nearest to a complete copy.
func (t *tree) findFreeSlot(child *member) (nearest *member) {
	if t.root.countFastChildren() < max(fanout, int(directBytes/t.size)) {
		return &t.root
	}
	for _, candidate := range t.members {
		if candidate.countFastChildren() < fanout && candidate.canServe(child) && (nearest == nil || candidate.getDepth() < nearest.getDepth()) {
			nearest = candidate
		}
	}
	return nearest
}

// findLeaf returns nil, or of the members without a fast child the one with the fewest children. It is not the child's parent.
func (t *tree) findLeaf(child *member) (leaf *member) {
	for _, candidate := range slices.Backward(t.members) {
		if candidate != child.parent && candidate.countFastChildren() == 0 && candidate.canServe(child) &&
			(leaf == nil || len(candidate.children) < len(leaf.children)) {
			leaf = candidate
		}
	}
	return leaf
}
