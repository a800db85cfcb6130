package fsm

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// evictRefusedMachines follows a change of bindings. It takes each key from a start that is not known to be on the bound machine.
func (s *State) evictRefusedMachines() {
	for index := range s.Own.Index.Live().All() {
		if !s.Own.GetRoster().Members[index].AcceptsMachine(s.Members.States[index].ReportedMachineID) {
			s.applyLockEvent(index, keylock.Event{Kind: keylock.Evict}, 0)
		}
	}
}

// setBindings binds each member to its value in machineIDs, or unbinds it if that is 0.
func (s *State) setBindings(members memberset.Set, machineIDs map[memberset.Index]uint64) *protocol.Error {
	next, isChanged := s.Own.GetRoster().CloneNextVersion(), false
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
	s.ForgetRefusedMachines(members)
	s.evictRefusedMachines()
	return nil
}

func (s *State) applyBindMachine(o *protocol.BindMachine, c *Command) Result {
	var machineID uint64
	index, err := s.FindLiveMember(o.Name)
	if err == nil && !o.IsRemoval {
		machineID, err = s.ResolveMachine(index, o.Machine)
	}
	if err == nil {
		err = s.setBindings(memberset.Of(index), map[memberset.Index]uint64{index: machineID})
	}
	return s.recordMemberChange(c, err, o.Name, audit.Event{Kind: audit.KindBind, Detail: "machine " + identity.FormatMachineID(machineID)})
}

func (s *State) applyBindSite(c *Command) Result {
	var members memberset.Set
	machineIDs := map[memberset.Index]uint64{}
	for index := range s.Own.Index.Live().All() {
		if s.Own.GetRoster().Members[index].MachineID != 0 {
			continue
		}
		if machineID, err := s.FindReportedMachine(index); err == nil {
			members.Add(index)
			machineIDs[index] = machineID
		}
	}
	event := audit.Event{Kind: audit.KindBind, Members: members, Detail: fmt.Sprintf("the reported machines of %d members", members.Len())}
	return s.recordChange(c, s.setBindings(members, machineIDs), event)
}
