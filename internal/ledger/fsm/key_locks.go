package fsm

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// The effects of package keylock in the state machine. They keep this invariant: whenever a zone is clear, each machine
// with a robot's key has the closure or has no lease. No detection of a duplicate is needed for that:
//
//   - Relays give a lease only to the holder that the feed names (PublishLeaseTerms).
//   - Confirmations are only those of the present holder (WithdrawConfirmations, SelectHolders).
//   - They count only once the former holder's lease and braking time have ended (ComputeFormerMotionEnd).

// LockChanges is the leader's command about key locks.
type LockChanges struct {
	Sightings []Sighting `cbor:"1,keyasint,omitempty"`
	Grants    []Grant    `cbor:"2,keyasint,omitempty"`
	// Silent has the robots whose lease is to be suspended. A later sighting of the holder ends that.
	Silent memberset.Set `cbor:"3,keyasint,omitzero"`
}

// Sighting is a start from which a relay has received data after HeardAfter. Its incarnation is 0 if it cannot name that.
type Sighting struct {
	Start      receipt.Start    `cbor:"1,keyasint"`
	HeardAfter ledgertime.Upper `cbor:"2,keyasint"`
}

// ToEvent returns the sighting as an event of the member's lock.
func (s Sighting) ToEvent() keylock.Event {
	return keylock.Event{Kind: keylock.Observe, Start: s.Start.Incarnation, HeardAfter: keylock.Time(s.HeardAfter)}
}

// Grant gives a key to the start that waits for it.
type Grant struct {
	Member      memberset.Index     `cbor:"1,keyasint"`
	Incarnation receipt.Incarnation `cbor:"2,keyasint"`
}

func (s *State) applyLockChanges(changes *LockChanges) {
	var returned memberset.Set
	for _, heard := range changes.Sightings {
		switch index := heard.Start.Member; {
		case !s.Own.Index.Live().Contains(index):
		case heard.Start.Incarnation == 0:
			s.RequestMarkerFor(index)
		case s.Own.GetRoster().Members[index].AcceptsMachine(heard.Start.MachineID):
			s.applyLockEvent(index, heard.ToEvent(), heard.Start.MachineID)
			if s.Members.States[index].Lock.GetHolder() == heard.Start.Incarnation {
				returned.Add(index)
			}
		default:
			s.RecordRefusedMachine(index, heard.Start.MachineID)
		}
	}
	for _, granted := range changes.Grants {
		s.applyLockEvent(granted.Member, keylock.Event{Kind: keylock.Grant, Start: granted.Incarnation}, 0)
	}
	for index := range s.SetSuspended(returned, false).Union(s.SetSuspended(changes.Silent, true)).All() {
		s.PublishLeaseTerms(index)
	}
}

// applyLockEvent is the only function that changes a lock. machineID is that of event.Start, or 0 if it is unknown.
func (s *State) applyLockEvent(index memberset.Index, event keylock.Event, machineID uint64) (isChanged bool) {
	previous, next := s.ChangeLock(index, event, machineID)
	if next == previous {
		return false
	}
	if next.Start != previous.Start {
		s.WithdrawConfirmations(index)
		s.Artifacts.WithdrawClaims(index)
		if next.Start != 0 {
			s.WithdrawGuaranteeOfLaterStart(index)
		}
	}
	if previous.State == keylock.Waiting && next.State == keylock.Held {
		s.LapseOwnPosition(index)
	}
	s.PublishLeaseTerms(index)
	s.listAsDuplicate(index, next.State == keylock.Duplicate)
	return true
}

// listAsDuplicate updates the roster. Relays store that, so they drop the member's claims for other sites
// also after a restart without the ledger.
func (s *State) listAsDuplicate(index memberset.Index, isDuplicate bool) {
	if s.Own.GetRoster().Duplicates.Contains(index) == isDuplicate {
		return
	}
	next := s.Own.GetRoster().CloneNextVersion()
	if isDuplicate {
		next.Duplicates.Add(index)
	} else {
		next.Duplicates.Remove(index)
	}
	s.installRoster(next)
}

// reconcileDuplicates follows the adoption of a roster that the log did not produce. A duplicate of either one stays.
func (s *State) reconcileDuplicates() {
	for index := range s.Own.Index.Live().All() {
		if s.Own.GetRoster().Duplicates.Contains(index) || s.Members.States[index].Lock.State == keylock.Duplicate {
			s.applyLockEvent(index, keylock.Event{Kind: keylock.InheritDuplicate}, 0)
			s.listAsDuplicate(index, true)
		}
	}
}

func (s *State) applyConfirmOriginal(o *protocol.ConfirmOriginal, c *Command) Result {
	event := audit.Event{Kind: audit.KindDuplicate, State: "confirmed", Detail: "the remaining start"}
	if o.Incarnation != 0 {
		event.Detail = fmt.Sprintf("incarnation %d", o.Incarnation)
	}
	return s.recordMemberChange(c, s.confirmOriginal(o), o.Name, event)
}

func (s *State) confirmOriginal(request *protocol.ConfirmOriginal) *protocol.Error {
	index, err := s.FindLiveMember(request.Name)
	if err != nil {
		return err
	}
	switch lock := s.Members.States[index].Lock; {
	case request.Incarnation > lock.Latest:
		return protocol.Errorf(protocol.Conflict, "incarnation", "incarnation %d exceeds the latest start of %q, which is %d", request.Incarnation, request.Name, lock.Latest)
	case request.Incarnation != 0 && request.Incarnation < lock.Earliest:
		return protocol.Errorf(protocol.Conflict, "incarnation", "incarnation %d precedes the duplicate starts of %q, which are among %d to %d",
			request.Incarnation, request.Name, lock.Earliest, lock.Latest)
	case lock.State != keylock.Duplicate && request.Incarnation != 0 && request.Incarnation != lock.Start:
		return protocol.Errorf(protocol.Conflict, "incarnation", "%q is no duplicate, and incarnation %d does not have its key", request.Name, request.Incarnation)
	}
	s.applyLockEvent(index, keylock.Event{Kind: keylock.Confirm, Start: request.Incarnation}, 0)
	return nil
}
