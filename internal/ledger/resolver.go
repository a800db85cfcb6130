package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// One round for one site has at most maxResolveCallCount distinct selectors, from the first maxResolveScanCount messages of its backlogs.
	maxResolveCallCount = 64
	maxResolveScanCount = 4096
	// resolveRetryDelay follows a round in which a call or a proposal failed.
	resolveRetryDelay = 100 * time.Millisecond
)

// EmptySelector matches no member.
const EmptySelector = "!site"

// siteResolver is the leader's effort to freeze the targets of accepted messages in one other site.
type siteResolver struct {
	// isSilent is set from a timeout of a publish until the site's next answer.
	isSilent bool
	// openCount is the number of calls of the current round whose answer is not yet committed.
	openCount int
	cancels   []func()
	retryAt   monotonic.Time
}

// resolveBatch is messages that have the same selectors.
type resolveBatch struct {
	selectors Resolve
	numbers   []uint64
	// needsRoster means that an answer counts only with the roster on which it was given, which tells removed members from former matches.
	needsRoster bool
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
func (r *Replica) ListSitesToResolve(request *Publish) []string {
	return slices.DeleteFunc(r.state.listSitesToResolve(request), r.leadership.isSiteSilent)
}

// MarkSiteSilent makes publishes skip site until it answers again. It requires IsLeader.
func (r *Replica) MarkSiteSilent(site string) { r.leadership.getResolver(site).isSilent = true }

// advanceResolvers starts a round for each unresolved, unverified or silent site that has none in progress. A call has no timeout.
func (r *Replica) advanceResolvers(now monotonic.Time) monotonic.Time {
	deadline := monotonic.Never
	if len(r.state.backlogs)+len(r.state.unverified)+len(r.state.archive.unverifiedPageCounts)+len(r.leadership.resolvers) == 0 {
		return deadline
	}
	for _, target := range r.state.sites {
		if r.state.backlogs[target] == nil && r.state.unverified[target] == nil && r.state.archive.unverifiedPageCounts[target] == 0 && !r.leadership.isSiteSilent(target.name) {
			if idle := r.leadership.resolvers[target.name]; idle != nil && idle.openCount == 0 {
				delete(r.leadership.resolvers, target.name)
			}
			continue
		}
		resolver := r.leadership.getResolver(target.name)
		if resolver.openCount == 0 && now >= resolver.retryAt {
			resolver.cancels = nil
			batches := append(r.state.backlogs.listResolveBatches(target), r.state.unverified.listResolveBatches(target)...)
			batches = append(batches, r.state.archive.listResolveBatches(target)...)
			if len(batches) == 0 {
				// No message waits for the site, but publishes skip it until it has answered.
				batches = []resolveBatch{{selectors: Resolve{To: EmptySelector}}}
			}
			for _, batch := range batches {
				r.startResolveCall(now, resolver, target.name, batch)
			}
		}
		if resolver.openCount == 0 {
			deadline = min(deadline, resolver.retryAt)
		}
	}
	return deadline
}

func (r *Replica) startResolveCall(now monotonic.Time, resolver *siteResolver, site string, batch resolveBatch) {
	resolver.openCount++
	finish := func(monotonic.Time, result) { resolver.openCount-- }
	cancel := r.config.Host.CallLedger(now, site, &Request{Operation: r.NewResolve(site, batch.selectors.To, batch.selectors.Require)}, func(now monotonic.Time, response *Response) {
		if response.Resolved != nil {
			resolver.isSilent = false
			lacksRoster := batch.needsRoster && response.Resolved.RosterVersion > r.state.findSite(site).getRoster().Version
			if len(batch.numbers) > 0 && !r.state.isAnswerOutdated(*response.Resolved) && !lacksRoster && r.proposeCommand(now, &command{Freeze: &freeze{Numbers: batch.numbers, Answer: *response.Resolved}}, finish) == nil {
				return
			}
		}
		resolver.openCount, resolver.retryAt = resolver.openCount-1, now.Add(resolveRetryDelay)
	})
	resolver.cancels = append(resolver.cancels, cancel)
}

// listResolveBatches returns the oldest messages of each sender for which target is unresolved.
func (t backlogTable) listResolveBatches(target *site) (batches []resolveBatch) {
	backlogs := t[target]
	scanCount := max(maxResolveScanCount/max(len(backlogs), 1), 1)
	for _, name := range backlogs.listSenders() {
		for _, item := range backlogs[name][:min(len(backlogs[name]), scanCount)] {
			if current := item.entry.progress.getResolution(); current.searchSite(target) >= 0 {
				batches = addToBatch(batches, current, item.entry.number)
			}
		}
	}
	return batches
}

func addToBatch(batches []resolveBatch, current *resolution, number uint64) []resolveBatch {
	needsRoster := current.isVerification && !current.threshold.requiresAll()
	if index := slices.IndexFunc(batches, func(batch resolveBatch) bool {
		return batch.selectors == current.selectors && batch.needsRoster == needsRoster
	}); index >= 0 {
		batches[index].numbers = append(batches[index].numbers, number)
	} else if len(batches) < maxResolveCallCount {
		batches = append(batches, resolveBatch{selectors: current.selectors, numbers: []uint64{number}, needsRoster: needsRoster})
	}
	return batches
}
