package replication

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// confirmations has the requests for confirmations of a ledger outside its heartbeats.
type confirmations struct {
	requestedSites []string
	nextRequestAt  monotonic.Time
	// count increases whenever a view has become more current.
	count uint64
}

// RequestConfirmation makes the leader of site confirm its leadership soon after now.
func (r *Replicator) RequestConfirmation(now monotonic.Time, site string) {
	c := &r.confirmations
	if !slices.Contains(c.requestedSites, site) {
		c.requestedSites = append(c.requestedSites, site)
	}
	c.nextRequestAt = max(c.nextRequestAt, now.Add(minConfirmationDelay))
}

func (r *Replicator) handlePoll(now monotonic.Time, sender *peer, poll wire.FeedPoll) error {
	if ledger := r.config.Ledgers.FindHosted(poll.Site); poll.IsUrgent && ledger != nil && ledger.IsLeader() {
		r.RequestConfirmation(now, poll.Site)
	}
	return sender.handlePoll(now, poll)
}

// GetConfirmationCount increases whenever the devices of a site can get a lower age.
func (r *Replicator) GetConfirmationCount() uint64 { return r.confirmations.count }

// GetConfirmationDeadline returns when Advance must pass on a request.
func (r *Replicator) GetConfirmationDeadline() monotonic.Time {
	if len(r.confirmations.requestedSites) == 0 {
		return monotonic.Never
	}
	return r.confirmations.nextRequestAt
}

func (r *Replicator) requestConfirmations(now monotonic.Time) (deadline monotonic.Time) {
	c := &r.confirmations
	if deadline := r.GetConfirmationDeadline(); now < deadline {
		return deadline
	}
	for _, site := range c.requestedSites {
		if ledger := r.config.Ledgers.FindHosted(site); ledger != nil && ledger.IsLeader() {
			ledger.ConfirmLeadership(now)
		} else {
			r.config.Overlay.PollLeader(now, site)
		}
	}
	c.requestedSites, c.nextRequestAt = c.requestedSites[:0], now.Add(minConfirmationInterval)
	return now // The ledgers must be advanced again.
}
