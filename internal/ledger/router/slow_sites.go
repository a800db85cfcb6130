package router

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// slowSites has, by name, the sites that have timed out in a publication. The ledger skips a silent site only until its next answer, so one
// that answers intermittently would delay most publishes, in every site that they target. Each site that is skipped answers after the acceptance.
type slowSites map[string]slowSite

type slowSite struct {
	timedOutAt, skippedUntil monotonic.Time
}

// recordTimeout takes the start of the publication that timed out. A single outage, however long, never makes a site slow.
func (s slowSites) recordTimeout(now, startedAt monotonic.Time, name string) {
	site, isKnown := s[name]
	if isKnown && startedAt <= site.timedOutAt {
		return
	}
	if isKnown && now.Sub(max(site.timedOutAt, site.skippedUntil)) < repeatedTimeoutInterval {
		site.skippedUntil = now.Add(slowSiteSkipDuration)
	}
	site.timedOutAt = now
	s[name] = site
}

// listAwaitedSites returns the sites whose answers publish waits for. A safety message waits for slow ones too, which saves it a commit.
// So does a publish that would be rejected without them.
func (h *hostedLedger) listAwaitedSites(now monotonic.Time, publish *protocol.Publish) []string {
	return slices.DeleteFunc(h.replica.ListSitesToResolve(publish), func(name string) bool {
		return publish.Priority != message.Safety && now < h.slowSites[name].skippedUntil && !h.replica.RequiresAnswers(publish)
	})
}
