package router

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
)

// A throttle without a queue drops datagrams and delays none, so round-trip times do not reveal it.
// See journal/bugs/relays3-6-throttle-without-queue.md.
const (
	// A sample is lossy if one in lossDivisor of at least minSampledPacketCount packets is lost.
	minSampledPacketCount = 20
	lossDivisor           = 8
)

// packetCounts are totals that may wrap around.
type packetCounts struct{ sent, lost uint32 }

// lossSample has the packets of one lossInterval.
type lossSample struct{ sent, lost int }

// takeSample returns the packets since its last call.
func (c *packetCounts) takeSample(sent, lost uint32) lossSample {
	sample := lossSample{sent: int(int32(sent - c.sent)), lost: int(int32(lost - c.lost))}
	c.sent, c.lost = sent, lost
	return sample
}

// lossReview decides from the samples of one interval whether this node's own network link drops packets.
type lossReview struct {
	// remainder starts with the packets of all links, and ends without those of the lossy links to gateways.
	remainder                    lossSample
	lossyCount                   int
	hasLossyLocal, hasCleanLocal bool
	// losslessLocalCount counts the gateways of this site toward which under one packet in 2*lossDivisor is lost.
	losslessLocalCount int
}

func (r *lossReview) addGateway(sample lossSample, isLocal bool) {
	switch {
	case sample.sent < minSampledPacketCount:
	case sample.lost*lossDivisor >= sample.sent:
		r.lossyCount, r.hasLossyLocal = r.lossyCount+1, r.hasLossyLocal || isLocal
		r.remainder = lossSample{sent: r.remainder.sent - sample.sent, lost: r.remainder.lost - sample.lost}
	case isLocal:
		r.hasCleanLocal = true
		if sample.lost*2*lossDivisor < sample.sent {
			r.losslessLocalCount++
		}
	}
}

// isLocalLoss is false if the WAN, which all gateways of a site share, or the lossy peers themselves explain the loss.
func (r *lossReview) isLocalLoss() bool {
	isRemainderClean := r.remainder.sent >= minSampledPacketCount && r.remainder.lost*2*lossDivisor < r.remainder.sent
	return r.lossyCount >= 2 && (r.hasLossyLocal || !r.hasCleanLocal) && !isRemainderClean && r.losslessLocalCount < 2
}

// detectLocalLoss is true at most once in each lossInterval. It needs two lossy ones, since a single burst or outage can fill one.
func (r *Router) detectLocalLoss(now monotonic.Time) bool {
	if !r.lossTimer.IsDue(now, lossInterval) {
		return false
	}
	review := lossReview{remainder: r.packets.takeSample(r.config.Pool.CountPackets())}
	for _, neighbor := range r.peers {
		if certificate := neighbor.link.Peer(); certificate.Role == identity.Gateway {
			review.addGateway(neighbor.packets.takeSample(neighbor.link.CountPackets()), certificate.Site == r.config.Self.Site)
		}
	}
	// Without CPU time, sockets overflow on every gateway of a machine, and an election would only add to the load.
	wasLossy := r.isLossy
	r.isLossy = review.isLocalLoss() && !r.config.Pool.LocalLag().IsLagging(now)
	return wasLossy && r.isLossy
}
