package ledger

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// A ledger sees no registration of another site. That site's relays instead forward the Skipped
// claim with which a device withholds its receipt for a retained message. It only postpones an expiry.

// withholdingQueue has what the leader has yet to propose.
type withholdingQueue struct {
	// members is by site.
	members   map[string]memberset.Set
	proposeAt monotonic.Time
}

// queueWithholding ignores a fact that is not Skipped.
func (r *Replica) queueWithholding(target *core.Site, fact *receipt.Fact) {
	if fact.Outcome != receipt.Skipped || target == r.state.Own {
		return
	}
	queue := &r.leadership.withholdings
	if queue.members == nil {
		queue.members = map[string]memberset.Set{}
	}
	queue.members[target.Name] = queue.members[target.Name].Union(fact.Members)
}

func (r *Replica) proposeWithholdings(now monotonic.Time) monotonic.Time {
	queue := &r.leadership.withholdings
	if len(queue.members) == 0 {
		return monotonic.Never
	}
	if now < queue.proposeAt {
		return queue.proposeAt
	}
	var proposed []core.Withholding
	for _, name := range slices.Sorted(maps.Keys(queue.members)) {
		members := queue.members[name]
		for _, known := range r.state.Withholdings {
			if known.Site == name && r.clock.GetUpper(now) < known.ReportedAt+ledgertime.Upper(withholdingRenewalAge) {
				members = members.Difference(known.Members)
			}
		}
		if !members.IsEmpty() {
			proposed = append(proposed, core.Withholding{Site: name, Members: members})
		}
	}
	queue.proposeAt = now.Add(withholdingSpacing)
	if len(proposed) > 0 && r.proposeCommand(now, &fsm.Command{Withholdings: proposed}, nil) != nil {
		return queue.proposeAt
	}
	queue.members = nil
	return monotonic.Never
}
