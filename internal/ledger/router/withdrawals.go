package router

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// withdrawalWait is another gateway's question whether this one has stored a withdrawal. A poll sends no cancellation, so it has a deadline.
type withdrawalWait struct {
	withdrawal roster.Withdrawal
	deadline   monotonic.Time
	respond    func(*protocol.Response)
}

// surveyWithdrawal asks every gateway of the fleet to confirm query.Withdrawal, which needs no leader.
func (r *Router) surveyWithdrawal(now monotonic.Time, site string, query *protocol.HealthQuery, respond func(*protocol.Response)) (cancel func()) {
	var names []string
	for _, gateway := range r.config.Directory.ListAllGateways() {
		names = append(names, gateway.Name)
	}
	return r.startPoll(now, site, names, query, protocol.WithdrawalTimeout, func(_ monotonic.Time, targets []pollTarget) {
		health := &protocol.Health{Site: site}
		for _, target := range targets {
			if target.response != nil && target.response.Health != nil && slices.Contains(target.response.Health.ConfirmingGateways, target.name) {
				health.ConfirmingGateways = append(health.ConfirmingGateways, target.name)
			}
		}
		respond(&protocol.Response{Health: health})
	}).cancel
}

// awaitWithdrawal responds once this gateway has stored withdrawal, or without a confirmation after protocol.WithdrawalTimeout.
func (r *Router) awaitWithdrawal(now monotonic.Time, withdrawal roster.Withdrawal, respond func(*protocol.Response)) (cancel func()) {
	wait := &withdrawalWait{withdrawal: withdrawal, deadline: now.Add(protocol.WithdrawalTimeout), respond: respond}
	r.withdrawalWaits = append(r.withdrawalWaits, wait)
	return func() { wait.respond = func(*protocol.Response) {} }
}

func (r *Router) tickWithdrawalWaits(now monotonic.Time) {
	waits := r.withdrawalWaits
	r.withdrawalWaits = nil
	for _, wait := range waits {
		switch {
		case wait.withdrawal.IsEncodedIn(r.config.ListStoredRosters()):
			wait.respond(&protocol.Response{Health: &protocol.Health{ConfirmingGateways: []string{r.config.Self.Name}}})
		case now >= wait.deadline:
			wait.respond(&protocol.Response{Health: &protocol.Health{}})
		default:
			r.withdrawalWaits = append(r.withdrawalWaits, wait)
		}
	}
}
