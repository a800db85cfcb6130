package health

import (
	"cmp"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// RoundTrip is one sample of a link.
type RoundTrip struct {
	// Relay names the peer, unless that is a leaf. A slow leaf has a queue of its own, so congestion needs two relays.
	Relay  string
	SentAt monotonic.Time
	// QueueingDelay is by how much the sample exceeds the link's base round-trip time.
	QueueingDelay time.Duration
	// IsLocal means that the path does not include the WAN, whose queue all gateways of a site share.
	IsLocal bool
}

// LocalCongestion detects a queue on this node's own network link: every peer then answers late, and one prompt
// answer disproves it. Silence alone is no evidence. The zero value is ready to use.
type LocalCongestion struct {
	late   lateSamples
	shedAt monotonic.Time
}

// lateSamples describes the samples since the last prompt one.
type lateSamples struct {
	delaySum time.Duration
	// startedAt is when the first would have arrived without a queue, or when the prompt one did if that is later.
	startedAt, latestAt            monotonic.Time
	latestDelay                    time.Duration
	firstRelay                     string
	hasSeveralRelays, hasLocalPeer bool
	hasLeaf, needsLeafProbe        bool
}

// RecordRoundTrip adds a sample of any link.
func (c *LocalCongestion) RecordRoundTrip(now monotonic.Time, sample RoundTrip) {
	if sample.QueueingDelay < MinQueueingDelay {
		// A peer may acknowledge much later a packet that left before the queue formed.
		if sample.SentAt >= c.late.startedAt {
			c.DiscardSamples(now)
		}
		return
	}
	late := &c.late
	if late.delaySum == 0 {
		late.startedAt = max(late.startedAt, now.Add(-sample.QueueingDelay))
	}
	late.delaySum += sample.QueueingDelay
	late.latestAt, late.latestDelay = now, sample.QueueingDelay
	late.addPeer(now, sample.Relay, sample.IsLocal)
}

// RecordOverdueLocalRelay stands for the sample of a local relay, which may wait behind those of all devices.
// That relay may also have failed, so the other peers get SuspicionDelay more for a prompt answer.
func (c *LocalCongestion) RecordOverdueLocalRelay(now monotonic.Time, peer string) {
	if !c.late.hasLocalPeer {
		c.late.startedAt = max(c.late.startedAt, now.Add(SuspicionDelay-CongestionHold))
	}
	c.late.addPeer(now, peer, true)
}

func (s *lateSamples) addPeer(now monotonic.Time, relayName string, isLocal bool) {
	s.firstRelay, s.hasLocalPeer, s.hasLeaf = cmp.Or(s.firstRelay, relayName), s.hasLocalPeer || isLocal, s.hasLeaf || relayName == ""
	if s.hasSeveralRelays || relayName == "" || relayName == s.firstRelay {
		return
	}
	// Both relays may be slow themselves, and idle leaves give no sample that would show it.
	s.hasSeveralRelays, s.needsLeafProbe = true, !s.hasLeaf
	if s.needsLeafProbe {
		s.startedAt = max(s.startedAt, now.Add(SuspicionDelay-CongestionHold))
	}
}

// TakeLeafProbe reports, once for each series of late samples, that the node should ping some leaves.
func (c *LocalCongestion) TakeLeafProbe() bool {
	isDue := c.late.needsLeafProbe
	c.late.needsLeafProbe = false
	return isDue
}

// DiscardSamples ends the congestion, as a prompt answer does.
func (c *LocalCongestion) DiscardSamples(now monotonic.Time) { c.late = lateSamples{startedAt: now} }

// GetQueueingDelay returns the delay of a queue that has lasted for CongestionHold, or 0.
func (c *LocalCongestion) GetQueueingDelay() time.Duration {
	late := &c.late
	if late.delaySum < minDelaySum || !late.hasSeveralRelays || !late.hasLocalPeer || late.latestAt.Sub(late.startedAt) < CongestionHold {
		return 0
	}
	return late.latestDelay
}

// TryShed reports whether the node must now send its devices and clients to other relays, and records that it does.
func (c *LocalCongestion) TryShed(now monotonic.Time) bool {
	if c.GetQueueingDelay() < SwitchMargin || c.shedAt != 0 && now.Sub(c.shedAt) < ReturnHold {
		return false
	}
	c.shedAt, c.late.hasLocalPeer = now, false
	return true
}

// ProvesShortQueue reports whether an acknowledgement of the packet from sentAt shows that the queue grows only slowly.
func (c *LocalCongestion) ProvesShortQueue(sentAt monotonic.Time) bool {
	return sentAt.Sub(c.late.startedAt) >= SuspicionDelay
}

// IsShedding reports that TryShed has succeeded within StreamTimeout.
func (c *LocalCongestion) IsShedding(now monotonic.Time) bool {
	return c.shedAt != 0 && now.Sub(c.shedAt) < StreamTimeout
}

// IsDraining reports that the node must send no data, so that its last packets to the devices that it has shed pass the queue.
// A leader's transfer leaves first, and one prompt answer ends the pause.
func (c *LocalCongestion) IsDraining(now monotonic.Time) bool {
	elapsed := now.Sub(c.shedAt)
	return c.shedAt > c.late.startedAt && elapsed >= CongestionHold && elapsed < datagram.MaxLifetime
}
