package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// After the clocks of all voters have stood still, the devices' clocks reveal that only with their next reports.
// A clear answer that rests on a deadline therefore waits for a leaf's proof that there was no such pause, or else for those reports.
const (
	// pauseRevealTime covers a device's new link and two reports.
	pauseRevealTime = 2500 * time.Millisecond
	// maxLeafProofInterval exceeds the time between two acknowledgements of an idle link, and clockProbeInterval.
	maxLeafProofInterval = 1500 * time.Millisecond
	// A leader without a proof or an announcement of leaves within maxLeafProofAge has no leaf to ask.
	maxLeafProofAge = pauseRevealTime + maxLeafProofInterval
	// leafPingCount leaves are pinged for a request, and again after each leafPingInterval.
	leafPingCount    = 3
	leafPingInterval = 50 * time.Millisecond
	// firstReportsTime covers the two reports in which a new leader gets a sample of each connected device.
	firstReportsTime = 2*StartReportInterval + 100*time.Millisecond
	// After maxLeaderlessTime, a link that opened after a pause may give a proof before firstReportsTime ends.
	maxLeaderlessTime = 1500 * time.Millisecond
)

// LeafLinks is implemented by a Host that has links to leaves.
type LeafLinks interface {
	// GetLeafProofTime returns the latest time up to which a leaf has proven that this node's clock ran, or 0.
	GetLeafProofTime() monotonic.Time
	// RequestLeafProof pings up to maxCount leaves.
	RequestLeafProof(now monotonic.Time, maxCount int)
	// GetProvingLinkOpenTime returns when the oldest link opened whose leaf has acknowledged a packet sent at or after since, or Never.
	GetProvingLinkOpenTime(since monotonic.Time) monotonic.Time
}

func hasRecentProof(now monotonic.Time, leaves LeafLinks) bool {
	provenAt := leaves.GetLeafProofTime()
	return provenAt != 0 && now.Sub(provenAt) <= maxLeafProofInterval
}

// computeClockProofDeadline returns until when a request from requestedAt waits for a proof, or 0.
func (c *clock) computeClockProofDeadline(requestedAt monotonic.Time) monotonic.Time {
	leaves, hasLeaves := c.host.getLeafLinks()
	if !hasLeaves {
		return 0
	}
	provenAt := max(leaves.GetLeafProofTime(), c.proofs.provenAt)
	leafKnownAt := max(provenAt, c.proofs.announcedAt)
	if leafKnownAt == 0 || provenAt >= requestedAt {
		return 0
	}
	return min(requestedAt.Add(pauseRevealTime), leafKnownAt.Add(maxLeafProofAge))
}

// leaderContact tracks when the relays' reports could reach a leader.
type leaderContact struct {
	// knownAt is the last time with a leader. resumedAt ended the last period of at least maxLeaderlessTime without one.
	knownAt, resumedAt monotonic.Time
}

func (c *leaderContact) recordContact(at monotonic.Time) {
	if at.Sub(c.knownAt) >= maxLeaderlessTime {
		c.resumedAt = at
	}
	c.knownAt = max(c.knownAt, at)
}

func (c *clock) trackLeaderContact(now monotonic.Time) {
	if leader, _ := c.host.getGroup().Leader(); c.host.isLeading() {
		c.leaderContact.recordContact(c.host.getGroup().CurrentAt())
	} else if leader != "" && leader != c.self {
		c.leaderContact.recordContact(now)
	}
}

// computeReportsDueTime returns until when a leader that takes over at now accepts no proof, or 0.
// It waits if the site has recently been without a leader, because a link's age then says nothing about the reports.
func (c *clock) computeReportsDueTime(now monotonic.Time) monotonic.Time {
	if len(c.devices.byMember) == 0 || now.Sub(c.leaderContact.resumedAt) >= pauseRevealTime {
		return 0
	}
	return now.Add(firstReportsTime)
}

// requestClockProof runs beside the linearizable read, and beside the delivery of a closure.
func (r *Replica) requestClockProof(now monotonic.Time) {
	if now < r.clock.computeClockProofDeadline(now) && !r.state.members.expiring.IsEmpty() {
		r.config.Host.(LeafLinks).RequestLeafProof(now, leafPingCount)
	}
}

// awaitClockProof reports whether clearances must wait, and then schedules another round.
func (r *Replica) awaitClockProof(now monotonic.Time, watch *clearanceWatch, clearances []*Clearance) bool {
	all, reportsDueAt := &r.leadership.clearance, r.leadership.reportsDueAt
	if now >= max(reportsDueAt, r.clock.computeClockProofDeadline(watch.requestedAt)) || !slices.ContainsFunc(clearances, func(c *Clearance) bool {
		return c.Clear && (len(c.Overrides) > 0 || !r.state.members.expiring.IsEmpty())
	}) {
		return false
	}
	if now < reportsDueAt {
		all.changeAt = min(all.changeAt, reportsDueAt)
		return true
	}
	if now >= all.pingAt {
		all.pingAt = now.Add(leafPingInterval)
		leaves := r.config.Host.(LeafLinks)
		leaves.RequestLeafProof(now, leafPingCount)
		if !hasRecentProof(now, leaves) || now.Sub(watch.requestedAt) >= leafPingInterval {
			r.clock.requestVoterProofs(now)
		}
	}
	all.changeAt = min(all.changeAt, all.pingAt)
	if all.awaitedProofAt == 0 || watch.requestedAt < all.awaitedProofAt {
		all.awaitedProofAt = watch.requestedAt
	}
	return true
}
