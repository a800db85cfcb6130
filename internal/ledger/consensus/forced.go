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
	replica    *replica
	peers      *peerTable
	campaigner *campaigner
	statuses   *statusExchange
	coldStart  *coldStart

	forcedAttempt
}

// forcedAttempt is the state of one forced recovery.
type forcedAttempt struct {
	survivors []Voter
	// generation is 0 until all survivors have answered the node that was called.
	generation uint64
	deadline   monotonic.Time

	// callbacks and tickAt are used only on the node that was called.
	callbacks []func(now monotonic.Time, err error)
	tickAt    monotonic.Time
}

func (f *forcedRecovery) isActive(now monotonic.Time) bool { return now < f.deadline }

func (f *forcedRecovery) startRecovery(now monotonic.Time, survivors []Voter, done func(now monotonic.Time, err error)) {
	survivors = slices.SortedFunc(slices.Values(survivors), compareVoters)
	switch err := validateVoters(survivors); {
	case err != nil:
		done(now, err)
	case !containsVoter(survivors, f.replica.self):
		done(now, fmt.Errorf("survivors %v do not include this node, %s", survivors, f.replica.self))
	case len(f.callbacks) == 0:
		f.forcedAttempt = forcedAttempt{survivors: survivors, deadline: now.Add(forcedRecoveryTimeout), tickAt: now}
		f.callbacks = append(f.callbacks, done)
	case slices.Equal(survivors, f.survivors) && len(f.callbacks) < maxPeers:
		f.callbacks = append(f.callbacks, done)
	default:
		done(now, fmt.Errorf("%w: a forced recovery with survivors %v is in progress", ErrBusy, f.survivors))
	}
}

// advanceForcedRecovery drives a recovery on the node that was called. Other timers wake it often enough.
func (f *forcedRecovery) advanceForcedRecovery(now monotonic.Time) {
	if len(f.callbacks) == 0 || now < f.tickAt {
		return
	}
	f.tickAt = now.Add(health.HeartbeatInterval / 2)
	participants := f.statuses.listParticipants(now, f.survivors)
	hasLeader := f.replica.reported.name != "" && f.campaigner.hasLiveLeader(now)
	switch {
	case hasLeader && f.replica.isVoter() && slices.Equal(f.replica.getMembers().listVoters(), f.survivors):
		f.finishForcedRecovery(now, nil)
	case !f.isActive(now):
		f.finishForcedRecovery(now, explainTimeout(f.survivors, participants))
	case hasLeader && f.generation == 0 && f.isLeadershipConfirmed(now):
		f.finishForcedRecovery(now, ErrHasLeader)
	default:
		f.contactSurvivors(now, participants)
	}
}

// isLeadershipConfirmed reports whether the leader has lasted so long since the call that it must have a quorum.
func (f *forcedRecovery) isLeadershipConfirmed(now monotonic.Time) bool {
	return now.Sub(f.deadline.Add(-forcedRecoveryTimeout)) > 2*health.MaxSilenceTimeout
}

func (f *forcedRecovery) contactSurvivors(now monotonic.Time, participants []participant) {
	hasLeader := slices.ContainsFunc(participants, func(candidate participant) bool { return candidate.hasLeader })
	if f.generation == 0 && len(participants) == len(f.survivors) && !hasLeader {
		for _, candidate := range participants {
			f.generation = min(max(f.generation, getGeneration(candidate.term)+1), maxGeneration)
		}
		f.coldStart.retryAt, f.coldStart.needsReview = 0, true
	}
	for _, survivor := range f.survivors {
		if survivor.Name == f.replica.self {
			continue
		}
		other := f.peers.getPeer(survivor.Name)
		f.statuses.sendStatus(now, other, true)
		if f.generation != 0 {
			f.peers.sendMessage(now, other, other.id, forceBody{generation: f.generation, survivors: newMembership(f.survivors)})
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

func (f *forcedRecovery) finishForcedRecovery(now monotonic.Time, err error) {
	callbacks := f.callbacks
	f.forcedAttempt = forcedAttempt{}
	for _, done := range callbacks {
		done(now, err)
	}
}

// handleForce lets this survivor coordinate the recovery if it has the best log.
func (f *forcedRecovery) handleForce(now monotonic.Time, request forceBody) {
	survivors := request.survivors.listVoters()
	if !containsVoter(survivors, f.replica.self) {
		return
	}
	if len(f.callbacks) > 0 {
		if slices.Equal(survivors, f.survivors) {
			f.generation = max(f.generation, request.generation)
		}
		return
	}
	if request.generation != f.generation {
		f.coldStart.retryAt, f.coldStart.tickAt = 0, now
	}
	f.forcedAttempt = forcedAttempt{survivors: survivors, generation: request.generation, deadline: now.Add(statusLifetime)}
}
