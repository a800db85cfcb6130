package consensus

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// DelayFirstBoot keeps this node from coordinating a cold start of empty logs before earliest.
func (g *Group) DelayFirstBoot(earliest monotonic.Time) { g.coldStart.firstBootAt = earliest }

// IsLogEmpty reports whether this node has neither an entry nor a snapshot.
func (g *Group) IsLogEmpty() bool { return g.storage.getLast().index == 0 }

// SetGenesisVoters replaces Config.Voters. It has no effect once this node has a log or is receiving one.
func (g *Group) SetGenesisVoters(now monotonic.Time, voters []Voter) error {
	if err := validateVoters(voters); err != nil {
		return err
	}
	members := newMembership(voters)
	if !g.IsLogEmpty() || g.snapshots.activity != snapshotIdle || g.campaigner.hasLiveLeader(now) || slices.Equal(members, g.replica.appliedMembers) {
		return nil
	}
	g.snapshots.genesisVoters, g.replica.appliedMembers = voters, members
	g.renewIdentity(now)
	return nil
}
