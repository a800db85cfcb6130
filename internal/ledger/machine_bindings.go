package ledger

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Only an operator binds a key to a machine. Any other machine then gets no incarnation, and relays drop its claims.

// MachineParameter is the Error.Parameter of a refused machine, and of a serial number that cannot be bound.
const MachineParameter = "machine"

const (
	maxRefusedMachineCount = 4
	maxSerialNumberLength  = 256
)

func (s *memberRegistry) newRefusedMachineError(index memberset.Index, machineID uint64) *Error {
	return errorf(Conflict, MachineParameter, "the key of %q is bound to another machine than %s",
		s.own.getRoster().Members[index].Name, identity.FormatMachineID(machineID))
}

func (m *memberState) isNewRefusedMachine(machineID uint64) bool {
	return !slices.Contains(m.RefusedMachineIDs, machineID)
}

func (s *memberRegistry) recordRefusedMachine(index memberset.Index, machineID uint64) {
	member := &s.members.states[index]
	if !member.isNewRefusedMachine(machineID) {
		return
	}
	kept := member.RefusedMachineIDs[max(len(member.RefusedMachineIDs)+1-maxRefusedMachineCount, 0):]
	member.RefusedMachineIDs = append(slices.Clip(kept), machineID)
	s.recordEvent(audit.Event{
		Kind: audit.KindDuplicate, Members: memberset.Of(index), State: "refused", Detail: "machine " + identity.FormatMachineID(machineID),
	})
}

// evictRefusedMachines follows a change of bindings. It takes each key from a start that is not known to be on the bound machine.
func (s *state) evictRefusedMachines() {
	for index := range s.own.index.Live().All() {
		if !s.own.getRoster().Members[index].AcceptsMachine(s.members.states[index].ReportedMachineID) {
			s.applyLockEvent(index, keylock.Event{Kind: keylock.Evict}, 0)
		}
	}
}

// selectUnboundRobots returns the robots whose key any machine may use.
func (s *memberRegistry) selectUnboundRobots() (unbound memberset.Set) {
	for index := range s.selectRobots().Intersection(s.own.index.Live()).All() {
		if s.own.getRoster().Members[index].MachineID == 0 {
			unbound.Add(index)
		}
	}
	return unbound
}

// findReportedMachine returns the machine ID of the member's holder, or why it has none that can be bound.
func (s *memberRegistry) findReportedMachine(index memberset.Index) (uint64, *Error) {
	enrolled, member := &s.own.getRoster().Members[index], &s.members.states[index]
	switch {
	case member.Lock.State != keylock.Held:
		return 0, errorf(Conflict, "name", "no start of %q holds its key; wait until it is ready, or name its machine", enrolled.Name)
	case member.ReportedMachineID == 0:
		return 0, errorf(Conflict, MachineParameter, "%q reports no machine ID; its log says why, and machine_id_file can name one", enrolled.Name)
	}
	return member.ReportedMachineID, s.checkPlaceholder(index, member.ReportedMachineID)
}

func (s *memberRegistry) checkPlaceholder(index memberset.Index, machineID uint64) *Error {
	if enrolled := &s.own.getRoster().Members[index]; identity.IsPlaceholderMachineID(enrolled.PublicKey, machineID) {
		return errorf(Conflict, MachineParameter, "%q reports a placeholder that many machines share; name another file in its machine_id_file", enrolled.Name)
	}
	return nil
}

// resolveMachine returns the ID for BindMachine.Machine.
func (s *memberRegistry) resolveMachine(index memberset.Index, machine string) (uint64, *Error) {
	if machine == "" {
		return s.findReportedMachine(index)
	}
	enrolled, member := &s.own.getRoster().Members[index], &s.members.states[index]
	for _, known := range append([]uint64{enrolled.MachineID, member.ReportedMachineID}, member.RefusedMachineIDs...) {
		if known != 0 && identity.FormatMachineID(known) == machine {
			return known, s.checkPlaceholder(index, known)
		}
	}
	return identity.ComputeMachineID(enrolled.PublicKey, machine), newError(Invalid, MachineParameter, identity.ValidateSerialNumber(machine))
}

// setBindings binds each member to its value in machineIDs, or unbinds it if that is 0.
func (s *state) setBindings(members memberset.Set, machineIDs map[memberset.Index]uint64) *Error {
	next, isChanged := s.own.getRoster().CloneNextVersion(), false
	for index := range members.All() {
		isChanged = isChanged || next.Members[index].MachineID != machineIDs[index]
		next.Members[index].MachineID = machineIDs[index]
	}
	if !isChanged {
		return nil
	}
	if err := s.growRoster(next); err != nil {
		return err
	}
	s.forgetRefusedMachines(members)
	s.evictRefusedMachines()
	return nil
}

// BindMachine binds a member's key to one machine, in place of any earlier one. It is answered with Member.
type BindMachine struct {
	Name string `cbor:"1,keyasint"`
	// Machine is a serial number, or the text of an ID that the member has reported. If it is empty, the holder's ID is bound.
	Machine string `cbor:"2,keyasint,omitempty"`
	// IsRemoval lets any machine use the key again.
	IsRemoval bool `cbor:"3,keyasint,omitempty"`
}

func (o *BindMachine) validate(string, *Limits) *Error {
	return checkText(MachineParameter, o.Machine, maxSerialNumberLength)
}

func (o *BindMachine) describeOrder() callOrder {
	return callOrder{requiresTicket: true, members: []string{o.Name}}
}

func (s *state) applyBindMachine(o *BindMachine, c *command) result {
	var machineID uint64
	index, err := s.findLiveMember(o.Name)
	if err == nil && !o.IsRemoval {
		machineID, err = s.resolveMachine(index, o.Machine)
	}
	if err == nil {
		err = s.setBindings(memberset.Of(index), map[memberset.Index]uint64{index: machineID})
	}
	return s.recordMemberChange(c, err, o.Name, audit.Event{Kind: audit.KindBind, Detail: "machine " + identity.FormatMachineID(machineID)})
}

// BindSite binds each unbound member to the ID that its holder reports, if it can.
type BindSite struct{}

func (*BindSite) validate(string, *Limits) *Error { return nil }

func (*BindSite) describeOrder() callOrder { return callOrder{requiresTicket: true} }

func (s *state) applyBindSite(c *command) result {
	var members memberset.Set
	machineIDs := map[memberset.Index]uint64{}
	for index := range s.own.index.Live().All() {
		if s.own.getRoster().Members[index].MachineID != 0 {
			continue
		}
		if machineID, err := s.findReportedMachine(index); err == nil {
			members.Add(index)
			machineIDs[index] = machineID
		}
	}
	event := audit.Event{Kind: audit.KindBind, Members: members, Detail: fmt.Sprintf("the reported machines of %d members", members.Len())}
	return s.recordChange(c, s.setBindings(members, machineIDs), event)
}

// forgetRefusedMachines follows a change of the bindings of members.
func (s *memberRegistry) forgetRefusedMachines(members memberset.Set) {
	for index := range members.All() {
		s.members.states[index].RefusedMachineIDs = nil
	}
}
