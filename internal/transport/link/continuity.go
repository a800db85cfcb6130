package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/link/frame"
)

// A leaf closes its link when the lease lapses on its own clock. Its acknowledgement therefore
// proves that this node's clock has not stood still for longer than a lease since the link opened.

// minProofLinkAge excludes a link that has opened after a pause which the devices' clocks have yet to reveal.
const minProofLinkAge = 3 * time.Second

func (l *Link) canProveContinuity(now monotonic.Time) bool {
	return l.Peer().Role == identity.Leaf && now.Sub(l.createdAt) >= minProofLinkAge
}

// GetLeafProofTime returns the latest time up to which a leaf has proven that this node's clock ran, or 0.
func (e *Endpoint) GetLeafProofTime() monotonic.Time { return e.leafProofAt }

// RequestLeafProof pings up to maxCount leaves that owe no acknowledgement, the most recently heard first.
func (e *Endpoint) RequestLeafProof(now monotonic.Time, maxCount int) {
	var links []*Link
	for _, l := range e.listLeafLinks() {
		if l.IsResponsive() && l.canProveContinuity(now) && !l.pending.Has(frame.Ping) && l.unansweredSince == 0 {
			links = append(links, l)
		}
	}
	slices.SortStableFunc(links, func(a, b *Link) int { return cmp.Compare(b.lastReceivedAt, a.lastReceivedAt) })
	for _, l := range links[:min(len(links), maxCount)] {
		l.pending |= frame.Ping
		l.scheduleFlush()
	}
}

// GetProvingLinkOpenTime returns when the oldest link opened whose leaf has acknowledged a packet sent at or after since, or Never.
func (e *Endpoint) GetProvingLinkOpenTime(since monotonic.Time) monotonic.Time {
	openedAt := monotonic.Never
	for _, l := range e.links {
		if l.state == stateEstablished && l.Peer().Role == identity.Leaf && l.flight.ackedSentAt >= since {
			openedAt = min(openedAt, l.createdAt)
		}
	}
	return openedAt
}
