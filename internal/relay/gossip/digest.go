package gossip

import (
	"math/rand/v2"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// SendDigest sends digest, unless it is empty, to random responsive neighbors. It returns the duration of the round.
func SendDigest[L Link](random *rand.Rand, digest wire.Digest, neighbors []L) time.Duration {
	if len(digest.Entries) == 0 {
		return minDigestInterval
	}
	data, sentCount := digest.Append(nil), 0
	for _, index := range random.Perm(len(neighbors)) {
		if sentCount < digestFanout && neighbors[index].IsResponsive() {
			neighbors[index].Send(link.Control, data)
			sentCount++
		}
	}
	return max(minDigestInterval, digestSpacing*time.Duration(sentCount))
}

// Repair decides from digests when the copy of one feed must pull from a neighbor. The zero value is ready to use.
type Repair[L Link] struct {
	source L
	// sourceWatermark and ownWatermark are what source and this relay had at detectedAt.
	sourceWatermark, ownWatermark wire.Watermark
	detectedAt                    monotonic.Time
}

// HandleDigest records the first neighbor whose watermark is after own.
func (r *Repair[L]) HandleDigest(now monotonic.Time, from L, watermark, own wire.Watermark) {
	if watermark.After(own) && !r.sourceWatermark.After(own) {
		*r = Repair[L]{source: from, sourceWatermark: watermark, ownWatermark: own, detectedAt: now}
	}
}

// TakeSource returns the neighbor that has stayed ahead of own for pullDelay, if there is one.
// A copy that makes progress needs no second source for a backlog of more than maxBacklog records.
func (r *Repair[L]) TakeSource(now monotonic.Time, own wire.Watermark, maxBacklog feed.Position) (source L) {
	if now.Sub(r.detectedAt) < pullDelay {
		return source
	}
	isCatchingUp := own.After(r.ownWatermark) && r.sourceWatermark.Head > own.Head+maxBacklog
	if r.sourceWatermark.After(own) && !isCatchingUp {
		source = r.source
	}
	*r = Repair[L]{}
	return source
}
