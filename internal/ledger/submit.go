package ledger

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// call is a request in progress.
type call struct {
	// respond is nil once the call has ended or is cancelled.
	respond func(*Response)
	// release, if set, unregisters a watch.
	release func()
}

func (c *call) isActive() bool { return c.respond != nil }

func (c *call) sendResponse(response *Response) {
	respond := c.respond
	if !response.More {
		c.cancelCall()
	}
	if respond != nil {
		respond(response)
	}
}

func (c *call) sendError(err *Error) { c.sendResponse(&Response{Err: err}) }

func (c *call) cancelCall() {
	release := c.release
	c.respond, c.release = nil, nil
	if release != nil {
		release()
	}
}

// Submit starts request, which it does not modify. It calls respond, possibly before it
// returns, until a response has More unset or cancel is called. Cancelling does not undo a mutation.
func (r *Replica) Submit(now monotonic.Time, request *Request, respond func(*Response)) (cancel func()) {
	c := &call{respond: respond}
	switch {
	case request.Recover != nil:
		r.forceRecovery(now, request, c)
	case request.Audit != nil:
		r.readAuditLog(request.Audit, c)
	case !r.IsLeader():
		c.sendError(r.newNotLeaderError())
	case request.Ping != nil:
		c.sendResponse(&Response{Time: r.readTime(now)})
	case request.Members != nil && request.Members.PresenceOnly:
		r.answerQuery(now, now, request, c)
	case request.FeedWitness != nil && request.FeedWitness.Starts != nil:
		c.sendResponse(&Response{Time: r.observeStarts(now, request.FeedWitness.Starts), Duplicates: r.state.members.duplicates.Clone()})
	case request.FeedWitness != nil:
		r.checkWitnessedFeed(now, request.FeedWitness, c)
	case r.deferWatch(now, request, c):
	case request.isQuery():
		r.readLinearizably(now, c.sendError, func(confirmedAt monotonic.Time) { r.answerQuery(confirmedAt, now, request, c) })
	default:
		if err := r.submitMutation(now, request, c); err != nil {
			c.sendError(err)
		}
	}
	return c.cancelCall
}

func (r *Request) isQuery() bool {
	return r.Resolve != nil || r.Status != nil || r.List != nil || r.Peers != nil || r.Events != nil ||
		r.Clearance != nil || r.Zones != nil || r.Members != nil || r.Health != nil
}

// getWatchQuery returns nil unless r is a watch of a message's status or peers.
func (r *Request) getWatchQuery() *StatusQuery {
	switch {
	case r.Events != nil:
		return &StatusQuery{ID: r.Events.ID}
	case r.Status != nil && r.Status.Watch:
		return r.Status
	default:
		return nil
	}
}

// readLinearizably calls read once the state holds everything that was committed before now.
func (r *Replica) readLinearizably(now monotonic.Time, fail func(*Error), read func(now monotonic.Time)) {
	lead := r.leadership
	r.hasNewWork = true
	r.group.Read(now, func(now monotonic.Time, err error) {
		switch {
		case err != nil:
			fail(r.convertGroupError(err))
		case r.leadership != lead:
			fail(r.newNotLeaderError())
		default:
			read(now)
		}
	})
}

func (r *Replica) submitMutation(now monotonic.Time, request *Request, c *call) *Error {
	prepared, err := prepareMutation(request, r.config.Site, &r.config.Limits)
	if err != nil && !r.isRejectedByOwnLimits(prepared) {
		return err
	}
	propose := r.proposeCommand
	proposed := command{Request: prepared}
	switch {
	case err != nil:
		proposed.Rejection, err = err, nil
	case prepared.Publish != nil:
		if _, err = r.state.parseSelection(prepared.Publish.To, prepared.Publish.Require); err == nil {
			return r.admitPublish(now, prepared, c)
		}
	case prepared.CloseZone != nil || prepared.ReleaseZone != nil:
		prepared.Nonce = cmp.Or(prepared.Nonce, r.config.Random.Uint64())
		proposed.Capacity, err = r.state.computeCapacity(&r.config.Limits, message.Safety), r.state.checkUpgraded("changing a zone")
	case prepared.Register != nil:
		registration := *prepared.Register
		for _, id := range registration.Resolved {
			r.checkWitnessedMessage(now, id, r.state.own, memberset.Of(registration.Member))
		}
		registration.FollowsRecentStart = r.mayStillRun(now, registration.Member)
		registration.Resolved, prepared.Register = nil, &registration
	case prepared.SetSettings != nil:
		err = r.state.checkUpgraded("changing the settings")
	case prepared.Remove != nil:
		err = cmp.Or(r.checkWorkingQuorumWithout(now, prepared.Remove.Name), r.checkVoterRemoval(now, prepared.Remove.Name))
		if prepared.Remove.IsOffSite {
			err = cmp.Or(err, r.state.checkUpgraded("off_site"))
		}
	case prepared.SetVoters != nil:
		prepared.SetVoters, err = r.planVoterChange(prepared.SetVoters.Names)
		propose = r.proposeVoterChange
	}
	if err != nil {
		return err
	}
	return propose(now, &proposed, func(now monotonic.Time, outcome result) { r.answerMutation(now, prepared, c, outcome) })
}

func (r *Replica) answerMutation(now monotonic.Time, request *Request, c *call, outcome result) {
	if outcome.err != nil {
		c.sendResponse(&Response{Err: outcome.err, IsRecorded: outcome.err.Code != NotLeader && outcome.err.Code != Unavailable})
		return
	}
	r.auditMutation(request)
	c.sendResponse(r.describeResult(now, request, outcome))
}

// checkWorkingQuorumWithout complements state.checkQuorumsWithout with what only the leader knows.
func (r *Replica) checkWorkingQuorumWithout(now monotonic.Time, name string) *Error {
	voters := slices.DeleteFunc(r.group.GetHealth(now), func(voter consensus.VoterHealth) bool { return voter.IsLearner })
	_, isEnrolled := r.Roster().Find(name)
	if !isEnrolled || !slices.ContainsFunc(voters, func(voter consensus.VoterHealth) bool { return voter.Name == name }) {
		return nil
	}
	workingCount := 0
	for _, voter := range voters {
		if voter.Name != name && (voter.IsLeader || voter.IsReachable) && !voter.IsRecovering && !voter.IsStorageFailed {
			workingCount++
		}
	}
	return checkQuorum(name, r.config.Site, workingCount, len(voters))
}

func (r *Replica) describeResult(now monotonic.Time, request *Request, outcome result) *Response {
	response := &Response{Registered: outcome.registered}
	if request.CloseZone != nil {
		response.ClosureID = formatClosureID(request.Nonce)
	}
	if outcome.entry != nil {
		response.Status = r.state.getStatus(outcome.entry)
		response.Status.Replayed = outcome.isReplay
	}
	if request.SetPositions != nil {
		response.Time, response.Lapsed = r.readTime(now), r.state.listLapsedRobots(r.clock.getUpper(now))
	}
	if outcome.memberName != "" {
		if index, found := r.state.own.index.FindLatest(outcome.memberName); found {
			response.Member = new(r.state.describeMember(index, r.clock.getUpper(now)))
			r.addPresence(now, response.Member)
		}
	}
	return response
}

// auditMutation logs who changed the membership, ended a retention or overrode a clearance.
func (r *Replica) auditMutation(request *Request) {
	logger, caller := r.config.Logger, request.Caller
	switch {
	case request.Immobilize != nil:
		logger.Warn("audit: immobilize", "caller", caller, "name", request.Immobilize.Name,
			"duration", request.Immobilize.Duration, "reason", request.Immobilize.Reason)
	case request.Expire != nil:
		logger.Info("audit: expire", "caller", caller, "id", request.Expire.ID.String())
	case request.Enroll != nil:
		logger.Info("audit: enroll", "caller", caller, "name", request.Enroll.Name, "role", request.Enroll.Role.String())
	case request.Remove != nil:
		logger.Info("audit: remove", "caller", caller, "name", request.Remove.Name)
	case request.SetLabels != nil:
		logger.Info("audit: set labels", "caller", caller, "name", request.SetLabels.Name)
	case request.SetSettings != nil:
		logger.Info("audit: set settings", "caller", caller, "settings", r.state.getSettings().String())
	case request.SetVoters != nil:
		logger.Info("audit: set voters", "caller", caller, "voters", request.SetVoters.Names)
	case request.AddSite != nil:
		logger.Info("audit: add site", "caller", caller, "site", request.AddSite.Roster.Site)
	case request.RevokeToken != nil:
		logger.Info("audit: revoke token", "caller", caller, "id", request.RevokeToken.ID)
	}
}

func (r *Replica) forceRecovery(now monotonic.Time, request *Request, c *call) {
	names := slices.Compact(slices.Sorted(slices.Values(append([]string{r.config.Self}, request.Recover.Survivors...))))
	rosters := r.listKnownRosters()
	for _, name := range names {
		if home, index := roster.FindMember(name, rosters); home == nil || home.Members[index].Role != identity.Gateway {
			c.sendError(errorf(Invalid, "survivors", "survivor %q is not an enrolled gateway", name))
			return
		}
	}
	r.config.Logger.Warn("audit: force recovery", "caller", request.Caller, "survivors", names)
	r.hasNewWork, r.recoveryCaller = true, request.Caller
	r.group.ForceRecovery(now, r.describeVoters(names), func(_ monotonic.Time, err error) {
		c.sendResponse(&Response{Err: newError(Conflict, "", err)})
	})
}

// listKnownRosters returns the newest roster of each site, committed or not.
func (r *Replica) listKnownRosters() []*roster.Roster {
	rosters := r.state.listRosters()
	rosters = slices.DeleteFunc(rosters, func(known *roster.Roster) bool { return roster.FindSite(known.Site, r.offeredRosters) != nil })
	return append(rosters, r.offeredRosters...)
}

func (r *Replica) describeVoters(names []string) []consensus.Voter {
	own := cmp.Or(roster.FindSite(r.config.Site, r.listKnownRosters()), r.Roster())
	voters := make([]consensus.Voter, len(names))
	for i, name := range names {
		_, isLocal := own.Find(name)
		voters[i] = consensus.Voter{Name: name, IsRemote: !isLocal}
	}
	return voters
}
