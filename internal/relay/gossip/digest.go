package gossip

import (
	"fmt"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// A round sends a digest to digestFanout neighbors, and lasts digestSpacing for each one, but at least minDigestInterval.
	digestFanout      = 6
	digestSpacing     = 200 * time.Millisecond
	minDigestInterval = 400 * time.Millisecond
	// pullDelay gives a push that is already on its way time to arrive, so that a pull does not duplicate it.
	pullDelay = 300 * time.Millisecond
)

// missingRecords notes that a neighbor had records that this relay lacked.
type missingRecords struct {
	link      *link.Link
	watermark wire.Watermark
	// ownWatermark is what this relay had at noticedAt.
	ownWatermark wire.Watermark
	noticedAt    monotonic.Time
}

// sendDigests sends the watermarks of the own site's feeds to random neighbors in that site.
func (g *Gossip) sendDigests() (sentCount int) {
	var digest wire.Digest
	for _, copied := range g.views[0].replicaList {
		if copied.feed.Head() > 0 && !copied.isLoading() {
			digest.Entries = append(digest.Entries, wire.DigestEntry{Origin: copied.key.Origin, Watermark: wire.GetWatermark(copied.feed)})
		}
	}
	if len(digest.Entries) == 0 {
		return 0
	}
	encoded := digest.Append(nil)
	for _, index := range g.random.Perm(len(g.peers)) {
		if neighbor := g.peers[index].link; sentCount < digestFanout && neighbor.Peer().Site == g.config.Self.Site && neighbor.IsResponsive() {
			neighbor.Send(link.Control, encoded)
			sentCount++
		}
	}
	return sentCount
}

func (g *Gossip) handleDigest(now monotonic.Time, from *link.Link, digest wire.Digest) error {
	if from.Peer().Site != g.config.Self.Site {
		return fmt.Errorf("digest from %s, which is not in site %s", from.Peer().Name, g.config.Self.Site)
	}
	for _, entry := range digest.Entries {
		copied := g.views[0].replicas[entry.Origin]
		if copied == nil {
			continue
		}
		if own := wire.GetWatermark(copied.feed); entry.Watermark.After(own) && !copied.missing.watermark.After(own) {
			copied.missing = missingRecords{link: from, watermark: entry.Watermark, ownWatermark: own, noticedAt: now}
		}
	}
	return nil
}

// repairReplica pulls from a neighbor that has stayed ahead, and serves the deferred requests of a replica.
func (g *Gossip) repairReplica(now monotonic.Time, repaired *replica) {
	if ahead := repaired.missing; ahead.link != nil && now.Sub(ahead.noticedAt) >= pullDelay {
		repaired.missing = missingRecords{}
		// A long catch-up that makes progress needs no second source.
		own := wire.GetWatermark(repaired.feed)
		isCatchingUp := own.After(ahead.ownWatermark) && (repaired.isLoading() || ahead.watermark.Head > own.Head+maxLiveBacklog)
		if ahead.watermark.After(own) && !isCatchingUp && ahead.link != repaired.upstream.Link {
			g.sendSubscribe(repaired, ahead.link)
		}
	}
	if repaired.needsSubscribe {
		repaired.needsSubscribe = false
		g.sendSubscribe(repaired, repaired.upstream.Link)
	}
	if repaired.needsResend {
		g.resendReceipts(now, repaired)
	}
}
