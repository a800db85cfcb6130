package convert

import (
	"slices"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// Charter converts the plan of a history.
func Charter(planned *charter.Charter) client.Charter {
	converted := client.Charter{
		Site: planned.Roster.Site, History: int(planned.History.Number), HistoryID: planned.History.ID.String(),
		Voters: planned.ListVoterNames(), Excluded: append([]string{}, planned.Excluded...),
		BaseHistory: int(planned.Base.History.Number), BaseIndex: planned.Base.Position.Index,
		Complete: planned.Continuity == charter.ContinuityComplete,
		Members:  []string{}, RosterVersion: planned.Roster.Version, Sites: planned.Sites,
	}
	for _, member := range planned.BuildRoster(nil).Members {
		if !member.Removed {
			converted.Members = append(converted.Members, member.Name)
		}
	}
	slices.Sort(converted.Members)
	return converted
}

func convertPhase(status *protocol.PhaseStatus) client.SitePhase {
	converted := client.SitePhase{Phase: status.Phase.String(), PhaseReason: status.Reason}
	if status.Phase != protocol.PhaseServing {
		converted.PhaseSince = status.Since.UTC()
	}
	if status.Phase == protocol.PhaseHeld {
		converted.Hold = &client.Hold{
			UnmarkedRobots:     append([]string{}, status.Unmarked...),
			UnpositionedRobots: append([]string{}, status.Unpositioned...),
			RemainingWait:      client.Duration(status.RemainingWait),
		}
	}
	return converted
}

// Site converts the health of a site whose ledger has answered with a quorum.
func Site(health *protocol.Health) client.Site {
	site := client.Site{
		Name: health.Site, Condition: client.ConditionRunning, History: int(health.History.Number), SitePhase: convertPhase(&health.Phase),
		Quorum: true, Leader: health.Leader, Term: health.Term, RosterVersion: health.RosterVersion,
		Zones: append([]string{}, health.Zones...), Members: health.MemberCount, Connected: health.ConnectedCount, ConnectionUnknown: health.UnknownConnectionCount,
		RemovedRobots:    health.RemovedRobotCount,
		UnknownPositions: health.UnknownPositionCount, PositionsStale: health.PositionsStale,
		LapsedPositions: health.LapsedPositionCount, Immobilized: health.ImmobilizedCount, DuplicateIdentities: health.Duplicates,
		Parked: health.ParkedCount, SuspendedLeases: health.SuspendedCount,
		UnboundRobots: health.UnboundRobotCount, ClosedZones: health.ClosedZones, BlockedZones: health.BlockedZones,
		Senders: health.SenderCount, RetainedMessages: health.RetainedCount, RetainedBytes: health.RetainedBytes,
	}
	usage := health.AuditUsage
	site.Audit = client.AuditUsage{Bytes: usage.Bytes, OldestAt: usage.Oldest.ToUTC(), Truncated: usage.IsTruncated, Failing: usage.IsFailing}
	site.Voters = Voters(health.Voters)
	return site
}

// Voters converts the leader's view of the voters.
func Voters(voters []protocol.VoterHealth) (converted []client.Voter) {
	for _, voter := range voters {
		converted = append(converted, client.Voter{
			Name: voter.Name, Reachable: voter.Reachable, Lag: voter.Lag, Recovering: voter.Recovering, StorageFailed: voter.StorageFailed,
			MissingBytes: voter.MissingBytes, Leaving: voter.Leaving,
		})
	}
	return converted
}
