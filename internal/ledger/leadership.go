package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/ledger/admission"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
	"github.com/kernwick/kernwick/internal/ledger/distribution"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/messagewatch"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/ledger/readgate"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// maxRostersInFlight keeps a burst of rosters from filling the group's queue.
const maxRostersInFlight = 8

// leadership is the state of one period in which this replica leads.
type leadership struct {
	// proposals has those that are not yet applied, in order.
	proposals    []proposal
	lastProposal uint64
	// retryAt suspends the leader's own proposals while the group is busy.
	retryAt monotonic.Time
	// rostersInFlight names the sites whose roster is proposed and not yet applied.
	rostersInFlight                                        []string
	isEpochInFlight, isTickInFlight, isRemovalStepInFlight bool
	nextRemovalStepAt                                      monotonic.Time
	startedAt                                              monotonic.Time
	// challengeWatches are the calls of WatchClockChallenges.
	challengeWatches []*protocol.Call
	// voterChangesInFlight counts the commands with SetVoters that are proposed and not yet applied.
	voterChangesInFlight int
	// exclusions has the voters that ExcludeVoter has named, and removalsInFlight the name in each Remove that is proposed and not yet applied.
	exclusions       []*voterExclusion
	removalsInFlight []string
	// finishedRosterVersion is the last roster for which finishVoterChange has made its proposal.
	finishedRosterVersion uint64
	// haltsInFlight counts the commands with evidence that are proposed and not yet applied.
	haltsInFlight int
	// isCheckingRoster means that checkGossipedRoster waits for a read.
	isCheckingRoster bool
	// rosterComparisons is by site.
	rosterComparisons map[string]core.RosterComparison

	urgentFacts, ordinaryFacts factQueue
	earlyFacts                 queue.Queue[earlyFact]
	appliedFacts               appliedFactQueue
	withholdings               withholdingQueue
	watches                    messagewatch.Table
	reads                      readgate.Gate
	clearance                  clearanceWatches
	clearPeriods               clearPeriods
	uptime                     leaderUptime
	deferredWatches            deferredWatches
	order                      publishOrder
	reports                    reportQueue
	admission                  admission.Controller
	// feedLoads and resolvers are by target site.
	feedLoads map[string]feedLoad
	resolvers map[string]*siteResolver
	nameCheck nameCheckRound
	// payloadStoreFailedAt has the time of each voter's latest report of that failure.
	payloadStoreFailedAt map[string]monotonic.Time
	locks                lockMonitor
	registrations        heldRegistrations
	memberChanges        admission.MemberChangeQueue
	distributor          *distribution.Distributor
}

type proposal struct {
	number uint64
	// finish receives the result, or a NotLeader error. It may be nil.
	finish func(now monotonic.Time, outcome fsm.Result)
	// watches start when the proposal is applied.
	watches []deferredWatch
}

// GetReadGate requires IsLeader.
func (r *Replica) GetReadGate() *readgate.Gate { return &r.leadership.reads }

func (r *Replica) getWallTime() ledgertime.Wall {
	return ledgertime.Wall(r.config.WallTime().UnixNano())
}

func (r *Replica) takeOver(now monotonic.Time) {
	r.clock.TakeOver(now, r.config.Random.Uint64()|1, &r.state.Stamp)
	r.leadership = &leadership{
		startedAt: now, admission: admission.New(now, r.listKnownRosters(), r.state.Store, r.submitPublish, r.getPresence),
		clearPeriods: newClearPeriods(),
		order:        publishOrder{proposedCounts: map[messages.IdempotencyKey]int{}, successors: map[messages.IdempotencyKey][]*heldPublish{}},
		feedLoads:    map[string]feedLoad{}, resolvers: map[string]*siteResolver{},
		rosterComparisons: map[string]core.RosterComparison{}, distributor: r.newDistributor(),
		registrations: newHeldRegistrations(now, r.state.NeedsEpoch),
	}
}

// awaitsFirstCommand reports whether the state has deadlines that this leader's first command will change.
func (r *Replica) awaitsFirstCommand() bool {
	return r.clock.IsGapOpen(&r.state.Stamp)
}

func (r *Replica) stepDown() {
	ended := r.leadership
	if ended == nil {
		return
	}
	r.leadership = nil
	ended.cancelResolvers()
	ended.nameCheck.cancelCalls()
	ended.distributor.Close()
	err := r.newNotLeaderError()
	for _, pending := range ended.proposals {
		if pending.finish != nil {
			pending.finish(0, fsm.Result{Err: err})
		}
		failWatches(pending.watches, err)
	}
	failWatches(ended.deferredWatches.takeAll(), err)
	r.endExclusions(ended, err)
	ended.registrations.endAll(err)
	ended.memberChanges.EndAll(err)
	for _, watch := range ended.challengeWatches {
		watch.SendError(err)
	}
	ended.order.endAll(err)
	ended.reports.endAll(err)
	ended.admission.EndAll(err)
	ended.watches.EndAll(err)
	ended.reads.EndAll(err)
	ended.clearance.endAll(err)
}

func (r *Replica) newNotLeaderError() *protocol.Error {
	return protocol.Errorf(protocol.NotLeader, "", "%s does not lead the ledger of site %s", r.config.Self, r.config.Site)
}

func (r *Replica) convertGroupError(err error) *protocol.Error {
	switch {
	case errors.Is(err, consensus.ErrNotLeader):
		return r.newNotLeaderError()
	case errors.Is(err, consensus.ErrBusy):
		return protocol.Errorf(protocol.Overloaded, "", "the ledger of site %s has too many requests in progress", r.config.Site)
	default:
		return protocol.NewError(protocol.TooLarge, "", err)
	}
}

// proposeCommand stamps and proposes c. Unless it returns an error, it calls finish later, if that is set.
func (r *Replica) proposeCommand(now monotonic.Time, c *fsm.Command, finish func(monotonic.Time, fsm.Result)) *protocol.Error {
	lead := r.leadership
	c.Stamp = r.clock.NewStamp(now, r.getWallTime(), r.state.LastNumber)
	c.Proposal, c.AppliedFreezeCount = lead.lastProposal+1, r.state.History.Freezes.GetCountToProve()
	c.AppliedMark = r.state.Commits.GetMarkToDate()
	propose := r.group.Propose
	if c.Request != nil && isDeferrable(c.Request.AsPublish()) {
		propose = r.group.ProposeDeferrable
	}
	if err := propose(protocol.EncodeCBOR(c)); err != nil {
		lead.retryAt = now.Add(busyRetryDelay)
		return r.convertGroupError(err)
	}
	if isOnClosurePath(c) {
		r.group.Expedite()
	}
	lead.lastProposal, r.hasNewWork = c.Proposal, true
	if watches := lead.deferredWatches.takeAll(); finish != nil || watches != nil {
		lead.proposals = append(lead.proposals, proposal{number: c.Proposal, finish: finish, watches: watches})
	}
	return nil
}

// isOnClosurePath reports whether c starts a closure or records a clearance.
func isOnClosurePath(c *fsm.Command) bool {
	if c.Request == nil {
		return c.ZoneDecision != nil || c.Decision != nil
	}
	_, isClose := c.Request.Operation.(*protocol.CloseZone)
	publish := c.Request.AsPublish()
	return isClose || publish != nil && publish.Priority == message.Safety
}

func (r *Replica) finishProposal(now monotonic.Time, number uint64, outcome fsm.Result) {
	lead := r.leadership
	if len(lead.proposals) > 0 && lead.proposals[0].number == number {
		applied := lead.proposals[0]
		lead.proposals[0], lead.proposals = proposal{}, lead.proposals[1:]
		r.startWatches(applied.watches)
		if applied.finish != nil {
			applied.finish(now, outcome)
		}
	}
}

// advanceLeadership notifies watches and makes the leader's own proposals.
func (r *Replica) advanceLeadership(now monotonic.Time) monotonic.Time {
	lead := r.leadership
	if lead == nil {
		return monotonic.Never
	}
	deadline := min(lead.watches.NotifyChanged(now, &lead.reads), r.advanceClearanceWatches(now, lead), lead.reads.Advance(now))
	if r.leadership != lead {
		return monotonic.Never
	}
	if now >= lead.retryAt {
		r.proposeRosters(now)
		if r.checkGossipedRoster(now); r.hasFailed() {
			return now
		}
		if r.state.HasEpoch() {
			r.announceVoterContact(now)
			r.advanceExclusions(now)
			r.finishVoterChange(now)
			deadline = min(deadline, r.advanceClearPeriods(now), r.proposeGrants(now), r.proposeSuspensions(now),
				r.advanceFacts(now), r.advanceResolvers(now), r.advanceNameCheck(now),
				lead.distributor.Advance(now), r.proposeWithholdings(now), r.proposeRemovalStep(now), r.proposeTick(now))
		} else {
			r.proposeEpoch(now)
		}
	}
	lead.memberChanges.Advance(now)
	lead.uptime.recordTurn(now)
	if r.auditLog.IsBacklogged() {
		lead.admission.Suspend(now)
	}
	deadline = min(deadline, r.advanceReports(now))
	deadline = min(deadline, lead.admission.Advance(now), r.advanceHeldPublishes(now), r.advanceDeferredWatches(now), r.answerRegistrations(now), r.triggerPolls(now))
	if now < lead.retryAt {
		return min(deadline, lead.retryAt)
	}
	return deadline
}

// ImportRoster offers a gossiped roster of any site, on any replica. The leader commits that of another site if it is newer.
func (r *Replica) ImportRoster(now monotonic.Time, newRoster *roster.Roster) {
	if newRoster.Site == r.config.Site {
		r.observeOwnRoster(now, newRoster)
	} else {
		r.offerRoster(newRoster)
	}
}

func (r *Replica) offerGenesisRosters() {
	for _, genesis := range r.config.Rosters {
		r.offerRoster(genesis)
	}
}

func (r *Replica) offerRoster(newRoster *roster.Roster) {
	if !r.state.IsNewerRoster(newRoster) {
		return
	}
	position, found := slices.BinarySearchFunc(r.offeredRosters, newRoster.Site, func(currentRoster *roster.Roster, name string) int {
		return cmp.Compare(currentRoster.Site, name)
	})
	switch {
	case found && newRoster.Version > r.offeredRosters[position].Version:
		r.offeredRosters[position] = newRoster
	case !found && len(r.offeredRosters) < protocol.MaxSiteCount:
		r.offeredRosters = slices.Insert(r.offeredRosters, position, newRoster)
	}
}

func (r *Replica) proposeRosters(now monotonic.Time) {
	lead := r.leadership
	for i := 0; i < len(r.offeredRosters) && len(lead.rostersInFlight) < maxRostersInFlight; i++ {
		offered := r.offeredRosters[i]
		if slices.Contains(lead.rostersInFlight, offered.Site) {
			continue
		}
		proposal := &fsm.Command{Roster: offered}
		err := r.proposeCommand(now, proposal, func(monotonic.Time, fsm.Result) { lead.rostersInFlight = lead.rostersInFlight[1:] })
		if err != nil {
			if err.Code == protocol.TooLarge {
				r.config.Logger.Error("cannot import a roster", "site", offered.Site, "version", offered.Version, "error", err)
				r.offeredRosters = slices.Delete(r.offeredRosters, i, i+1)
			}
			return
		}
		lead.rostersInFlight = append(lead.rostersInFlight, offered.Site)
	}
}

// proposeEpoch follows the offered rosters, so that the first publish sees every site.
func (r *Replica) proposeEpoch(now monotonic.Time) {
	lead := r.leadership
	if lead.isEpochInFlight || len(r.offeredRosters) > 0 || !r.state.HasCharterSites() {
		return
	}
	epoch, isValid := r.state.GetHistory().Number.NextEpoch(r.state.GetMessageEpoch(), r.config.Random.Uint64())
	if !isValid {
		r.config.Logger.Error("this history has used all its epochs; run `kernwick sites recover`")
		lead.retryAt = now.Add(adviceInterval)
		return
	}
	lead.isEpochInFlight = r.proposeCommand(now, &fsm.Command{Epoch: epoch}, func(monotonic.Time, fsm.Result) { lead.isEpochInFlight = false }) == nil
}
