package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// nameCheckRound asks every other site once whether it has imported the unchecked names. A call has no timeout,
// so a silent site stalls the round at no cost.
type nameCheckRound struct {
	check   *protocol.RosterCheck
	answers []protocol.SiteTargets
	// openCount is the number of calls and proposals without a result.
	openCount int
	cancels   []func()
	// endsAt follows the last result, so that gossip can bring the rosters which the answers name.
	endsAt monotonic.Time
}

func (n *nameCheckRound) recordResult(now monotonic.Time) {
	n.openCount, n.endsAt = n.openCount-1, now.Add(nameCheckInterval)
}

func (n *nameCheckRound) cancelCalls() {
	for _, cancel := range n.cancels {
		cancel()
	}
}

// advanceNameCheck runs rounds while the state has unchecked names, and commits each that succeeds.
func (r *Replica) advanceNameCheck(now monotonic.Time) monotonic.Time {
	round := &r.leadership.nameCheck
	if len(r.state.UncheckedNames) > 0 && round.openCount == 0 && now >= round.endsAt {
		if round.check != nil && r.state.HasAnsweredRosters(round.answers) {
			r.proposeNameCheck(now, round)
		} else {
			r.startNameCheck(now, round)
		}
	}
	if len(r.state.UncheckedNames) == 0 || round.openCount > 0 {
		return monotonic.Never
	}
	return round.endsAt
}

func (r *Replica) startNameCheck(now monotonic.Time, round *nameCheckRound) {
	*round = nameCheckRound{check: r.state.NewRosterCheck(), endsAt: now.Add(nameCheckInterval)}
	for _, other := range r.state.Sites {
		if other == r.state.Own {
			continue
		}
		round.openCount++
		cancel := r.config.Host.CallLedger(now, other.Name, &protocol.Request{Operation: round.check}, func(now monotonic.Time, response *protocol.Response) {
			if response.Resolved != nil {
				round.answers = append(round.answers, *response.Resolved)
			}
			round.recordResult(now)
		})
		round.cancels = append(round.cancels, cancel)
	}
}

func (r *Replica) proposeNameCheck(now monotonic.Time, round *nameCheckRound) {
	command := &fsm.Command{RosterCheck: round.check}
	*round = nameCheckRound{openCount: 1}
	if r.proposeCommand(now, command, func(now monotonic.Time, _ fsm.Result) { round.recordResult(now) }) != nil {
		round.recordResult(now)
	}
}

func (s submission) submitRosterCheck(check *protocol.RosterCheck) *protocol.Error {
	return s.answerQuery(func(_ monotonic.Time, response *protocol.Response) {
		response.Resolved, response.Err = s.state.AnswerRosterCheck(check)
	})
}
