package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

func (r *Replica) listMembers(now monotonic.Time, query *MembersQuery) (*MemberList, *Error) {
	selected, err := r.state.selectMembers(query)
	if err != nil {
		return nil, err
	}
	limit := clampLimit(query.Limit, MaxMemberLimit, MaxMemberLimit)
	page, isTruncated := selectPage(selected, limit, func(index memberset.Index) bool { return index >= query.Start })
	list := &MemberList{RosterVersion: r.Roster().Version, Members: make([]Member, 0, page.Len())}
	for index := range page.All() {
		member := Member{Index: index}
		if !query.PresenceOnly {
			member = r.state.describeMember(index, r.clock.getUpper(now))
		}
		r.addPresence(now, &member)
		list.Members = append(list.Members, member)
		if isTruncated {
			list.Next = index + 1
		}
	}
	return list, nil
}

func (r *Replica) getHealth(now monotonic.Time, query *HealthQuery) *Health {
	current, live := r.state, r.state.own.index.Live()
	health := &Health{
		Site: r.config.Site, History: current.getHistory(), Epoch: current.Epoch,
		RosterVersion: r.Roster().Version, Zones: r.Roster().Zones, MemberCount: live.Len(),
		UnknownPositionCount: current.selectRobots().Difference(current.members.positioned).Len(),
		LapsedPositionCount:  len(current.listLapsedRobots(r.clock.getUpper(now))),
		RemovedRobotCount:    current.selectRobots().Difference(live).Len(),
		SenderCount:          len(current.senders), MessageCount: current.countMessages(),
		RetainedCount: current.countRetainedMessages(), RetainedBytes: current.getRetainedBytes(), MessageMemoryBytes: current.estimateMemory(),
		Settings: r.Roster().Settings, AuditHead: current.AuditHead, AuditUsage: r.auditLog.GetUsage(),
	}
	health.LapsedPositionCount -= health.UnknownPositionCount
	health.UnboundRobotCount = current.selectUnboundRobots().Len()
	health.PositionsStale = health.LapsedPositionCount > 0
	for i := range current.members.states {
		member := &current.members.states[i]
		if member.Immobilization.isActive(r.clock.getUpper(now)) {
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
		health.SoftwareVersions = current.countSoftwareVersions()
		health.Messages = current.computeMessageStatistics(r.getWallTime())
	}
	health.Leader, health.Term = r.Leader()
	for index := range live.All() {
		switch r.getConnection(now, index) {
		case Connected:
			health.ConnectedCount++
		case ConnectionUnknown:
			health.UnknownConnectionCount++
		case Unreachable:
		}
	}
	health.Voters, health.Phase = r.listVoterHealth(now), current.describePhaseAt(r.clock.getLower(now))
	return health
}
