package ledger

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A silent voter may have been recovered as another history, which the robots have then joined. A robot that returns
// from there halts this ledger, so one connected robot is a witness against that, unless its disk may have lost the
// marker. This rule only stops a site. See journal/bugs/k8-forced-recovery-forks.md.

// computeForkTimeout returns for how long after now a clearance has every voter, a witness, or no robot that can move.
func (r *Replica) computeForkTimeout(now monotonic.Time) time.Duration {
	silence := r.group.GetLongestVoterSilence(now)
	timeout := silentVoterTimeout - silence
	if announced, isKnown := r.measureAnnouncedSilence(now); isKnown {
		timeout = max(timeout, silentVoterTimeout-announced)
	}
	if timeout >= protocol.MaxClearanceValidity {
		return timeout
	}
	upper, contactAt := r.clock.GetUpper(now), r.updateVoterContact(now)
	isDuringSilence := func(at monotonic.Time) bool { return at != 0 && now.Sub(at) <= silence }
	// Every robot is immobilized or parked for immobilizedFor, and that or connected for accountedFor.
	immobilizedFor, accountedFor := protocol.MaxClearanceValidity, protocol.MaxClearanceValidity
	var restartedConnectedFor time.Duration
	for index := range r.state.SelectRobots().All() {
		known, member := r.presence.getMember(index), &r.state.Members.States[index]
		var connectedFor, statedFor time.Duration
		if known.seenAt != 0 {
			connectedFor = presenceTimeout - now.Sub(known.seenAt)
		}
		if r.state.IsParked(index) {
			statedFor = protocol.MaxClearanceValidity
		} else if member.Immobilization.IsActive(upper) {
			statedFor = time.Duration(member.Immobilization.Deadline - upper)
		}
		immobilizedFor, accountedFor = min(immobilizedFor, statedFor), min(accountedFor, max(connectedFor, statedFor))
		switch {
		case isDuringSilence(known.wipedAt):
		case member.RegisteredAt > contactAt || isDuringSilence(known.restartedAt):
			// Its disk may be a backup from before the marker, so it counts only while no robot can be on another ledger.
			restartedConnectedFor = max(restartedConnectedFor, connectedFor)
		default:
			timeout = max(timeout, connectedFor)
		}
	}
	return max(timeout, immobilizedFor, min(restartedConnectedFor, accountedFor))
}

// recordRestart notes, ahead of the commit, that a member which has run before starts again, and whether it has lost
// its zone state.
func (s submission) recordRestart(request *protocol.Register) {
	index, states := int(request.Member), s.state.Members.States
	if index >= len(states) || states[index].Lock.Latest == 0 || states[index].Nonce == request.Nonce {
		return
	}
	s.presence.growMembers(index + 1)
	known := &s.presence.members[index]
	known.restartedAt = s.now
	if s.state.Zones.Subscribers.Contains(request.Member) && !request.HasZoneState(s.config.Site) {
		known.wipedAt = s.now
	}
}
