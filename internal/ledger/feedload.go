package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/message"
)

// feedLoad is a target site's last report of how much of their memory for this ledger's feed its relays use.
type feedLoad struct {
	percent    int
	reportedAt monotonic.Time
}

// ObserveFeedLoad records a report of site. It lapses unless it is repeated, so a site that is cut off blocks no publish.
func (r *Replica) ObserveFeedLoad(now monotonic.Time, site string, percent int) {
	if r.leadership != nil && r.state.FindSite(site) != nil {
		r.leadership.feedLoads[site] = feedLoad{percent: percent, reportedAt: now}
	}
}

// listFullSites returns, in order, the sites that have no room for a message of priority.
func (r *Replica) listFullSites(now monotonic.Time, priority message.Priority) (sites []string) {
	maxPercent := 100
	if priority != message.Safety {
		maxPercent -= r.config.Limits.SafetyReservePercent
	}
	for site, load := range r.leadership.feedLoads {
		if load.percent >= maxPercent && isRecent(now, load.reportedAt) {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	return sites
}
