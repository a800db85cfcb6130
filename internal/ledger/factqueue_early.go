package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// maxEarlyFactCount bounds leadership.earlyFacts. Relays repeat the further ones.
const maxEarlyFactCount = 4096

// earlyFact may be about a message that is committed and that the leader has not applied. A leader with a slow
// disk applies an entry only after its own sync, so a follower can deliver the message before that.
type earlyFact struct {
	site     string
	fact     receipt.Fact
	isUrgent bool
	// commitIndex is that at the arrival of fact. No relay can have had a message of a later entry.
	commitIndex uint64
}

// retainIfEarly keeps fact for a second merge if it ends after the last applied message of its sender.
func (r *Replica) retainIfEarly(site string, fact *receipt.Fact, isUrgent bool) {
	early, commitIndex := &r.leadership.earlyFacts, r.group.CommitIndex()
	if commitIndex <= r.group.AppliedIndex() || early.Len() >= maxEarlyFactCount {
		return
	}
	if origin := r.state.Senders[fact.Sender]; origin == nil || fact.Last > origin.LastSequence {
		early.Push(earlyFact{site: site, fact: *fact, isUrgent: isUrgent, commitIndex: commitIndex})
	}
}

func (r *Replica) mergeEarlyFacts(now monotonic.Time) {
	for early := &r.leadership.earlyFacts; early.Len() > 0 && early.Items()[0].commitIndex <= r.group.AppliedIndex(); {
		next := early.Pop()
		if target := r.state.FindSite(next.site); target != nil {
			r.queueFact(now, target, next.fact, next.isUrgent)
		}
	}
}
