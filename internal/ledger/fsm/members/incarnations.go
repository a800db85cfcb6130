package members

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// SelectRestartedMembers returns the members that may be withholding receipts.
// A first start, which got its key without a wait, withholds none.
func (s *MemberRegistry) SelectRestartedMembers() core.MembersBySite {
	restarted := core.MembersBySite{}
	var local memberset.Set
	for index := range s.Members.States {
		member := &s.Members.States[index]
		isRestart := member.Lock.GetHolder() == 0 || member.HasWaitedForKey
		if isRestart && member.RegisteredAt != 0 && s.MayStillWithhold(member.RegisteredAt) {
			local.Add(memberset.Index(index))
		}
	}
	if !local.IsEmpty() {
		restarted[s.SiteName] = local
	}
	for _, reported := range s.Withholdings {
		if s.MayStillWithhold(reported.ReportedAt) {
			restarted[reported.Site] = restarted[reported.Site].Union(reported.Members)
		}
	}
	return restarted
}

// SelectHolders returns the members that made fact with the start that holds their key.
func (s *MemberRegistry) SelectHolders(fact *receipt.Fact) memberset.Set {
	return s.SelectClaimants(fact, false)
}

// SelectClaimants is SelectHolders, and adds those whose start waits for the key if includesWaiting.
func (s *MemberRegistry) SelectClaimants(fact *receipt.Fact, includesWaiting bool) (claimants memberset.Set) {
	position := 0
	for index := range fact.Members.All() {
		if int(index) >= len(s.Members.States) {
			break
		}
		start := s.Members.States[index].Lock.GetHolder()
		if includesWaiting {
			start = s.Members.States[index].Lock.Start
		}
		if start != 0 && start == fact.Incarnations[position] {
			claimants.Add(index)
		}
		position++
	}
	return claimants
}

// RecordStart keeps what the accepted request says about the incarnation start. It precedes the event of the lock,
// whose permit depends on the capabilities.
func (s *MemberRegistry) RecordStart(request *protocol.Register, start receipt.Incarnation) {
	member := &s.Members.States[request.Member]
	member.Capabilities, member.CapabilitiesIncarnation, member.RefusedMachineIDs = &request.Capabilities, start, nil
	if request.LacksZoneState {
		member.EmptyStartEpoch = s.Epoch
	}
}

// ChangeLock applies event to the member's own state. Its caller must apply the effects on zones, leases and the roster.
func (s *MemberRegistry) ChangeLock(index memberset.Index, event keylock.Event, machineID uint64) (previous, next keylock.Lock) {
	member := &s.Members.States[index]
	previous, next = member.Lock, member.Lock.Apply(event, keylock.Time(s.Stamp.Upper))
	if next == previous {
		return previous, next
	}
	member.Lock = next
	if next.Latest != previous.Latest {
		member.Nonce, member.RegisteredAt = 0, s.Stamp.Upper
		s.RecordRegistration(index)
		s.endImmobilization(index, "the robot started again")
	} else {
		// The statement may concern another machine than the one that has the key next.
		s.endImmobilization(index, "the holder of the robot's key changed")
	}
	if previous.State == keylock.Waiting && next.State == keylock.Held {
		member.HasWaitedForKey, member.Permit = true, member.Permit.RecordNewHolder()
	}
	if next.Start != previous.Start {
		member.ReportedMachineID, member.Withdrawals, member.IsSuspended = 0, nil, false
	}
	if next.Start != 0 && next.Start != previous.Start {
		if machineID == 0 && member.CapabilitiesIncarnation == next.Start {
			machineID = member.Capabilities.MachineID
		}
		member.ReportedMachineID = machineID
	}
	if next.State == keylock.Duplicate && previous.State != keylock.Duplicate {
		s.RecordEvent(audit.Event{
			Kind: audit.KindDuplicate, Members: memberset.Of(index), State: "detected",
			Detail: fmt.Sprintf("incarnation %d runs beside incarnation %d", event.Start, previous.Start),
		})
	}
	s.Members.LockVersion++
	s.InvalidateClearances()
	return previous, next
}

// IsRobot reports whether the member's class is a robot class.
func (s *MemberRegistry) IsRobot(index memberset.Index) bool {
	return slices.Contains(s.GetSettings().RobotClasses, s.Own.GetRoster().Members[index].Class)
}

// A device registers once for each start. The ledger lacks the capabilities of a running start if an earlier history
// has registered it, or a copy has registered later. The leader then asks a relay that hears the start for them.

// MaxIncompleteStartCount bounds Response.IncompleteStarts and StartReport.Capabilities.
const MaxIncompleteStartCount = 64

// IsStartIncomplete reports whether incarnation holds the member's key or waits for it, and its capabilities are missing.
func (s *MemberRegistry) IsStartIncomplete(index memberset.Index, incarnation receipt.Incarnation) bool {
	if !s.Own.Index.Live().Contains(index) {
		return false
	}
	member := &s.Members.States[index]
	return incarnation != 0 && incarnation == member.Lock.Start && incarnation != member.CapabilitiesIncarnation
}

// ListIncompleteStarts returns the starts whose capabilities the next report should have.
func (s *MemberRegistry) ListIncompleteStarts(report *protocol.StartReport) (incomplete []receipt.Start) {
	for _, period := range report.Periods {
		for _, start := range period.Starts {
			isReported := func(other protocol.StartCapabilities) bool { return other.Member == start.Member }
			if len(incomplete) < MaxIncompleteStartCount && s.IsStartIncomplete(start.Member, start.Incarnation) &&
				!slices.Contains(incomplete, start) && !slices.ContainsFunc(report.Capabilities, isReported) {
				incomplete = append(incomplete, start)
			}
		}
	}
	return incomplete
}

// CompleteStart records the capabilities of a start for which IsStartIncomplete holds.
func (s *MemberRegistry) CompleteStart(start *protocol.StartCapabilities) {
	member := &s.Members.States[start.Member]
	member.Capabilities, member.CapabilitiesIncarnation = new(start.Capabilities), start.Incarnation
	member.ReportedMachineID = start.Capabilities.MachineID
	s.InvalidateClearances()
}

// AddWithdrawals records that members have refused the closure with number, and forgets the closures that isUntracked selects.
func (s *MemberRegistry) AddWithdrawals(members memberset.Set, number uint64, isUntracked func(number uint64) bool) {
	for index := range members.All() {
		member := &s.Members.States[index]
		member.Withdrawals = append(slices.DeleteFunc(slices.Clone(member.Withdrawals), isUntracked), number)
	}
	s.InvalidateClearances()
}

// HasWithdrawn reports whether the member's start has refused the closure with number.
func (m *MemberState) HasWithdrawn(number uint64) bool { return slices.Contains(m.Withdrawals, number) }
