package protocol

import (
	"cmp"
	"strings"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

func (z *ReleaseZone) validate(string, *Limits) *Error { return z.Payload.validateFields() }

func (z *DeclareZones) validate(string, *Limits) *Error {
	return NewError(Invalid, "zones", roster.ValidateZones(z.Zones))
}

func (p *SetPositions) validate(string, *Limits) *Error {
	if p.TTL < 0 || p.TTL > MaxPositionTTL {
		return Errorf(Invalid, "ttl", "ttl %s must be positive and at most %s", p.TTL, MaxPositionTTL)
	}
	if p.Lookahead < 0 || p.Lookahead > MaxLookahead {
		return Errorf(Invalid, "lookahead", "lookahead %s must be between 0 and %s", p.Lookahead, MaxLookahead)
	}
	return CheckText("source", p.Source, maxCallerLength)
}

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func (p *SetPositions) describeOrder() CallOrder {
	return CallOrder{RequiresTicket: len(p.Positions) > 0, NeedsTicketTime: true}
}

func (i *Immobilize) validate(string, *Limits) *Error {
	if i.Duration < 0 || i.Duration > MaxImmobilization {
		return Errorf(Invalid, "duration", "duration %s must be between 0 and %s", i.Duration, MaxImmobilization)
	}
	if i.Duration > 0 && strings.TrimSpace(i.Reason) == "" {
		return Errorf(Invalid, "reason", "reason is required to immobilize %q", i.Name)
	}
	return CheckText("reason", i.Reason, MaxReasonLength)
}

// DescribeOrder returns the zero CallOrder for an operation that tickets do not order.
func (i *Immobilize) describeOrder() CallOrder {
	if i.Duration == 0 { // A withdrawal clears no zone.
		return CallOrder{Members: []string{i.Name}}
	}
	return CallOrder{RequiresTicket: true, NeedsTicketTime: true, Members: []string{i.Name}, MemberRule: ImmobilizesMember}
}

func (p *Park) validate(string, *Limits) *Error {
	if strings.TrimSpace(p.Reason) == "" {
		return Errorf(Invalid, "reason", "reason is required to park %q", p.Name)
	}
	return CheckText("reason", p.Reason, MaxReasonLength)
}

func (p *Park) describeOrder() CallOrder {
	return CallOrder{RequiresTicket: true, Members: []string{p.Name}}
}

func (*Unpark) validate(string, *Limits) *Error { return nil }

// A delayed copy would let a robot move that was parked again.
func (u *Unpark) describeOrder() CallOrder {
	return CallOrder{RequiresTicket: true, Members: []string{u.Name}}
}

func (c *CloseZone) validate(string, *Limits) *Error {
	return cmp.Or(NewError(Invalid, "holder", message.ValidateName("holder", c.Holder)),
		CheckText("reason", c.Reason, MaxReasonLength), c.Payload.validateFields())
}

func (p *ZonePayload) validateFields() *Error {
	if len(p.Data) > zonestate.MaxPayloadBytes {
		return Errorf(TooLarge, "body", "payload of %d bytes exceeds the limit of %d", len(p.Data), zonestate.MaxPayloadBytes)
	}
	return CheckText("Content-Type", p.ContentType, message.MaxContentTypeLength)
}
