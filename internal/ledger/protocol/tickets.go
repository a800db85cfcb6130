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
	if publish := request.AsPublish(); publish != nil {
		stated := publish.GetStatedParameters()
		stated.Resend, operation = ResendTerms{}, stated // A copy may pass a gateway that sends no terms.
	}
	call := codec.AppendBytes(codec.AppendBytes(nil, callID), request.Caller)
	digest := sha256.Sum256(slices.Concat(call, encodedKeys[reflect.TypeOf(operation)], EncodeCBOR(&operation)))
	return max(binary.LittleEndian.Uint64(digest[:]), 1)
}

// GetStatedParameters returns a copy of p with only what its client has stated about the message. Each gateway
// derives the rest from the state that it sees, so the identity of a call must not depend on it.
func (p *Publish) GetStatedParameters() *Publish {
	stated := *p
	stated.Payload, stated.Resolved, stated.ResendAnswers, stated.PublisherID = nil, nil, nil, 0
	stated.Resend = ResendTerms{Scope: p.Resend.Scope, KeepsRequired: p.Resend.KeepsRequired, IsIfLatestStated: p.Resend.IsIfLatestStated, IsStated: p.Resend.IsStated}
	if p.ResendOf != "" && p.IfLatest != "" && !p.Resend.IsIfLatestStated {
		stated.IfLatest = p.ResendOf
	}
	return &stated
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
	// Resource, if set, is what the call creates or, with DeletesResource, deletes. A creation must follow the last deletion.
	Resource        Resource
	DeletesResource bool
}

// Resource is a hash of the name of something that may not exist: a holder's closure, a version or a member. Zero means none.
type Resource uint64

func computeResource(names ...string) Resource {
	var input []byte
	for _, name := range names {
		input = codec.AppendBytes(input, name)
	}
	digest := sha256.Sum256(input)
	return Resource(max(binary.LittleEndian.Uint64(digest[:]), 1))
}

// ComputeNameResource returns the Resource that the removal of an unknown name deletes, and that its enrollment creates.
func ComputeNameResource(name string) Resource { return computeResource("member", name) }

// ComputeDepartureResource is ComputeNameResource for the removal of a member of another site, which a transfer need not follow.
func ComputeDepartureResource(name string) Resource { return computeResource("departure", name) }

func (c *CloseZone) describeOrder() CallOrder {
	return CallOrder{Resource: computeResource("closure", c.Zone, c.Holder)}
}

func (z *ReleaseZone) describeOrder() CallOrder {
	return CallOrder{Resource: computeResource("closure", z.Zone, z.Holder), DeletesResource: true}
}

func (s *StoreVersion) describeOrder() CallOrder {
	return CallOrder{Resource: computeResource("version", string(s.Artifact), s.Version.Name)}
}

func (d *DeleteVersion) describeOrder() CallOrder {
	return CallOrder{Resource: computeResource("version", string(d.Artifact), d.Version), DeletesResource: true}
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
