package members

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A call can arrive after its caller has given up, and after another process has repeated and undone the change.
// Its ticket says which commands the caller can have seen. The state keeps the index of the last command for each
// member, for the settings and for the voters, and refuses an older ticket. Those indexes never decrease, so every
// copy of a refused call is refused too. See journal/decisions/tickets.md.

// memberOrder has the indexes of one member's last events. A command counts even if it has changed nothing.
type memberOrder struct {
	ChangedIndex  uint64 `cbor:"1,keyasint,omitempty"`
	EnrolledIndex uint64 `cbor:"2,keyasint,omitempty"`
	// ActiveIndex belongs to the last start or change of zone.
	ActiveIndex uint64 `cbor:"3,keyasint,omitempty"`
	// ActiveAt is the time of that command.
	ActiveAt ledgertime.Upper `cbor:"6,keyasint,omitempty"`
	// LabelIndexes has the folded keys of the labels that a call has set, and is replaced, never modified. All others share
	// DeletedLabelIndex, so the map is no larger than the member's labels.
	LabelIndexes      map[string]uint64 `cbor:"4,keyasint,omitempty"`
	DeletedLabelIndex uint64            `cbor:"5,keyasint,omitempty"`
}

// findLastConflict returns the index of the last command that a call with order must follow.
func (m *memberOrder) findLastConflict(order protocol.CallOrder) uint64 {
	last := m.EnrolledIndex
	for _, key := range order.Labels {
		last = max(last, cmp.Or(m.LabelIndexes[key], m.DeletedLabelIndex))
	}
	if order.MemberRule == protocol.RemovesMember || order.MemberRule == protocol.ChangesLabels {
		return last
	}
	return max(last, m.ChangedIndex)
}

// findStatementIndex returns the last command that the caller of request can have considered. That is its ticket's,
// unless the member has started or changed zone between a person's statement and that ticket.
func (m *memberOrder) findStatementIndex(request *protocol.Request) uint64 {
	if request.StatementAge > 0 && m.ActiveIndex != 0 && m.ActiveAt > ComputeTicketDeadline(request, -request.StatementAge) {
		return min(request.Ticket.Index, m.ActiveIndex-1)
	}
	return request.Ticket.Index
}

// recordCommand follows a call with order, after which the member has currentLabels.
func (m *memberOrder) recordCommand(order protocol.CallOrder, commandIndex uint64, currentLabels map[string]string) {
	switch order.MemberRule {
	case protocol.ChangesLabels:
		indexes := make(map[string]uint64, len(currentLabels))
		maps.Copy(indexes, m.LabelIndexes)
		currentKeys := roster.FoldLabelKeys(maps.Keys(currentLabels))
		for _, key := range order.Labels {
			if slices.Contains(currentKeys, key) {
				indexes[key] = commandIndex
			} else {
				delete(indexes, key)
				m.DeletedLabelIndex = commandIndex
			}
		}
		m.LabelIndexes = indexes
	case protocol.EnrollsMember:
		m.EnrolledIndex = commandIndex
	case protocol.ChangesMember, protocol.RemovesMember, protocol.RemovesMemberOffSite, protocol.ImmobilizesMember:
		m.ChangedIndex = commandIndex
	}
}

// ComputeTicketDeadline requires that the operation of request has CallOrder.NeedsTicketTime and a ticket.
func ComputeTicketDeadline(request *protocol.Request, duration time.Duration) ledgertime.Upper {
	return ledgertime.Upper(request.Ticket.Time) + ledgertime.Upper(duration)
}

// CheckOrder refuses a call whose ticket precedes a conflicting command.
func (s *MemberRegistry) CheckOrder(order protocol.CallOrder, ticketIndex uint64) *protocol.Error {
	newOutdatedError := func(subject string) *protocol.Error {
		return protocol.Errorf(protocol.PreconditionFailed, protocol.TicketParameter,
			"site %s has a change of %s that is later than the ticket; check the state, then repeat the call with a new ticket",
			s.SiteName, subject)
	}
	switch {
	case order.Subject == protocol.SettingsSubject && ticketIndex < s.Order.SettingsIndex:
		return newOutdatedError("the settings")
	case order.Subject == protocol.VotersSubject && ticketIndex < s.Order.VotersIndex:
		return newOutdatedError("the voters")
	}
	for _, name := range order.Members {
		last := memberOrder{ChangedIndex: s.Order.UnknownNameIndex}
		if index, found := s.Own.Index.FindLatest(name); found {
			last = s.Members.States[index].Order
		}
		switch {
		case ticketIndex < last.findLastConflict(order):
			return newOutdatedError("member " + name)
		case ticketIndex < last.ActiveIndex && order.MemberRule == protocol.ImmobilizesMember:
			return newActiveRobotError(name)
		}
	}
	return nil
}

func newActiveRobotError(name string) *protocol.Error {
	return protocol.Errorf(protocol.PreconditionFailed, protocol.TicketParameter,
		"%q has started or changed zone since the statement or its ticket; check the robot, then repeat the call", name)
}

// RecordOrder follows the execution of operation. A refused one counts only as the removal of an unknown name, whose
// enrollment may still be on its way.
func (s *MemberRegistry) RecordOrder(operation protocol.Operation, err *protocol.Error) {
	order, commandIndex := protocol.DescribeOrder(operation), s.Tickets.Index
	isRemoval := order.MemberRule == protocol.RemovesMember || order.MemberRule == protocol.RemovesMemberOffSite
	for _, name := range order.Members {
		switch index, found := s.Own.Index.FindLatest(name); {
		case !found && isRemoval:
			s.Order.UnknownNameIndex = commandIndex
		case found && err == nil:
			s.Members.States[index].Order.recordCommand(order, commandIndex, s.Own.GetRoster().Members[index].Labels)
		}
	}
	switch {
	case err != nil:
	case order.Subject == protocol.SettingsSubject:
		s.Order.SettingsIndex = commandIndex
	case order.Subject == protocol.VotersSubject:
		s.Order.VotersIndex = commandIndex
	}
}
