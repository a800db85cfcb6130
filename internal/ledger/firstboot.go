package ledger

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// DelayFirstBoot keeps this replica from resuming a history alone, or from mostly empty disks, before earliest.
func (r *Replica) DelayFirstBoot(earliest monotonic.Time) { r.group.DelayFirstBoot(earliest) }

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
	r.group.SetRosterNewer(r.state.isNewerRoster(own))
	if err := r.group.SetRosterVoters(now, listDesiredVoters(own, rosters)); err != nil {
		r.config.Logger.Debug("the known rosters do not yet describe the voters", "error", err)
	}
}
