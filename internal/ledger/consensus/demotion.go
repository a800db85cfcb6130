package consensus

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// A run that has ended still counts in every quorum and cold start, so with it one more restart stops a group of three.
// The leader therefore demotes it. The node stays desired, and is admitted again like any new voter.
// See journal/decisions/voter-demotion.md.
const (
	// demotionTickCount counts heartbeats, so that a pause of the leader itself is no voter's silence.
	demotionTickCount = int(demotionTimeout / health.HeartbeatInterval)
	// minVoterCountAfterDemotion keeps every committed entry on two disks.
	minVoterCountAfterDemotion = 2
)

// countSilentTicks runs once for each heartbeat.
func (r *reconfigurer) countSilentTicks(now monotonic.Time) {
	members := r.replica.getMembers()
	maps.DeleteFunc(r.silentTickCounts, func(id uint64, _ int) bool {
		return !slices.ContainsFunc(members, func(candidate member) bool { return candidate.voterID == id && !r.isResponsive(now, candidate) })
	})
	for _, candidate := range members {
		if candidate.voterID != 0 && !r.isResponsive(now, candidate) {
			r.silentTickCounts[candidate.voterID]++
		}
	}
}

// shouldDemote reports whether the voting run of silent has been down for demotionTimeout, and the others are a working group.
// Without a desired set, nothing would admit the node again.
func (r *reconfigurer) shouldDemote(now monotonic.Time, silent member) bool {
	if r.desiredVoters == nil || r.silentTickCounts[silent.voterID] < r.maxSilentTickCount || r.isResponsive(now, silent) {
		return false
	}
	voterCount, responsiveCount := r.countOtherVoters(now, silent.Name)
	return voterCount >= minVoterCountAfterDemotion && responsiveCount >= computeMajority(voterCount)
}
