package ledger

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// NewResolve returns the request with which site evaluates the selectors of a publish.
func (r *Replica) NewResolve(site, to, require string) *protocol.Resolve {
	return &protocol.Resolve{To: to, Require: require, KnownMemberCount: len(r.state.FindSite(site).GetRoster().Members)}
}

// siteResolver is the leader's effort to freeze the targets of accepted messages in one other site.
type siteResolver struct {
	// isSilent is set from a timeout of a publish until the site's next answer.
	isSilent bool
	// openCount is the number of calls of the current round whose answer is not yet committed.
	openCount int
	cancels   []func()
	retryAt   monotonic.Time
}

func (l *leadership) getResolver(site string) *siteResolver {
	if l.resolvers[site] == nil {
		l.resolvers[site] = &siteResolver{}
	}
	return l.resolvers[site]
}

func (l *leadership) isSiteSilent(site string) bool {
	return l.resolvers[site] != nil && l.resolvers[site].isSilent
}

func (l *leadership) cancelResolvers() {
	for _, site := range slices.Sorted(maps.Keys(l.resolvers)) {
		for _, cancel := range l.resolvers[site].cancels {
			cancel()
		}
	}
}

// ListSitesToResolve returns the other sites that must evaluate the selectors of request, except those that are silent. It requires IsLeader.
func (r *Replica) ListSitesToResolve(request *protocol.Publish) []string {
	return slices.DeleteFunc(r.state.ListSitesToResolve(request), r.leadership.isSiteSilent)
}

// MarkSiteSilent makes publishes skip site until it answers again. It requires IsLeader.
func (r *Replica) MarkSiteSilent(site string) { r.leadership.getResolver(site).isSilent = true }

// advanceResolvers starts a round for each unresolved, unverified or silent site that has none in progress. A call has no timeout.
func (r *Replica) advanceResolvers(now monotonic.Time) monotonic.Time {
	deadline := monotonic.Never
	if len(r.state.Backlogs)+len(r.state.Unverified)+len(r.state.Archive.UnverifiedPageCounts)+len(r.leadership.resolvers) == 0 {
		return deadline
	}
	for _, target := range r.state.Sites {
		if r.state.Backlogs[target] == nil && r.state.Unverified[target] == nil && r.state.Archive.UnverifiedPageCounts[target] == 0 && !r.leadership.isSiteSilent(target.Name) {
			if idle := r.leadership.resolvers[target.Name]; idle != nil && idle.openCount == 0 {
				delete(r.leadership.resolvers, target.Name)
			}
			continue
		}
		resolver := r.leadership.getResolver(target.Name)
		if resolver.openCount == 0 && now >= resolver.retryAt {
			resolver.cancels = nil
			batches := append(r.state.Backlogs.ListResolveBatches(target), r.state.Unverified.ListResolveBatches(target)...)
			batches = append(batches, r.state.Archive.ListResolveBatches(target)...)
			if len(batches) == 0 {
				// No message waits for the site, but publishes skip it until it has answered.
				batches = []messages.ResolveBatch{{Selectors: protocol.Resolve{To: protocol.EmptySelector}}}
			}
			for _, batch := range batches {
				r.startResolveCall(now, resolver, target.Name, batch)
			}
		}
		if resolver.openCount == 0 {
			deadline = min(deadline, resolver.retryAt)
		}
	}
	return deadline
}

func (r *Replica) startResolveCall(now monotonic.Time, resolver *siteResolver, site string, batch messages.ResolveBatch) {
	resolver.openCount++
	finish := func(monotonic.Time, fsm.Result) { resolver.openCount-- }
	cancel := r.config.Host.CallLedger(now, site, &protocol.Request{Operation: r.NewResolve(site, batch.Selectors.To, batch.Selectors.Require)}, func(now monotonic.Time, response *protocol.Response) {
		if response.Resolved != nil {
			resolver.isSilent = false
			lacksRoster := batch.NeedsRoster && response.Resolved.RosterVersion > r.state.FindSite(site).GetRoster().Version
			if len(batch.Numbers) > 0 && !r.state.IsAnswerOutdated(*response.Resolved) && !lacksRoster && r.proposeCommand(now, &fsm.Command{Freeze: &messages.Freeze{Numbers: batch.Numbers, Answer: *response.Resolved}}, finish) == nil {
				return
			}
		}
		resolver.openCount, resolver.retryAt = resolver.openCount-1, now.Add(resolveRetryDelay)
	})
	resolver.cancels = append(resolver.cancels, cancel)
}
