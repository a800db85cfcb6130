package ledger

import (
	"fmt"
	"math"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// listReplacements includes those that the import of the gossiped rosters will make, because a gateway names members by these already.
func (r *Replica) listReplacements() []protocol.Replacement {
	return r.listReplacementsThrough(auditEnd)
}

// auditEnd follows every audit event.
var auditEnd = audit.Position{Epoch: math.MaxUint64}

// listReplacementsWithoutQuorum is for an export, which can have events that this replica has not applied. A member
// of another site that its state lacks may have been lost since such an event, so it gets no name but SITE#INDEX there.
func (r *Replica) listReplacementsWithoutQuorum() []protocol.Replacement {
	replacements := slices.Clip(r.listReplacementsThrough(r.state.AuditHead))
	for _, offered := range r.offeredRosters {
		if offered.Site == r.config.Site || offered.HasGenesisMembers() {
			continue
		}
		target := r.state.FindSite(offered.Site)
		unverified := protocol.Replacement{Site: offered.Site, AuditHead: auditEnd, Names: map[memberset.Index]string{}}
		for index := range offered.Members {
			if target != nil {
				if known, found := r.state.FindFingerprint(target, index); found && known == offered.Members[index].GetFingerprint() {
					continue
				}
			}
			unverified.Names[memberset.Index(index)] = fmt.Sprintf("%s#%d", offered.Site, index)
		}
		if len(unverified.Names) > 0 {
			replacements = append(replacements, unverified)
		}
	}
	return replacements
}

// listReplacementsThrough gives head to the replacements that are not yet imported.
func (r *Replica) listReplacementsThrough(head audit.Position) []protocol.Replacement {
	if r.state.Own == nil {
		return nil
	}
	replacements := slices.Clip(r.state.ListAuditReplacements())
	for _, offered := range r.offeredRosters {
		target := r.state.FindSite(offered.Site)
		if target == nil || target == r.state.Own || !r.state.IsNewerRoster(offered) {
			continue
		}
		pending := protocol.Replacement{Site: target.Name, AuditHead: head, Names: map[memberset.Index]string{}}
		for index := range r.state.SelectReplaced(target, offered).All() {
			pending.Names[index] = target.GetMemberName(index)
		}
		if len(pending.Names) > 0 {
			replacements = append(replacements, pending)
		}
	}
	return replacements
}

// SelectReplacedMembers returns the indexes that have another member in gossiped than in the committed roster of its site.
func (r *Replica) SelectReplacedMembers(gossiped *roster.Roster) memberset.Set {
	target := r.state.FindSite(gossiped.Site)
	if target == nil || r.leadership == nil {
		return nil
	}
	cached := r.leadership.rosterComparisons[gossiped.Site]
	committed, knownCount := target.GetRoster(), r.state.CountKnownMembers(target)
	if cached.Committed != committed || cached.Gossiped != gossiped || cached.KnownCount != knownCount {
		cached = core.RosterComparison{Committed: committed, Gossiped: gossiped, KnownCount: knownCount, Replaced: r.state.SelectReplaced(target, gossiped)}
		r.leadership.rosterComparisons[gossiped.Site] = cached
	}
	return cached.Replaced
}
