package ledger

import (
	"cmp"
	"maps"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ticket"
)

// A call can arrive after its caller has given up, and after another process has repeated and undone the change.
// Its ticket says which commands the caller can have seen. The state keeps the index of the last command for each
// member, for the settings and for the voters, and refuses an older ticket. Those indexes never decrease, so every
// copy of a refused call is refused too. See journal/decisions/tickets.md.

// TicketParameter is the Error.Parameter of a call whose ticket is missing, lost or outdated.
const TicketParameter = "Kernwick-Ticket"

// orderedMutation is a mutation whose delayed copy could undo a later one.
type orderedMutation interface {
	mutation
	describeOrder() callOrder
}

// callOrder says how tickets order one call. A call that has no ticket, and needs none, is never refused for its order.
type callOrder struct {
	// requiresTicket is set for a call that can clear a zone or revive a key.
	requiresTicket bool
	// needsTicketTime means that apply uses Ticket.Time, which must therefore be of the current timeline.
	needsTicketTime bool
	// members names those that the call changes, and memberRule selects their events that the ticket must follow.
	members    []string
	memberRule memberRule
	// labels has the keys that a call with changesLabels sets or deletes.
	labels []string
	// subject is the part of the site that the call changes.
	subject siteSubject
}

type memberRule uint8

const (
	// changesMember must follow every command for the member, except a change of labels, with which it commutes.
	changesMember memberRule = iota
	// enrollsMember is changesMember for an enrollment.
	enrollsMember
	// removesMember must follow only the enrollment, so that no stream of other changes can hold off a removal.
	removesMember
	// removesMemberOffSite is changesMember for a removal.
	removesMemberOffSite
	// immobilizesMember must also follow the member's starts and moves, which contradict the statement.
	immobilizesMember
	// changesLabels must follow only the enrollment, and the changes of the same labels.
	changesLabels
)

type siteSubject uint8

const (
	noSubject siteSubject = iota
	settingsSubject
	votersSubject
)

// memberOrder has the indexes of one member's last events. A command counts even if it has changed nothing.
type memberOrder struct {
	ChangedIndex  uint64 `cbor:"1,keyasint,omitempty"`
	EnrolledIndex uint64 `cbor:"2,keyasint,omitempty"`
	// ActiveIndex belongs to the last start or change of zone.
	ActiveIndex uint64 `cbor:"3,keyasint,omitempty"`
	// LabelIndexes has the labels that a call has set, and is replaced, never modified. All others share
	// DeletedLabelIndex, so the map is no larger than the member's labels.
	LabelIndexes      map[string]uint64 `cbor:"4,keyasint,omitempty"`
	DeletedLabelIndex uint64            `cbor:"5,keyasint,omitempty"`
}

// findLastConflict returns the index of the last command that a call with order must follow.
func (m *memberOrder) findLastConflict(order callOrder) uint64 {
	last := m.EnrolledIndex
	for _, key := range order.labels {
		last = max(last, cmp.Or(m.LabelIndexes[key], m.DeletedLabelIndex))
	}
	if order.memberRule == removesMember || order.memberRule == changesLabels {
		return last
	}
	return max(last, m.ChangedIndex)
}

// recordCommand follows a call with order, after which the member has currentLabels.
func (m *memberOrder) recordCommand(order callOrder, commandIndex uint64, currentLabels map[string]string) {
	switch order.memberRule {
	case changesLabels:
		indexes := make(map[string]uint64, len(currentLabels))
		maps.Copy(indexes, m.LabelIndexes)
		for _, key := range order.labels {
			if _, isSet := currentLabels[key]; isSet {
				indexes[key] = commandIndex
			} else {
				delete(indexes, key)
				m.DeletedLabelIndex = commandIndex
			}
		}
		m.LabelIndexes = indexes
	case enrollsMember:
		m.EnrolledIndex = commandIndex
	case changesMember, removesMember, removesMemberOffSite, immobilizesMember:
		m.ChangedIndex = commandIndex
	}
}

// siteOrder has the indexes of the last commands for what belongs to no member.
type siteOrder struct {
	SettingsIndex uint64 `cbor:"1,keyasint,omitempty"`
	VotersIndex   uint64 `cbor:"2,keyasint,omitempty"`
	// UnknownNameIndex is shared by all names that the roster lacks. Only their removals raise it, so enrollments of
	// different names never refuse each other.
	UnknownNameIndex uint64 `cbor:"3,keyasint,omitempty"`
}

func describeOrder(operation Operation) callOrder {
	if ordered, isOrdered := operation.(orderedMutation); isOrdered {
		return ordered.describeOrder()
	}
	return callOrder{}
}

// RequiresTicket reports whether the ledger refuses r without a Ticket.
func (r *Request) RequiresTicket() bool { return describeOrder(r.Operation).requiresTicket }

// issueTicket names the applied state. now is a reading of the upper clock that is not in the future.
func (s *stateCore) issueTicket(now upperTime) ticket.Ticket {
	return ticket.Ticket{
		Epoch: s.Tickets.Epoch, Index: s.Tickets.Index, MessageNumber: s.LastNumber, Timeline: s.Timeline, Time: int64(now),
	}
}

// computeTicketDeadline requires that the operation of request has callOrder.needsTicketTime and a ticket.
func computeTicketDeadline(request *Request, duration time.Duration) upperTime {
	return upperTime(request.Ticket.Time) + upperTime(duration)
}

// checkTicket decides whether request, of which no earlier copy is known, may take effect.
func (s *state) checkTicket(request *Request) *Error {
	order, issued := describeOrder(request.Operation), request.Ticket
	switch {
	case issued.IsZero() && order.requiresTicket:
		return NewTicketRequiredError(s.siteName)
	case issued.IsZero():
		return nil
	case !s.Tickets.CanOrder(issued):
		return errorf(Gone, TicketParameter, "the ticket is not from the current history of site %s; "+
			"an earlier copy of the call may have taken effect, so check the state before a new call", s.siteName)
	case s.isBelowFloor(request):
		return s.newForgottenCallError()
	case order.needsTicketTime && (issued.Timeline != s.Timeline || upperTime(issued.Time) > s.Stamp.Upper):
		return errorf(PreconditionFailed, TicketParameter, "the ledger of site %s cannot tell the age of the ticket, "+
			"as after a cold start; take a new ticket, then measure or check again", s.siteName)
	}
	return s.checkOrder(order, issued.Index)
}

// NewTicketRequiredError returns the refusal of a call that lacks a ticket of site.
func NewTicketRequiredError(site string) *Error {
	return errorf(TicketRequired, TicketParameter,
		"the call needs a ticket of site %s from before its decision or measurement; this answer has one", site)
}

func (s *memberRegistry) checkOrder(order callOrder, ticketIndex uint64) *Error {
	newOutdatedError := func(subject string) *Error {
		return errorf(PreconditionFailed, TicketParameter,
			"site %s has a change of %s that is later than the ticket; check the state, then repeat the call with a new ticket",
			s.siteName, subject)
	}
	switch {
	case order.subject == settingsSubject && ticketIndex < s.Order.SettingsIndex:
		return newOutdatedError("the settings")
	case order.subject == votersSubject && ticketIndex < s.Order.VotersIndex:
		return newOutdatedError("the voters")
	}
	for _, name := range order.members {
		last := memberOrder{ChangedIndex: s.Order.UnknownNameIndex}
		if index, found := s.own.index.FindLatest(name); found {
			last = s.members.states[index].Order
		}
		switch {
		case ticketIndex < last.findLastConflict(order):
			return newOutdatedError("member " + name)
		case ticketIndex < last.ActiveIndex && order.memberRule == immobilizesMember:
			return errorf(PreconditionFailed, TicketParameter,
				"%q has started or changed zone since the ticket; check the robot, then repeat the call", name)
		}
	}
	return nil
}

// recordOrder follows the execution of operation. A refused one counts only as the removal of an unknown name, whose
// enrollment may still be on its way.
func (s *memberRegistry) recordOrder(operation Operation, err *Error) {
	order, commandIndex := describeOrder(operation), s.Tickets.Index
	isRemoval := order.memberRule == removesMember || order.memberRule == removesMemberOffSite
	for _, name := range order.members {
		switch index, found := s.own.index.FindLatest(name); {
		case !found && isRemoval:
			s.Order.UnknownNameIndex = commandIndex
		case found && err == nil:
			s.members.states[index].Order.recordCommand(order, commandIndex, s.own.getRoster().Members[index].Labels)
		}
	}
	switch {
	case err != nil:
	case order.subject == settingsSubject:
		s.Order.SettingsIndex = commandIndex
	case order.subject == votersSubject:
		s.Order.VotersIndex = commandIndex
	}
}
