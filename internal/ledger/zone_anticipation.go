package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// The start of a clear period is proposed right behind the receipts that cause it, so that one round of consensus commits both.
// The log's order makes its commit imply theirs. No caller is told the anticipated result: each answer is evaluated on the committed state.

// proposedConfirmation has the robots that confirm the state with sequence once the command with proposal is applied.
type proposedConfirmation struct {
	proposal, sequence uint64
	robots             memberset.Set
}

// noteProposedFact precedes the proposal of fact, which is about members of target.
func (r *Replica) noteProposedFact(target *core.Site, fact *receipt.Fact) {
	if target != r.state.Own {
		return
	}
	if robots := r.state.SelectStateConfirmers(fact); !robots.IsEmpty() {
		periods := &r.leadership.clearPeriods
		periods.confirmations = append(periods.confirmations, proposedConfirmation{proposal: r.leadership.lastProposal + 1, sequence: fact.Last, robots: robots})
	}
}

// anticipateClearPeriods follows the proposal of facts.
func (r *Replica) anticipateClearPeriods(now monotonic.Time) {
	lead, periods := r.leadership, &r.leadership.clearPeriods
	periods.confirmations = slices.DeleteFunc(periods.confirmations, func(c proposedConfirmation) bool {
		return c.proposal > lead.lastProposal || len(lead.proposals) == 0 || c.proposal < lead.proposals[0].number
	})
	for i := 0; i < len(r.state.Zones.Zones) && len(periods.confirmations) > 0; i++ {
		z := &r.state.Zones.Zones[i]
		blockers := periods.blockers[z.Name]
		if !z.IsClosed() || len(blockers) == 0 {
			continue
		}
		var confirmed memberset.Set
		for _, c := range periods.confirmations {
			if c.sequence >= z.FirstSequence {
				confirmed.AddAll(c.robots)
			}
		}
		if slices.ContainsFunc(blockers, func(robot protocol.BlockingRobot) bool { return !confirmed.Contains(robot.Index) }) {
			continue
		}
		clearance, changeAt := r.state.PredictZoneClearance(z.Name, confirmed, now, r.clock.GetUpper(now), r.bindIsHeard(now))
		if r.applySiteCauses(now, clearance, changeAt); clearance.Clear && r.recordClearPeriod(now, z, protocol.LevelDelivered, clearance) == nil {
			period := periods.findPeriod(z, protocol.LevelDelivered)
			period.isAnticipated = !period.isCommitted
			delete(periods.blockers, z.Name)
		}
	}
}
