package router

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// surveyTimeout is how long a report of a site's health waits for a voter.
	surveyTimeout = 400 * time.Millisecond
	// recoverySurveyTimeout is longer, because a recovery discards the log of a voter that does not answer.
	recoverySurveyTimeout = 3 * time.Second
)

// survey asks each voter of a site about itself, which needs no leader.
type survey struct {
	callID uint64
	health ledger.Health
	// askedLinks has the link on which each of health.Voters was asked, or nil.
	askedLinks []*link.Link
	dialSet    dial.Set
	deadline   monotonic.Time
	// quorumWindow is that of the query, and witness a gateway that has heard of a quorum within it.
	quorumWindow time.Duration
	witness      string
	// finish is nil once the survey is cancelled.
	finish func(now monotonic.Time, health *ledger.Health)
}

func (r *Router) startSurvey(now monotonic.Time, site string, timeout time.Duration, finish func(monotonic.Time, *ledger.Health)) (cancel func()) {
	directory := r.config.Directory
	names := directory.Get(site).ListVoterNames(directory.Rosters())
	if replica := r.FindReplica(site); replica != nil {
		names = slices.Concat(names, replica.Voters())
	}
	started := r.addSurvey(now, site, names, timeout, finish)
	return func() { started.finish = nil }
}

func (r *Router) addSurvey(now monotonic.Time, site string, names []string, timeout time.Duration, finish func(monotonic.Time, *ledger.Health)) *survey {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	r.lastID++
	started := &survey{
		callID: r.lastID, health: ledger.Health{Site: site}, askedLinks: make([]*link.Link, len(names)), deadline: now.Add(timeout), finish: finish,
	}
	for _, name := range names {
		started.health.Voters = append(started.health.Voters, ledger.VoterHealth{Name: name})
	}
	r.config.Pool.Update(now, &started.dialSet, r.config.Directory.ListGateways(names))
	r.surveys, r.needsAdvance = append(r.surveys, started), true
	return started
}

func (r *Router) advanceSurveys(now monotonic.Time) {
	// finish may start another survey.
	for _, current := range slices.Clone(r.surveys) {
		if current.finish != nil && !r.askVoters(now, current) && now < current.deadline {
			continue
		}
		r.surveys = slices.DeleteFunc(r.surveys, func(other *survey) bool { return other == current })
		r.config.Pool.Update(now, &current.dialSet, nil)
		if current.finish != nil {
			setLags(current.health.Voters)
			current.finish(now, &current.health)
		}
	}
}

// askVoters sends the request on each new link, and reports whether every voter has answered.
func (r *Router) askVoters(now monotonic.Time, current *survey) bool {
	site, voters := current.health.Site, current.health.Voters
	for i, voter := range voters {
		if voter.Name == r.config.Self.Name {
			voters[i] = r.describeOwnReplica(now, site)
		} else if target := r.config.Pool.Find(voter.Name); target != nil && target != current.askedLinks[i] {
			current.askedLinks[i] = target
			request := ledger.EncodeRequest(&ledger.Request{Operation: &ledger.HealthQuery{IsSurvey: true, QuorumWindow: current.quorumWindow}})
			r.sendEnvelope(target, link.Control, wire.TypeCall, wire.Envelope{Site: site, Call: current.callID, Body: request})
		}
	}
	return !slices.ContainsFunc(voters, func(voter ledger.VoterHealth) bool { return !voter.Reachable })
}

func (r *Router) describeOwnReplica(now monotonic.Time, site string) ledger.VoterHealth {
	health := ledger.VoterHealth{Name: r.config.Self.Name, Reachable: true, Recovering: true}
	if hosted := r.findHosted(site); hosted != nil {
		progress := hosted.replica.GetProgress(now)
		health.LastTerm, health.LastIndex, health.StorageFailed = progress.LastTerm, progress.LastIndex, progress.IsStorageFailed
		health.MissingBytes = hosted.holdings.missingBytes
		health.Recovering = !progress.IsCurrent || health.MissingBytes > 0
	}
	return health
}

// handleSurveyReply takes any reply as proof that the voter runs.
func (r *Router) handleSurveyReply(from *link.Link, reply wire.Envelope) error {
	for _, current := range r.surveys {
		index := slices.Index(current.askedLinks, from)
		if current.callID != reply.Call || index < 0 {
			continue
		}
		response, err := ledger.DecodeResponse(reply.Body)
		if err != nil {
			return err
		}
		if response.Err != nil && response.Err.Code == ledger.Conflict {
			current.witness = from.Peer().Name
		}
		voter := &current.health.Voters[index]
		if response.Health != nil && len(response.Health.Voters) == 1 {
			*voter = response.Health.Voters[0]
		}
		voter.Name, voter.Reachable = from.Peer().Name, true
	}
	return nil
}

// RecordConfirmation notes that the leader of site had a quorum at confirmedAt.
func (r *Router) RecordConfirmation(site string, confirmedAt monotonic.Time) {
	if r.confirmedAt == nil {
		r.confirmedAt = map[string]monotonic.Time{}
	}
	r.confirmedAt[site] = max(r.confirmedAt[site], confirmedAt)
}

// findQuorumWitness calls finish with a gateway, this one or a connected one, that has heard of a quorum of site after since, or with "".
func (r *Router) findQuorumWitness(now, since monotonic.Time, site string, finish func(now monotonic.Time, witness string)) (cancel func()) {
	var names []string
	for _, neighbor := range r.peers {
		if neighbor.link.Peer().Role == identity.Gateway && neighbor.link.IsResponsive() {
			names = append(names, neighbor.link.Peer().Name)
		}
	}
	var started *survey
	started = r.addSurvey(now, site, names, surveyTimeout, func(now monotonic.Time, _ *ledger.Health) {
		if r.confirmedAt[site] > since {
			started.witness = r.config.Self.Name
		}
		finish(now, started.witness)
	})
	started.quorumWindow = now.Sub(since)
	return func() { started.finish = nil }
}

// startRecovery forces a recovery with every voter that answers a survey.
func (r *Router) startRecovery(now monotonic.Time, site string, request ledger.Request, respond func(*ledger.Response)) (cancel func()) {
	replica := r.FindReplica(site)
	if replica == nil || !slices.Contains(replica.Voters(), r.config.Self.Name) {
		return rejectRequest(respond, ledger.Invalid, "site",
			fmt.Sprintf("gateway %s is not a voter of site %q; send the recovery to a surviving voter", r.config.Self.Name, site))
	}
	var cancelStep func()
	requestedAt := now
	forceRecovery := func(now monotonic.Time, health *ledger.Health, witness string) {
		if leader, _ := replica.Leader(); leader == "" && witness != "" {
			rejectRequest(respond, ledger.Conflict, "site", fmt.Sprintf("the ledger of site %s still has a quorum, which %s hears through a relay; "+
				"a recovery would fork it, so reconnect the voters or stop them", site, witness))
			return
		}
		survivors, err := ledger.SelectSurvivors(health.Voters)
		if err != nil {
			respond(&ledger.Response{Err: err})
			return
		}
		request.Operation = &ledger.Recover{Survivors: slices.Concat(survivors, request.Operation.(*ledger.Recover).Survivors)}
		cancelStep = replica.Submit(now, &request, func(response *ledger.Response) {
			if response.Err == nil {
				response.Health = health
			}
			respond(response)
		})
	}
	cancelStep = r.startSurvey(now, site, recoverySurveyTimeout, func(now monotonic.Time, health *ledger.Health) {
		cancelStep = r.findQuorumWitness(now, requestedAt, site, func(now monotonic.Time, witness string) { forceRecovery(now, health, witness) })
	})
	return func() { cancelStep() }
}

// setLags measures each log that is known against the best one.
func setLags(voters []ledger.VoterHealth) {
	for i, voter := range voters {
		if best := slices.MaxFunc(voters, ledger.CompareLogs); voter.Reachable {
			voters[i].Lag = best.LastIndex - min(voter.LastIndex, best.LastIndex)
		}
	}
}
