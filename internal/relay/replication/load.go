package replication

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
func (r *Replicator) reportFeedLoads(now monotonic.Time) {
	own := r.views[0]
	var totalBytes uint64
	for _, replica := range own.replicaList {
		if replica.key.Origin != own.site {
			totalBytes += own.server.GetMemoryBytes(replica.key.Origin)
		}
	}
	for _, replica := range own.replicaList {
		usedBytes := min(totalBytes, own.server.GetMemoryBytes(replica.key.Origin)*uint64(len(own.replicaList)-1))
		percent := 2 * 100 * usedBytes / r.config.MaxRemoteFeedBytes
		switch upstream, ledger := replica.upstream, r.config.Ledgers.FindHosted(replica.key.Origin); {
		case replica.key.Origin == own.site || percent < minReportedPercent:
		case upstream.IsLocal && ledger != nil:
			ledger.ObserveFeedLoad(now, own.site, int(percent))
		case upstream.Link != nil && upstream.Term != 0:
			upstream.Link.Send(link.Control, wire.FeedLoad{Key: replica.key, Percent: uint32(percent)}.Append(nil))
		}
	}
}
