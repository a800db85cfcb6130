package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// forcedRecoveryTimeout is how long ForceRecovery waits for the survivors.
const forcedRecoveryTimeout = 10 * time.Second

// ErrHasLeader reports that a forced recovery was refused because the group still has a quorum.
var ErrHasLeader = errors.New("the group has a leader and needs no forced recovery")

// forcedRecovery is a cold start among the survivors that an operator named, in a new generation.
type forcedRecovery struct {
	survivors []Voter
	// generation is 0 until all survivors have answered the node that was called.
	generation uint64
	deadline   monotonic.Time

	// callbacks and tickAt are used only on the node that was called.
	callbacks []func(now monotonic.Time, err error)
	tickAt    monotonic.Time
}

func (f *forcedRecovery) isActive(now monotonic.Time) bool { return now < f.deadline }

// ForceRecovery continues the group with only the survivors, which include Self, from the best of
// their logs. done runs once that history has a leader, or with an error: a survivor did not answer
// within 10 s, or ErrHasLeader. It may run before the call returns. Afterwards the state machine's
// desired voter set must follow Resumption.Voters, or the leader adds the old voters again.
// The call succeeds without effect if the survivors already are the voters of a group with a leader.
func (g *Group) ForceRecovery(now monotonic.Time, survivors []Voter, done func(now monotonic.Time, err error)) {
	survivors = slices.SortedFunc(slices.Values(survivors), compareVoters)
	state := &g.forced
	switch err := validateVoters(survivors); {
	case err != nil:
		done(now, err)
	case !containsVoter(survivors, g.config.Self):
		done(now, fmt.Errorf("survivors %v do not include this node, %s", survivors, g.config.Self))
	case len(state.callbacks) == 0:
		*state = forcedRecovery{survivors: survivors, deadline: now.Add(forcedRecoveryTimeout), tickAt: now}
		state.callbacks = append(state.callbacks, done)
	case slices.Equal(survivors, state.survivors) && len(state.callbacks) < maxPeers:
		state.callbacks = append(state.callbacks, done)
	default:
		done(now, fmt.Errorf("%w: a forced recovery with survivors %v is in progress", ErrBusy, state.survivors))
	}
}

// advanceForcedRecovery drives a recovery on the node that was called. Other timers wake it often enough.
func (g *Group) advanceForcedRecovery(now monotonic.Time) {
	state := &g.forced
	if len(state.callbacks) == 0 || now < state.tickAt {
		return
	}
	state.tickAt = now.Add(health.HeartbeatInterval / 2)
	participants := g.listParticipants(now, state.survivors)
	hasLeader := g.reported.name != "" && g.hasLiveLeader(now)
	switch {
	case hasLeader && g.isVoter() && slices.Equal(g.Voters(), state.survivors):
		g.finishForcedRecovery(now, nil)
	case !state.isActive(now):
		g.finishForcedRecovery(now, explainTimeout(state.survivors, participants))
	case hasLeader && state.generation == 0 && g.isLeadershipConfirmed(now):
		g.finishForcedRecovery(now, ErrHasLeader)
	default:
		g.contactSurvivors(now, participants)
	}
}

// isLeadershipConfirmed reports whether the leader has lasted so long since the call that it must have a quorum.
func (g *Group) isLeadershipConfirmed(now monotonic.Time) bool {
	return now.Sub(g.forced.deadline.Add(-forcedRecoveryTimeout)) > 2*health.MaxSilenceTimeout
}

func (g *Group) contactSurvivors(now monotonic.Time, participants []participant) {
	state := &g.forced
	hasLeader := slices.ContainsFunc(participants, func(candidate participant) bool { return candidate.hasLeader })
	if state.generation == 0 && len(participants) == len(state.survivors) && !hasLeader {
		for _, candidate := range participants {
			state.generation = min(max(state.generation, getGeneration(candidate.term)+1), maxGeneration)
		}
		g.coldStart.retryAt, g.coldStart.needsReview = 0, true
	}
	for _, survivor := range state.survivors {
		if survivor.Name == g.config.Self {
			continue
		}
		other := g.getPeer(survivor.Name)
		g.sendStatus(now, other, true)
		if state.generation != 0 {
			g.sendMessage(now, other, other.id, forceBody{generation: state.generation, survivors: newMembership(state.survivors)})
		}
	}
}

func explainTimeout(survivors []Voter, participants []participant) error {
	for _, survivor := range survivors {
		index := slices.IndexFunc(participants, func(candidate participant) bool { return candidate.Name == survivor.Name })
		if index < 0 {
			return fmt.Errorf("survivor %s did not answer within %s, or its disk is failing", survivor.Name, forcedRecoveryTimeout)
		}
	}
	return fmt.Errorf("survivors %v did not finish the recovery within %s", survivors, forcedRecoveryTimeout)
}

func (g *Group) finishForcedRecovery(now monotonic.Time, err error) {
	callbacks := g.forced.callbacks
	g.forced = forcedRecovery{}
	for _, done := range callbacks {
		done(now, err)
	}
}

// handleForce lets this survivor coordinate the recovery if it has the best log.
func (g *Group) handleForce(now monotonic.Time, request forceBody) {
	survivors := request.survivors.listVoters()
	if !containsVoter(survivors, g.config.Self) {
		return
	}
	if len(g.forced.callbacks) > 0 {
		if slices.Equal(survivors, g.forced.survivors) {
			g.forced.generation = max(g.forced.generation, request.generation)
		}
		return
	}
	if request.generation != g.forced.generation {
		g.coldStart.retryAt, g.coldStart.tickAt = 0, now
	}
	g.forced = forcedRecovery{survivors: survivors, generation: request.generation, deadline: now.Add(statusLifetime)}
}
