package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// DelayFirstBoot keeps this replica from resuming a history alone, or from mostly empty disks, before earliest.
func (r *Replica) DelayFirstBoot(earliest monotonic.Time) { r.group.DelayFirstBoot(earliest) }

// RequireRosterVoters keeps this replica, while the roster lacks it, out of a cold start without every voter of the roster.
func (r *Replica) RequireRosterVoters() {
	r.needsRosterVoters = true
	r.group.RequireRosterVoters()
}

// updateGenesisVoters gives a group without a leader the voters of the newest roster, because its log and ReplicaConfig.Rosters can be of any age.
func (r *Replica) updateGenesisVoters(now monotonic.Time) {
	if leader, _ := r.group.Leader(); leader != "" {
		return
	}
	r.group.SetCopied(slices.ContainsFunc(r.QuorumVoters(), func(name string) bool { return r.hasCopiedFiles(now, name) }))
	rosters := r.listKnownRosters()
	own := roster.FindSite(r.config.Site, rosters)
	if own == nil {
		return
	}
	r.reportRemovedVoter(own, own.ListVoterNames(rosters))
	r.group.SetRosterNewer(r.state.isNewerRoster(own))
	if err := r.group.SetRosterVoters(now, listDesiredVoters(own, rosters)); err != nil {
		r.config.Logger.Debug("the known rosters do not yet describe the voters", "error", err)
	}
}

// reportRemovedVoter tells the group of a voter that own has removed, and whose name no other member has. listed has the voters of own.
func (r *Replica) reportRemovedVoter(own *roster.Roster, listed []string) {
	var removed string
	for _, name := range r.QuorumVoters() {
		if slices.Contains(listed, name) {
			continue
		}
		if _, isEnrolled := own.Find(name); !isEnrolled && slices.ContainsFunc(own.Members, func(member roster.Member) bool { return member.Name == name }) {
			removed = name
		}
	}
	r.group.SetRemovedVoter(removed, func(proposal []byte) bool {
		proposed, err := decodeCBOR[command](proposal)
		if err != nil || proposed.Request == nil {
			return false
		}
		request, isRemoval := proposed.Request.Operation.(*Remove)
		return isRemoval && request.Name == removed
	})
}
