package forwarding

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// member is a gateway that pulls the payload of a tree, or the tree's root.
type member struct {
	// link is nil for the root.
	link Link
	// parent is nil once the member is complete. Invariant: following it never leads back to the member.
	parent   *member
	children []*member
	// mayForward is false for the further gateways of a site, which share one uplink, and once the member has failed a child.
	mayForward bool

	isComplete  bool
	storedBytes uint32
	heardAt     monotonic.Time
	// reports has the last three, the oldest first.
	reports []report
	// bytesPerSecond and isSlow keep their values until settlesAt, and once the member is complete.
	bytesPerSecond float64
	isSlow         bool
	settlesAt      monotonic.Time

	trials trials
	// lossCount counts the parents that the member could not use at all.
	lossCount int
}

type report struct {
	at       monotonic.Time
	wanBytes uint64
}

func (m *member) addReport(now monotonic.Time, progress wire.PullProgress) {
	const reportCount = 3
	m.heardAt, m.storedBytes = now, progress.StoredBytes
	m.reports = append(m.reports[max(len(m.reports)+1-reportCount, 0):], report{now, progress.WANBytes})
}

// measureRate returns the bytes per second between the oldest and the newest of the reports.
func (m *member) measureRate(now monotonic.Time) float64 {
	if len(m.reports) == 0 || now.Sub(m.heardAt) > reportTimeout {
		return 0
	}
	first, last := m.reports[0], m.reports[len(m.reports)-1]
	return float64(max(last.wanBytes, first.wanBytes)-first.wanBytes) / max(last.at.Sub(first.at), ReportInterval).Seconds()
}

func (m *member) getDepth() (depth int) {
	for ancestor := m.parent; ancestor != nil; ancestor = ancestor.parent {
		depth++
	}
	return depth
}

// isInSubtree reports whether m is top or gets its bytes through it.
func (m *member) isInSubtree(top *member) bool {
	return m == top || m.parent != nil && m.parent.isInSubtree(top)
}

// setParent takes nil for a member that needs no source any more.
func (m *member) setParent(parent *member) {
	if m.parent != nil {
		m.parent.children = slices.DeleteFunc(m.parent.children, func(child *member) bool { return child == m })
	}
	if m.parent = parent; parent != nil {
		parent.children = append(parent.children, m)
	}
}

// postponeMeasurement gives a member that has a new source the time to reach its rate.
func (m *member) postponeMeasurement(now monotonic.Time) {
	m.settlesAt = now.Add(settleTime + settleRoundTripCount*m.link.BaseRTT())
}

// restartSubtree follows the move of a member that was not at fault. It and its descendants count as fast until they are measured again.
func (m *member) restartSubtree(now monotonic.Time) {
	m.isSlow = false
	m.postponeMeasurement(now)
	for _, child := range m.children {
		child.restartSubtree(now)
	}
}

// countFastChildren omits the slow children, which take little of the member's uplink.
func (m *member) countFastChildren() (count int) {
	for _, child := range m.children {
		if !child.isSlow {
			count++
		}
	}
	return count
}

// canServe excludes the child's own site: the child has asked the origin because the gateways there could not serve it.
func (m *member) canServe(child *member) bool {
	return m.mayForward && !m.isSlow && m.link.IsResponsive() && m.link.Peer().Site != child.link.Peer().Site &&
		m.storedBytes >= child.storedBytes && !m.isInSubtree(child)
}
