package ledger

import (
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// Two histories of one site that cannot reach each other share only the robots, which therefore serve as their quorum.
// A recovered ledger opens a zone only with all robots, and a ledger with a silent voter clears one only with at least one.
// The leader applies both rules, so they change no entry. See journal/bug-k8-forced-recovery-forks.md.
const (
	// silentVoterTimeout is the duration of the survey that precedes a forced recovery without the other voters.
	silentVoterTimeout = 3 * time.Second
	// followerTimeout is how long running robots may need to confirm a recovered history, or to be reported to a new leader.
	followerTimeout = 5 * time.Second
	// departureTimeout is how long another history may count a robot that has left it: until its relay notices, and the last report ends.
	departureTimeout = health.MaxSilenceTimeout + presenceTimeout + time.Second
	// maxListedRobotCount bounds the names in one error.
	maxListedRobotCount = 20
)

// CausePossibleFork concerns the whole clearance: a voter and robots are silent, and no connected robot rules out that they continue another history.
const CausePossibleFork Cause = "possible_fork"

// computeForkTimeout returns for how long after now no recovery of a silent voter can have opened a zone.
func (r *Replica) computeForkTimeout(now monotonic.Time) time.Duration {
	silence := r.group.GetLongestVoterSilence(now)
	timeout := silentVoterTimeout - silence
	if timeout >= MaxClearanceValidity {
		return timeout
	}
	upper, contactAt := r.clock.getUpper(now), r.updateVoterContact(now)
	// Every robot is immobilized for immobilizedFor, and connected or immobilized for accountedFor.
	immobilizedFor, accountedFor := MaxClearanceValidity, MaxClearanceValidity
	var witnessedFor time.Duration
	robots := r.state.selectRobots()
	readers := robots.Intersection(r.state.selectStateReaders())
	for index := range robots.All() {
		known, member := r.presence.getMember(index), &r.state.members.states[index]
		var connectedFor, statedFor time.Duration
		if known.seenAt != 0 {
			connectedFor = presenceTimeout - now.Sub(known.seenAt)
		}
		if member.Immobilization.isActive(upper) {
			statedFor = time.Duration(member.Immobilization.Deadline - upper)
		}
		immobilizedFor, accountedFor = min(immobilizedFor, statedFor), min(accountedFor, max(connectedFor, statedFor))
		// A robot that returns from a recovered ledger reveals it only by its last zone state.
		switch {
		case readers.IsEmpty():
			timeout = max(timeout, connectedFor)
		case !readers.Contains(index), known.wipedAt != 0 && now.Sub(known.wipedAt) <= silence:
		case member.RegisteredAt > contactAt, known.restartedAt != 0 && now.Sub(known.restartedAt) <= silence:
			// Its disk may be a backup from before that state, so it counts only while no other robot can be on that ledger.
			witnessedFor = max(witnessedFor, connectedFor)
		default:
			timeout = max(timeout, connectedFor)
		}
	}
	return max(timeout, immobilizedFor, min(witnessedFor, accountedFor))
}

// noteRestartedMember records, ahead of the commit, that a member which has run before starts again, and whether it has no zone state.
func (s submission) noteRestartedMember(request *Register) {
	if int(request.Member) >= len(s.state.members.states) {
		return
	}
	member := &s.state.members.states[request.Member]
	hasState := slices.ContainsFunc(request.Resolved, func(id message.ID) bool {
		return id.Sender == zonestate.GetStateSender(s.config.Site) && id.Serial.Epoch != 0
	})
	if member.Incarnation == 0 || member.Nonce == request.Nonce {
		return
	}
	for int(request.Member) >= len(s.presence.members) {
		s.presence.members = append(s.presence.members, memberPresence{})
	}
	known := &s.presence.members[request.Member]
	known.restartedAt = s.now
	if !hasState {
		known.wipedAt = s.now
	}
}

// selectUnconfirmedRobots returns the robots that may still follow a lost history, while RecoveryHolder holds a zone.
func (s *zoneRegistry) selectUnconfirmedRobots() (unconfirmed memberset.Set) {
	if !s.isRecovering() {
		return nil
	}
	for index := range s.selectRobots().All() {
		if robot := s.zones.getRobot(index); robot.IsGuaranteeSuspended || robot.Confirmed[LevelDelivered] == 0 {
			unconfirmed.Add(index)
		}
	}
	return unconfirmed
}

// selectMissingRobots is selectUnconfirmedRobots without the connected robots that have no zone_state, and so get nothing to confirm.
func (r *Replica) selectMissingRobots(now monotonic.Time) (missing memberset.Set) {
	readers := r.state.selectStateReaders()
	for index := range r.state.selectUnconfirmedRobots().All() {
		if readers.Contains(index) || !isRecent(now, r.presence.getMember(index).seenAt) {
			missing.Add(index)
		}
	}
	return missing
}

// robotArrivals has the robots that one leader has seen following a forced recovery, and when it added the last of them.
type robotArrivals struct {
	robots memberset.Set
	lastAt monotonic.Time
	timer  monotonic.PeriodicTimer
}

func (r *Replica) trackRobotArrivals(now monotonic.Time) {
	if !slices.Contains(r.state.History.Recoveries.Epochs, r.state.Epoch) || !r.state.isRecovering() {
		return
	}
	arrivals := &r.leadership.arrivals
	if added := r.state.selectRobots().Difference(r.selectMissingRobots(now)).Difference(arrivals.robots); !added.IsEmpty() {
		arrivals.robots.AddAll(added)
		arrivals.lastAt = now
	}
}

// checkRecoveryRelease refuses to release RecoveryHolder while a robot that can move may be attached to another history.
func (s submission) checkRecoveryRelease(request *ReleaseZone) *Error {
	closure := s.state.zones.findClosure(request.Zone, request.Holder)
	if request.Holder != RecoveryHolder || !request.IsAdministrator || closure == nil || closure.ID != request.ClosureID {
		return nil
	}
	var names []string
	for index := range s.selectMissingRobots(s.now).All() {
		if !s.state.members.states[index].Immobilization.isActive(s.clock.getUpper(s.now)) {
			names = append(names, s.Roster().Members[index].Name)
		}
	}
	if len(names) == 0 {
		s.trackRobotArrivals(s.now)
		if arrivedAt := s.leadership.arrivals.lastAt; arrivedAt != 0 && s.now.Sub(arrivedAt) < departureTimeout {
			return errorf(Unavailable, "zone", "holder %q cannot be released within %s after a robot has joined this history, "+
				"because the lost one may still count it; try again", RecoveryHolder, departureTimeout)
		}
		return nil
	}
	code := Conflict
	if s.now.Sub(max(s.leadership.startedAt, s.state.zones.findZone(request.Zone).closedAt)) < followerTimeout {
		code = Unavailable
	}
	// The API takes a conflict about the holder for a lack of permission.
	return errorf(code, "zone", "holder %q cannot be released while robots may still follow the lost history (%d: %s); "+
		"reconnect each, declare it immobilized, or remove it as off site",
		RecoveryHolder, len(names), strings.Join(names[:min(len(names), maxListedRobotCount)], ", "))
}
