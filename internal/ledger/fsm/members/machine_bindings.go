package members

import (
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Only an operator binds a key to a machine. Any other machine then gets no incarnation, and relays drop its claims.

// NewRefusedMachineError returns the refusal of a machine to which the member's key is not bound.
func (s *MemberRegistry) NewRefusedMachineError(index memberset.Index, machineID uint64) *protocol.Error {
	return protocol.Errorf(protocol.Conflict, protocol.MachineParameter, "the key of %q is bound to another machine than %s",
		s.Own.GetRoster().Members[index].Name, identity.FormatMachineID(machineID))
}

// IsNewRefusedMachine reports whether RecordRefusedMachine would change the state.
func (m *MemberState) IsNewRefusedMachine(machineID uint64) bool {
	return !slices.Contains(m.RefusedMachineIDs, machineID)
}

// RecordRefusedMachine audits a machine that the binding refuses, unless it is among the last such machines.
func (s *MemberRegistry) RecordRefusedMachine(index memberset.Index, machineID uint64) {
	member := &s.Members.States[index]
	if !member.IsNewRefusedMachine(machineID) {
		return
	}
	kept := member.RefusedMachineIDs[max(len(member.RefusedMachineIDs)+1-protocol.MaxRefusedMachineCount, 0):]
	member.RefusedMachineIDs = append(slices.Clip(kept), machineID)
	s.RecordEvent(audit.Event{
		Kind: audit.KindDuplicate, Members: memberset.Of(index), State: "refused", Detail: "machine " + identity.FormatMachineID(machineID),
	})
}

// SelectUnboundRobots returns the robots whose key any machine may use.
func (s *MemberRegistry) SelectUnboundRobots() (unbound memberset.Set) {
	for index := range s.SelectRobots().Intersection(s.Own.Index.Live()).All() {
		if s.Own.GetRoster().Members[index].MachineID == 0 {
			unbound.Add(index)
		}
	}
	return unbound
}

// FindReportedMachine returns the machine ID of the member's holder, or why it has none that can be bound.
func (s *MemberRegistry) FindReportedMachine(index memberset.Index) (uint64, *protocol.Error) {
	enrolled, member := &s.Own.GetRoster().Members[index], &s.Members.States[index]
	switch {
	case member.Lock.State != keylock.Held:
		return 0, protocol.Errorf(protocol.Conflict, "name", "no start of %q holds its key; wait until it is ready, or name its machine", enrolled.Name)
	case member.ReportedMachineID == 0:
		return 0, protocol.Errorf(protocol.Conflict, protocol.MachineParameter, "%q reports no machine ID; its log says why, and machine_id_file can name one", enrolled.Name)
	}
	return member.ReportedMachineID, s.checkPlaceholder(index, member.ReportedMachineID)
}

func (s *MemberRegistry) checkPlaceholder(index memberset.Index, machineID uint64) *protocol.Error {
	if enrolled := &s.Own.GetRoster().Members[index]; identity.IsPlaceholderMachineID(enrolled.PublicKey, machineID) {
		return protocol.Errorf(protocol.Conflict, protocol.MachineParameter, "%q reports a placeholder that many machines share; name another file in its machine_id_file", enrolled.Name)
	}
	return nil
}

// ResolveMachine returns the ID for BindMachine.Machine.
func (s *MemberRegistry) ResolveMachine(index memberset.Index, machine string) (uint64, *protocol.Error) {
	if machine == "" {
		return s.FindReportedMachine(index)
	}
	enrolled, member := &s.Own.GetRoster().Members[index], &s.Members.States[index]
	for _, known := range append([]uint64{enrolled.MachineID, member.ReportedMachineID}, member.RefusedMachineIDs...) {
		if known != 0 && identity.FormatMachineID(known) == machine {
			return known, s.checkPlaceholder(index, known)
		}
	}
	return identity.ComputeMachineID(enrolled.PublicKey, machine), protocol.NewError(protocol.Invalid, protocol.MachineParameter, identity.ValidateSerialNumber(machine))
}

// ForgetRefusedMachines follows a change of the bindings of members.
func (s *MemberRegistry) ForgetRefusedMachines(members memberset.Set) {
	for index := range members.All() {
		s.Members.States[index].RefusedMachineIDs = nil
	}
}
