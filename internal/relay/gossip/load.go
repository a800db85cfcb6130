package gossip

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// minReportedPercent is the load below which no ledger is told.
const minReportedPercent = 50

// reportFeedLoads tells the leaders from which this gateway takes feeds when they must stop publishing to its site.
// A feed is full when all remote feeds together take half of MaxRemoteFeedBytes, and it takes an equal share of
// the other half. So the sum is bounded, and one busy origin cannot exclude the others.
func (g *Gossip) reportFeedLoads(now monotonic.Time) {
	own := g.views[0]
	var totalBytes uint64
	for _, copied := range own.replicaList {
		if copied.key.Origin != own.site {
			totalBytes += own.server.GetMemoryBytes(copied.key.Origin)
		}
	}
	for _, copied := range own.replicaList {
		usedBytes := min(totalBytes, own.server.GetMemoryBytes(copied.key.Origin)*uint64(len(own.replicaList)-1))
		percent := 2 * 100 * usedBytes / g.config.MaxRemoteFeedBytes
		switch upstream := copied.upstream; {
		case copied.key.Origin == own.site || percent < minReportedPercent:
		case upstream.Replica != nil:
			upstream.Replica.ObserveFeedLoad(now, own.site, int(percent))
		case upstream.Term != 0: // Only the link to a leader has a term.
			upstream.Link.Send(link.Control, wire.FeedLoad{Key: copied.key, Percent: uint32(percent)}.Append(nil))
		}
	}
}
