package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// A robot's key belongs to the first machine that registers with an ID. Another machine gets
// no incarnation, so it never becomes ready and relays withhold its claims. See journal/bug-k2-copied-key.md.

// MachineIDParameter is the Error.Parameter of a registration from another machine.
const MachineIDParameter = "machine_id"

const maxRefusedMachineCount = 4

type machineBinding struct {
	ID uint64 `cbor:"1,keyasint,omitempty"`
	// FirstIncarnation is the first start of that machine. It is zero between a ConfirmOriginal and that start.
	FirstIncarnation receipt.Incarnation `cbor:"2,keyasint,omitempty"`
	// RefusedIDs has the last machines that were refused since the latest start.
	RefusedIDs []uint64 `cbor:"3,keyasint,omitempty"`
	// PreviousID and PreviousFirstIncarnation are the replaced binding while FirstIncarnation is zero.
	PreviousID               uint64              `cbor:"4,keyasint,omitempty"`
	PreviousFirstIncarnation receipt.Incarnation `cbor:"5,keyasint,omitempty"`
}

// identifiedStart is a start that has presented a machine ID.
type identifiedStart struct {
	Incarnation receipt.Incarnation `cbor:"1,keyasint"`
	MachineID   uint64              `cbor:"2,keyasint"`
	// PredecessorCount is the number of starts right before Incarnation that have presented MachineID too.
	PredecessorCount receipt.Incarnation `cbor:"3,keyasint,omitempty"`
}

func (i identifiedStart) hasPresented(incarnation receipt.Incarnation, id uint64) bool {
	return i.MachineID == id && i.Incarnation-i.PredecessorCount <= incarnation && incarnation <= i.Incarnation
}

// beginTransfer admits the machine id instead of the bound one. Its registration completes the transfer.
func (b *machineBinding) beginTransfer(id uint64) {
	b.cancelTransfer()
	*b = machineBinding{ID: id, PreviousID: b.ID, PreviousFirstIncarnation: b.FirstIncarnation}
}

// cancelTransfer restores the binding under which the latest start was accepted.
func (b *machineBinding) cancelTransfer() {
	if b.FirstIncarnation == 0 {
		*b = machineBinding{ID: b.PreviousID, FirstIncarnation: b.PreviousFirstIncarnation}
	}
}

func (b *machineBinding) hasRefused(id uint64) bool { return slices.Contains(b.RefusedIDs, id) }

// FormatMachineID returns the text of id in the API and the audit log.
func FormatMachineID(id uint64) string {
	if id == identity.NoMachineID {
		return "none"
	}
	return fmt.Sprintf("%016x", id)
}

func (s *memberRegistry) isLiveRobot(index memberset.Index) bool {
	enrolled := s.own.getRoster().GetMember(index)
	return enrolled != nil && !enrolled.Removed && slices.Contains(s.getSettings().RobotClasses, enrolled.Class)
}

// isOtherMachine takes a start without an ID for the same machine if it has the previous IP address, so that a downgrade stops no robot.
func (s *memberRegistry) isOtherMachine(request *Register) bool {
	id := request.Capabilities.MachineID
	if id == 0 || !s.isLiveRobot(request.Member) {
		return false
	}
	member := &s.members.states[request.Member]
	if id == identity.NoMachineID {
		isConfirmed := member.Machine.ID == id && member.Machine.FirstIncarnation == 0
		return member.Machine.ID != 0 && !isConfirmed && !member.hasPreviousAddress(request)
	}
	return member.Machine.ID != 0 && member.Machine.ID != id
}

// hasPreviousAddress reports whether request comes from the IP address of the member's last start.
func (m *memberState) hasPreviousAddress(request *Register) bool {
	return cmp.Or(request.Address, request.RelayAddress).Addr() == cmp.Or(m.ReportedAddress, m.Address).Addr()
}

func (s *memberRegistry) newOtherMachineError(request *Register) *Error {
	return errorf(Conflict, MachineIDParameter, "the key of %q belongs to another machine than %s",
		s.own.getRoster().Members[request.Member].Name, FormatMachineID(request.Capabilities.MachineID))
}

func (s *state) recordRefusedMachine(request *Register) {
	binding, id := &s.members.states[request.Member].Machine, request.Capabilities.MachineID
	if binding.hasRefused(id) {
		return
	}
	binding.RefusedIDs = append(slices.Clip(binding.RefusedIDs[max(len(binding.RefusedIDs)+1-maxRefusedMachineCount, 0):]), id)
	s.recordEvent(audit.Event{
		Kind: audit.KindDuplicate, Members: memberset.Of(request.Member), State: "refused",
		Detail: fmt.Sprintf("machine %s at %s", FormatMachineID(id), cmp.Or(request.Address, request.RelayAddress)),
	})
}

// checkFirstBinding delays a registration that would bind a key until the relays have had the time to report
// the machine that held it in a lost history. A relay has the device repeat it after StartReportInterval.
// A later registration without an ID waits for the delayed one, since it would otherwise become the original,
// unless it has the address of the last start that the ledger knows.
func (s submission) checkFirstBinding(request *Register) *Error {
	id := request.Capabilities.MachineID
	if id == 0 || !s.state.isLiveRobot(request.Member) || s.state.members.states[request.Member].Machine.ID != 0 {
		return nil
	}
	run := s.leadership.sightings[request.Member]
	switch {
	case id != identity.NoMachineID && s.isResumptionRecent(s.now):
		run.bindingDelayedAt = s.now
		s.leadership.sightings[request.Member] = run
	case id != identity.NoMachineID || run.bindingDelayedAt == 0 || s.now.Sub(run.bindingDelayedAt) >= duplicateTimeout,
		s.state.members.states[request.Member].hasPreviousAddress(request):
		return nil
	}
	return errorf(Conflict, MachineIDParameter, "the ledger of site %s binds no key within %s after it has resumed", s.config.Site, witnessTimeout)
}

// bindMachine follows an accepted registration.
func (s *memberRegistry) bindMachine(request *Register) {
	member, id := &s.members.states[request.Member], request.Capabilities.MachineID
	if id == 0 {
		return
	}
	binding := &member.Machine
	if binding.RefusedIDs = nil; binding.ID == id && binding.FirstIncarnation == 0 {
		member.confirmCurrentStart()
		*binding = machineBinding{ID: id, FirstIncarnation: member.Incarnation}
	}
	if !s.isLiveRobot(request.Member) {
		*binding = machineBinding{}
	}
	s.identifyStart(request.Member, identifiedStart{Incarnation: member.Incarnation, MachineID: id})
}

// identifyStart records the ID of an accepted start, and binds a robot's key to it unless that is bound.
func (s *memberRegistry) identifyStart(index memberset.Index, start identifiedStart) {
	if start.MachineID <= identity.NoMachineID {
		return
	}
	member := &s.members.states[index]
	if last := member.Identified; last.MachineID == start.MachineID && last.Incarnation+1 == start.Incarnation {
		start.PredecessorCount = last.PredecessorCount + 1
	}
	if !member.Identified.hasPresented(start.Incarnation, start.MachineID) {
		member.Identified = start
	}
	if (member.Machine.ID == 0 || member.isOriginalOfLostBinding(start)) && s.isLiveRobot(index) {
		member.Machine = machineBinding{ID: start.MachineID, FirstIncarnation: start.Incarnation}
	}
}

// isOriginalOfLostBinding reports whether start is the current one and the original, has registered only in a lost history,
// and has another ID than the bound one. Incarnations of two histories have no order, so that binding is an ended copy's.
func (m *memberState) isOriginalOfLostBinding(start identifiedStart) bool {
	isUnregistered := m.Nonce == 0 && start.Incarnation == m.Incarnation && start.Incarnation == m.getHighestIncarnation()
	return isUnregistered && start.Incarnation == m.Original.Incarnation && m.Machine.FirstIncarnation != 0 && m.Machine.ID != start.MachineID
}

// confirmCurrentStart makes the current start the only original. A duplicate still lasts until that start has been heard alone.
func (m *memberState) confirmCurrentStart() {
	m.Original, m.FormerOriginal = original{Address: m.Address, Incarnation: m.Incarnation}, original{}
	if m.Duplicate != nil {
		m.Duplicate = &duplicate{IsProven: m.Duplicate.IsProven}
	}
}

func (l *leadership) noteRefusedMachine(now monotonic.Time, member memberset.Index) {
	run := l.sightings[member]
	run.machineRefusedAt = now
	l.sightings[member] = run
}

// isRefusingMachine reports whether another machine still asks to register as member.
func (l *leadership) isRefusingMachine(now monotonic.Time, member memberset.Index) bool {
	refusedAt := l.sightings[member].machineRefusedAt
	return refusedAt != 0 && now.Sub(refusedAt) < duplicateTimeout
}

// ConfirmOriginal is an operator's statement of which machine is the real device. It is answered with Member.
type ConfirmOriginal struct {
	Name string
	// Exactly one is set: Incarnation to the latest registered start, or MachineID to a refused machine.
	Incarnation receipt.Incarnation `cbor:",omitempty"`
	MachineID   uint64              `cbor:",omitempty"`
}

func (o *ConfirmOriginal) validate(string, *Limits) *Error {
	if (o.Incarnation == 0) == (o.MachineID == 0) {
		return errorf(Invalid, "incarnation", "exactly one of incarnation and machine_id is required to confirm %q", o.Name)
	}
	return nil
}

func (o *ConfirmOriginal) describeOrder() callOrder {
	return callOrder{requiresTicket: true, members: []string{o.Name}}
}

func (o *ConfirmOriginal) submit(s submission) *Error {
	return s.proposeMemberChange(o.Name)
}

func (o *ConfirmOriginal) apply(s *state, c *command) result {
	event := audit.Event{Kind: audit.KindDuplicate, State: "confirmed", Detail: fmt.Sprintf("incarnation %d", o.Incarnation)}
	if o.MachineID != 0 {
		event.Detail = "machine " + FormatMachineID(o.MachineID)
	}
	return s.recordMemberChange(c, s.confirmOriginal(o), o.Name, event)
}

func (s *memberRegistry) confirmOriginal(request *ConfirmOriginal) *Error {
	index, err := s.findMember("name", request.Name)
	if err != nil {
		return err
	}
	switch member := &s.members.states[index]; {
	case s.own.index.Removed().Contains(index):
		return errorf(NotFound, "name", "member %q is removed", request.Name)
	case request.MachineID == 0 && request.Incarnation != member.Incarnation:
		return errorf(Conflict, "incarnation", "incarnation %d is not the latest start of %q, which is %d", request.Incarnation, request.Name, member.Incarnation)
	case request.MachineID == 0:
		member.confirmCurrentStart()
		member.Machine.cancelTransfer()
		if member.Machine.ID != 0 && !member.Identified.hasPresented(member.Incarnation, member.Machine.ID) {
			// The binding may be the copy's. NoMachineID admits no start that the former ID refused.
			member.Machine = machineBinding{ID: identity.NoMachineID, FirstIncarnation: member.Incarnation}
		}
	case member.Machine.hasRefused(request.MachineID):
		member.Machine.beginTransfer(request.MachineID)
	case request.MachineID != member.Machine.ID:
		return errorf(Conflict, MachineIDParameter, "machine_id %s is not among the refused machines of %q", FormatMachineID(request.MachineID), request.Name)
	}
	return nil
}
