package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"reflect"
	"slices"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// ComputeNonce returns the Request.Nonce that all copies of one call of a client share,
// whichever gateway they pass. The same callID with another caller or operation is another call.
func ComputeNonce(callID string, request *Request) uint64 {
	operation := OmitContentData(request.Operation)
	if request.AsPublish() != nil {
		publish := *request.AsPublish()
		publish.ResendAnswers = nil
		publish.Payload, publish.Resolved, publish.PublisherID, operation = nil, nil, 0, &publish
	}
	call := codec.AppendBytes(codec.AppendBytes(nil, callID), request.Caller)
	digest := sha256.Sum256(slices.Concat(call, encodedKeys[reflect.TypeOf(operation)], EncodeCBOR(&operation)))
	return max(binary.LittleEndian.Uint64(digest[:]), 1)
}

// TicketQuery is a linearizable read of nothing but Response.Ticket, which then follows every acknowledged command.
type TicketQuery struct{}

// TicketParameter is the Error.Parameter of a call whose ticket is missing, lost or outdated.
const TicketParameter = "Kernwick-Ticket"

// orderedMutation is a mutation whose delayed copy could undo a later one.
type orderedMutation interface {
	mutation
	describeOrder() CallOrder
}

// CallOrder says how tickets order one call. A call that has no ticket, and needs none, is never refused for its order.
type CallOrder struct {
	// RequiresTicket is set for a call that can clear a zone or revive a key.
	RequiresTicket bool
	// NeedsTicketTime means that apply uses Ticket.Time, which must therefore be of the current timeline.
	NeedsTicketTime bool
	// Members names those that the call changes, and memberRule selects their events that the ticket must follow.
	Members    []string
	MemberRule memberRule
	// Labels has the keys that a call with ChangesLabels sets or deletes.
	Labels []string
	// Subject is the part of the site that the call changes.
	Subject siteSubject
}

type memberRule uint8

const (
	// ChangesMember must follow every command for the member, except a change of labels, with which it commutes.
	ChangesMember memberRule = iota
	// EnrollsMember is ChangesMember for an enrollment.
	EnrollsMember
	// RemovesMember must follow only the enrollment, so that no stream of other changes can hold off a removal.
	RemovesMember
	// RemovesMemberOffSite is ChangesMember for a removal.
	RemovesMemberOffSite
	// ImmobilizesMember must also follow the member's starts and moves, which contradict the statement.
	ImmobilizesMember
	// ChangesLabels must follow only the enrollment, and the changes of the same labels.
	ChangesLabels
)

type siteSubject uint8

// The parts of a site whose changes tickets order.
const (
	noSubject siteSubject = iota
	SettingsSubject
	VotersSubject
)

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func DescribeOrder(operation Operation) CallOrder {
	if ordered, isOrdered := operation.(orderedMutation); isOrdered {
		return ordered.describeOrder()
	}
	return CallOrder{}
}

// RequiresTicket reports whether the ledger refuses r without a Ticket.
func (r *Request) RequiresTicket() bool { return DescribeOrder(r.Operation).RequiresTicket }

// NewTicketRequiredError returns the refusal of a call that lacks a ticket of site.
func NewTicketRequiredError(site string) *Error {
	return Errorf(TicketRequired, TicketParameter,
		"the call needs a ticket of site %s from before its decision or measurement; this answer has one", site)
}
