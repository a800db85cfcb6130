package router

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
)

// founding is a BeginHistory in progress.
type founding struct {
	router  *Router
	site    string
	caller  string
	command *protocol.BeginHistory
	respond func(*protocol.Response)
	// poll is the survey in progress.
	poll *gatewayPoll
	// planned is nil until the charter is being sent. From then on, the command continues even if it is cancelled.
	planned *charter.Charter
	// deadline is 0 until every voter has stored the charter.
	deadline monotonic.Time
}

func (r *Router) beginHistory(now monotonic.Time, site, caller string, command *protocol.BeginHistory, respond func(*protocol.Response)) (cancel func()) {
	if !command.IsDryRun {
		for _, offered := range command.Rosters {
			r.config.Directory.Update(offered)
		}
	}
	f := &founding{router: r, site: site, caller: caller, command: command, respond: respond}
	if command.Request.Kind == charter.Start {
		f.collectReports(now, now, r.listVoters(site))
	} else {
		f.gatherGateways(now)
	}
	return func() {
		f.respond = func(*protocol.Response) {}
		f.poll.cancel()
	}
}

// gatherGateways finds the gateways that may have a log, and the voters that those logs name.
func (f *founding) gatherGateways(startedAt monotonic.Time) {
	r := f.router
	names := r.listVoters(f.site)
	for _, gateway := range r.config.Directory.ListAllGateways() {
		if gateway.Site == f.site {
			names = append(names, gateway.Name)
		}
	}
	f.poll = r.startPoll(startedAt, f.site, names, &protocol.HealthQuery{IsSurvey: true}, gatherTimeout, func(now monotonic.Time, targets []pollTarget) {
		for _, report := range r.buildSurvey(f.site, targets).Reports {
			names = append(names, report.LogVoters...)
		}
		f.collectReports(now, startedAt, slices.Concat(names, r.listVoters(f.site)))
	})
	f.poll.endsAt = f.poll.deadline
}

// collectReports also asks each connected gateway, which may know a history, a removal or a quorum that no voter does.
func (f *founding) collectReports(now, startedAt monotonic.Time, names []string) {
	r := f.router
	for _, neighbor := range r.peers {
		if neighbor.link.Peer().Role == identity.Gateway && neighbor.link.IsResponsive() {
			names = append(names, neighbor.link.Peer().Name)
		}
	}
	query := &protocol.HealthQuery{IsSurvey: true, IsForPlan: true, QuorumWindow: now.Sub(startedAt)}
	f.poll = r.startPoll(now, f.site, append(names, r.config.Self.Name), query, reportTimeout, f.planCharter)
}

func (f *founding) planCharter(now monotonic.Time, targets []pollTarget) {
	r := f.router
	planned, err := charter.Plan(r.buildSurvey(f.site, targets), f.command.Request, history.ID(r.config.Random.Uint64()|1))
	switch {
	case errors.Is(err, charter.ErrVotersAbsent):
		rejectRequest(f.respond, protocol.Unavailable, "site", err.Error())
	case err != nil:
		rejectRequest(f.respond, protocol.Conflict, "site", err.Error())
	case f.command.IsDryRun:
		f.respond(&protocol.Response{Charter: planned})
	case slices.ContainsFunc(r.foundings, func(other *founding) bool { return other.site == f.site }):
		rejectRequest(f.respond, protocol.Unavailable, "site", fmt.Sprintf("another command is beginning a history of site %s", f.site))
	default:
		planned.Caller, planned.Roster = f.caller, protocol.AddMissingSettings(planned.Roster, r.config.Limits)
		f.planned, r.foundings = planned, append(r.foundings, f)
		r.startPoll(now, f.site, planned.ListVoterNames(), &protocol.AcceptCharter{Charter: *planned}, foundingTimeout, f.checkAcceptances)
	}
}

func (f *founding) checkAcceptances(now monotonic.Time, targets []pollTarget) {
	for _, target := range targets {
		if target.response == nil {
			f.fail(fmt.Sprintf("voter %s did not confirm the charter within %s", target.name, foundingTimeout))
			return
		} else if target.response.Err != nil {
			f.fail(target.response.Err.Detail)
			return
		}
	}
	f.deadline = now.Add(foundingTimeout)
}

// advanceFoundings needs no deadline, because Tick wakes the router.
func (r *Router) advanceFoundings(now monotonic.Time) {
	for _, f := range slices.Clone(r.foundings) {
		switch {
		case f.deadline == 0:
		case history.OfTerm(r.FindLeader(now, f.site).Term) == f.planned.History.Number:
			f.finish(&protocol.Response{Charter: f.planned})
		case now >= f.deadline:
			f.fail(fmt.Sprintf("its voters have the charter, but no leader after %s", foundingTimeout))
		}
	}
}

func (f *founding) fail(cause string) {
	detail := fmt.Sprintf("history %d of site %s has not begun: %s; check `kernwick sites`, and repeat the command if the site has no quorum",
		f.planned.History.Number, f.site, cause)
	f.finish(&protocol.Response{Err: &protocol.Error{Code: protocol.Unavailable, Parameter: "site", Detail: detail}})
}

func (f *founding) finish(response *protocol.Response) {
	f.router.foundings = slices.DeleteFunc(f.router.foundings, func(other *founding) bool { return other == f })
	f.respond(response)
}

// acceptCharter passes a charter that was planned for this process to the replica, which it opens if needed.
func (r *Router) acceptCharter(now monotonic.Time, site string, request *protocol.Request, respond func(*protocol.Response)) (cancel func()) {
	self := request.Operation.(*protocol.AcceptCharter).Charter.FindVoter(r.config.Self.Name)
	if self == nil || self.RunNonce != r.runNonce || r.config.Directory.Get(site) == nil {
		return rejectRequest(respond, protocol.Conflict, "site", fmt.Sprintf("gateway %s has restarted since the survey", r.config.Self.Name))
	}
	if request.Operation.(*protocol.AcceptCharter).Charter.RuleVersion != charter.CurrentRuleVersion {
		return rejectRequest(respond, protocol.Conflict, "site", fmt.Sprintf("gateway %s runs a release with other ledger rules "+
			"than the gateway that got the command; send the command to the former with --api", r.config.Self.Name))
	}
	if err := r.checkImport(site, request.Operation.(*protocol.AcceptCharter).Charter.ImportID); err != nil {
		return rejectRequest(respond, err.Code, err.Parameter, err.Detail)
	}
	if r.findHosted(site) == nil {
		if err := r.openLedger(now, site, r.config.Payloads.Store().ListUnreferenced); err != nil {
			return rejectRequest(respond, protocol.Unavailable, "site", fmt.Sprintf("gateway %s: %v", r.config.Self.Name, err))
		}
	}
	r.needsAdvance = true
	return r.FindReplica(site).Submit(now, request, respond)
}

// restoreRemovals tells each ledger of the removals and revocations that this gateway has seen, and that its roster
// lacks. The leader of the lost history may be the one that answers, so it repeats the call, at doubling intervals.
func (r *Router) restoreRemovals(now monotonic.Time) {
	generation := r.config.Directory.Generation()
	if r.config.Self.Role != identity.Gateway || generation == r.restoredGeneration && now < r.restoreAt {
		return
	}
	r.restoredGeneration, r.restoreAt = generation, monotonic.Never
	for _, site := range r.config.Directory.Rosters() {
		revived := r.config.Directory.ListRevived(site.Site)
		if revived.IsEmpty() {
			continue
		}
		current := r.restorations[site.Site]
		attempt := restorationAttempt{rosterVersion: site.Version, removalCount: revived.Len()}
		if current.attempt != attempt {
			current.attempt, current.interval, current.retryAt = attempt, minRestorationInterval, now
		}
		if now >= current.retryAt {
			if current.cancel != nil {
				current.cancel()
			}
			request := &protocol.Request{Operation: &protocol.RestoreRemovals{Removals: revived}}
			current.cancel = r.Call(now, site.Site, request, func(response *protocol.Response) {
				if response.Err != nil {
					r.config.Logger.Error("cannot restore the removals of a lost history", "site", site.Site, "error", response.Err)
				}
			})
			current.retryAt, current.interval = now.Add(current.interval), min(2*current.interval, maxRestorationInterval)
		}
		r.restorations[site.Site], r.restoreAt = current, min(r.restoreAt, current.retryAt)
	}
}

type restoration struct {
	attempt  restorationAttempt
	cancel   func()
	retryAt  monotonic.Time
	interval time.Duration
}

type restorationAttempt struct {
	rosterVersion uint64
	removalCount  int
}
