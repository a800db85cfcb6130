package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

func (r *Replica) listMembers(now monotonic.Time, query *protocol.MembersQuery) (*protocol.MemberList, *protocol.Error) {
	selected, err := r.state.SelectMembers(query)
	if err != nil {
		return nil, err
	}
	limit := messages.ClampLimit(query.Limit, protocol.MaxMemberLimit, protocol.MaxMemberLimit)
	page, isTruncated := messages.SelectPage(selected, limit, func(index memberset.Index) bool { return index >= query.Start })
	list := &protocol.MemberList{RosterVersion: r.Roster().Version, Members: make([]protocol.Member, 0, page.Len())}
	for index := range page.All() {
		member := protocol.Member{Index: index}
		if !query.PresenceOnly {
			member = r.state.DescribeMember(index, r.clock.GetUpper(now))
		}
		r.addPresence(now, &member)
		list.Members = append(list.Members, member)
		if isTruncated {
			list.Next = index + 1
		}
	}
	return list, nil
}

func (r *Replica) getHealth(now monotonic.Time, query *protocol.HealthQuery) *protocol.Health {
	current, live := r.state, r.state.Own.Index.Live()
	health := &protocol.Health{
		Site: r.config.Site, History: current.GetHistory(), Epoch: current.Epoch,
		RosterVersion: r.Roster().Version, Zones: r.Roster().Zones, MemberCount: live.Len(),
		RemovedRobotCount: current.SelectRobots().Difference(live).Len(),
		SenderCount:       len(current.Senders), MessageCount: current.CountMessages(),
		RetainedCount: current.CountRetainedMessages(), RetainedBytes: current.GetRetainedBytes(), MessageMemoryBytes: current.EstimateMemory(),
		Settings: r.Roster().Settings, AuditHead: current.AuditHead, AuditUsage: r.auditLog.GetUsage(), HasUnfinishedRemoval: r.HasUnfinishedRemoval(),
	}
	health.ArtifactBytes, _ = current.Artifacts.SumStoredBytes()
	current.CountRobots(health, r.clock.GetUpper(now))
	health.UnboundRobotCount = current.SelectUnboundRobots().Len()
	health.PositionsStale = health.LapsedPositionCount > 0
	for i := range current.Members.States {
		member := &current.Members.States[i]
		if member.Immobilization.IsActive(r.clock.GetUpper(now)) {
			health.ImmobilizedCount++
		}
		if index := memberset.Index(i); (r.Roster().Duplicates.Contains(index) || r.leadership != nil && r.leadership.locks.isRefusingMachine(now, index)) && live.Contains(index) {
			health.Duplicates = append(health.Duplicates, r.Roster().Members[i].Name)
		}
	}
	if query.IncludeReplacements {
		health.Replacements, health.Losses = r.listReplacements(), current.Losses
	}
	if query.IncludeMessages {
		health.Artifacts, health.Rollouts = current.Artifacts.CountMembers(), current.Artifacts.ListRolloutStates()
		health.SoftwareVersions = current.CountSoftwareVersions()
		health.Messages = current.ComputeMessageStatistics(r.getWallTime())
	}
	for i := range current.Zones.Zones {
		if zone := &current.Zones.Zones[i]; zone.IsClosed() {
			health.ClosedZones = append(health.ClosedZones, zone.Name)
			if clearance, _, _ := r.evaluateClearance(now, &protocol.ClearanceQuery{Zone: zone.Name}); !clearance.Clear {
				health.BlockedZones = append(health.BlockedZones, zone.Name)
			}
		}
	}
	health.Leader, health.Term = r.Leader()
	for index := range live.All() {
		switch r.getConnection(now, index) {
		case protocol.Connected:
			health.ConnectedCount++
		case protocol.ConnectionUnknown:
			health.UnknownConnectionCount++
		case protocol.Unreachable:
		}
	}
	health.Voters, health.Phase = r.listVoterHealth(now), current.DescribePhaseAt(r.clock.GetLower(now))
	return health
}
