package health

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// minLateSampleCount consecutive round trips are rarely all late through jitter or reordering.
const minLateSampleCount = 6

// RoundTrip is one sample of a link.
type RoundTrip struct {
	Peer string
	// QueueingDelay is by how much the sample exceeds the link's base round-trip time.
	QueueingDelay time.Duration
	// IsLocalGateway means that the path has neither a radio nor the WAN, whose queues other nodes share.
	IsLocalGateway bool
}

// LocalCongestion detects a queue on this node's own network link: every peer then answers late, and one prompt
// answer disproves it. Loss and silence yield no sample, and so count for nothing. The zero value is ready to use.
type LocalCongestion struct {
	// The fields describe the late samples since the last prompt one. startedAt is when the first was due.
	startedAt, latestAt              monotonic.Time
	latestDelay                      time.Duration
	sampleCount                      int
	firstPeer                        string
	hasSeveralPeers, hasLocalGateway bool
}

// RecordRoundTrip adds a sample of any link.
func (c *LocalCongestion) RecordRoundTrip(now monotonic.Time, sample RoundTrip) {
	if sample.QueueingDelay < MinQueueingDelay {
		c.Reset()
		return
	}
	if c.sampleCount == 0 {
		c.startedAt, c.firstPeer = now.Add(-sample.QueueingDelay), sample.Peer
	}
	c.sampleCount++
	c.latestAt, c.latestDelay = now, sample.QueueingDelay
	c.hasSeveralPeers = c.hasSeveralPeers || sample.Peer != c.firstPeer
	c.hasLocalGateway = c.hasLocalGateway || sample.IsLocalGateway
}

// Reset discards the samples.
func (c *LocalCongestion) Reset() { *c = LocalCongestion{} }

// GetQueueingDelay returns the delay of a queue that has lasted for CongestionHold, or 0.
func (c *LocalCongestion) GetQueueingDelay() time.Duration {
	if c.sampleCount < minLateSampleCount || !c.hasSeveralPeers || !c.hasLocalGateway || c.latestAt.Sub(c.startedAt) < CongestionHold {
		return 0
	}
	return c.latestDelay
}
