package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/model/limits"
)

// archiver is the leader's search for messages to archive.
type archiver struct {
	// nextNumber is where the next search starts.
	nextNumber uint64
	searchAt   monotonic.Time
	isInFlight bool
}

// proposeArchival archives the oldest messages while the recent ones take more than Limits.MessageCacheBytes.
func (r *Replica) proposeArchival(now monotonic.Time) monotonic.Time {
	search, configured := &r.archiver, &r.config.Limits
	if search.isInFlight || r.state.Recent.MemoryBytes <= configured.MessageCacheBytes || !r.IsLeader() {
		return monotonic.Never
	}
	if now < search.searchAt {
		return search.searchAt
	}
	// With the default limits, that is 2 million messages.
	const maxNarrowCount = 8192
	proposed := &messages.Archival{PageLength: limits.WidenPage(configured.GetPageLength(), len(r.state.Archive.Pages), maxNarrowCount)}
	proposed.Numbers, search.nextNumber = r.state.SelectArchivable(search.nextNumber, r.clock.GetUpper(now))
	if len(proposed.Numbers) > 0 {
		search.isInFlight = r.proposeCommand(now, &fsm.Command{Archival: proposed}, func(monotonic.Time, fsm.Result) { search.isInFlight = false }) == nil
	}
	if len(proposed.Numbers) < messages.MaxArchivalLength || !search.isInFlight {
		search.searchAt = now.Add(archiveInterval)
		return search.searchAt
	}
	return monotonic.Never
}
