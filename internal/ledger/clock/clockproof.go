package clock

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// After the clocks of all voters have stood still, the devices' clocks reveal that only with their next reports.
// A clear answer that rests on a deadline therefore waits for a leaf's proof that there was no such pause, or else for those reports.

// LeafPingCount leaves are pinged for a request, and again after each LeafPingInterval.
const LeafPingCount = 3

// LeafLinks is implemented by a Host that has links to leaves.
type LeafLinks interface {
	// GetLeafProofTime returns the latest time up to which a leaf has proven that this node's clock ran, or 0.
	GetLeafProofTime() monotonic.Time
	// RequestLeafProof pings up to maxCount leaves.
	RequestLeafProof(now monotonic.Time, maxCount int)
	// GetProvingLinkOpenTime returns when the oldest link opened whose leaf has acknowledged a packet sent at or after since, or Never.
	GetProvingLinkOpenTime(since monotonic.Time) monotonic.Time
}

// HasRecentProof reports whether a leaf has given a proof within the usual interval of an idle link.
func HasRecentProof(now monotonic.Time, leaves LeafLinks) bool {
	provenAt := leaves.GetLeafProofTime()
	return provenAt != 0 && now.Sub(provenAt) <= maxLeafProofInterval
}

// ComputeClockProofDeadline returns until when a request from requestedAt waits for a proof, or 0.
func (c *Clock) ComputeClockProofDeadline(requestedAt monotonic.Time) monotonic.Time {
	leaves, hasLeaves := c.Host.GetLeafLinks()
	if !hasLeaves {
		return 0
	}
	provenAt := max(leaves.GetLeafProofTime(), c.Proofs.ProvenAt)
	leafKnownAt := max(provenAt, c.Proofs.announcedAt)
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

func (c *Clock) trackLeaderContact(now monotonic.Time) {
	if leader, _ := c.Host.GetGroup().Leader(); c.Host.IsLeading() {
		c.leaderContact.recordContact(c.Host.GetGroup().CurrentAt())
	} else if leader != "" && leader != c.Self {
		c.leaderContact.recordContact(now)
	}
}

// ComputeReportsDueTime returns until when a leader that takes over at now accepts no proof, or 0.
// It waits if the site has recently been without a leader, because a link's age then says nothing about the reports.
func (c *Clock) ComputeReportsDueTime(now monotonic.Time) monotonic.Time {
	if len(c.devices.byMember) == 0 || now.Sub(c.leaderContact.resumedAt) >= pauseRevealTime {
		return 0
	}
	return now.Add(firstReportsTime)
}
