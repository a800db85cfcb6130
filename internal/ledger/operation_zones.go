package ledger

import (
	"cmp"
	"strings"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// The operations on zones, positions and clearance.

func (s submission) submitCloseZone() *Error {
	return s.proposeZoneChange(func(_ monotonic.Time, response *Response) {
		response.ClosureID = formatClosureID(s.request.Nonce, s.state.nonces.results[s.request.Nonce].Index)
	})
}

func (s *state) applyCloseZone(z *CloseZone, c *command) result {
	return result{err: s.closeZone(c.Request, z, c.Capacity)}
}

func (z *ReleaseZone) validate(string, *Limits) *Error { return z.Payload.validateFields() }

func (s *state) applyReleaseZone(z *ReleaseZone, c *command) result {
	return result{err: s.releaseZone(c.Request, z, c.Capacity)}
}

func (s submission) proposeZoneChange(complete responseWriter) *Error {
	s.request.Nonce = cmp.Or(s.request.Nonce, s.config.Random.Uint64())
	change := &command{Request: s.request, Capacity: s.state.computeCapacity(&s.config.Limits, message.Safety)}
	return s.proposeCommand(s.now, change, s.makeResultHandler(complete))
}

func (s submission) submitClearanceQuery(q *ClearanceQuery) *Error {
	s.requestClockProof(s.now)
	return s.readState(func(now monotonic.Time) { s.watchClearance(now, s.now, s.newClearanceWatch(now, *q, false)) })
}

func (s submission) submitZonesQuery(q *ZonesQuery) *Error {
	query := ClearanceQuery{Level: q.Level, Watch: q.Watch}
	return s.readState(func(now monotonic.Time) { s.watchClearance(now, s.now, s.newClearanceWatch(now, query, true)) })
}

func (s submission) newClearanceWatch(now monotonic.Time, query ClearanceQuery, isList bool) *clearanceWatch {
	return &clearanceWatch{call: s.call, caller: s.request.Caller, startedAt: now, requestedAt: s.now, query: query, isList: isList}
}

func (z *DeclareZones) validate(string, *Limits) *Error {
	return newError(Invalid, "zones", roster.ValidateZones(z.Zones))
}

func (s *state) applyDeclareZones(z *DeclareZones, c *command) result {
	return s.recordChange(c, s.declareZones(z.Zones), audit.Event{Kind: audit.KindZones, Zones: z.Zones})
}

func (p *SetPositions) validate(string, *Limits) *Error {
	if p.TTL < 0 || p.TTL > MaxPositionTTL {
		return errorf(Invalid, "ttl", "ttl %s must be positive and at most %s", p.TTL, MaxPositionTTL)
	}
	return checkText("source", p.Source, maxCallerLength)
}

func (p *SetPositions) describeOrder() callOrder {
	return callOrder{requiresTicket: len(p.Positions) > 0, needsTicketTime: true}
}

func (s submission) submitSetPositions(p *SetPositions) *Error {
	listLapsed := func(now monotonic.Time, response *Response) {
		response.Lapsed = s.state.listLapsedRobots(s.clock.getUpper(now))
	}
	if len(p.Positions) == 0 {
		return s.answerQuery(listLapsed)
	}
	return s.proposeRequest(listLapsed)
}

func (s *state) applySetPositions(p *SetPositions, c *command) result {
	return result{err: s.setPositions(c.Request, p)}
}

func (i *Immobilize) validate(string, *Limits) *Error {
	if i.Duration < 0 || i.Duration > MaxImmobilization {
		return errorf(Invalid, "duration", "duration %s must be between 0 and %s", i.Duration, MaxImmobilization)
	}
	if i.Duration > 0 && strings.TrimSpace(i.Reason) == "" {
		return errorf(Invalid, "reason", "reason is required to immobilize %q", i.Name)
	}
	return checkText("reason", i.Reason, MaxReasonLength)
}

func (i *Immobilize) describeOrder() callOrder {
	if i.Duration == 0 { // A withdrawal clears no zone.
		return callOrder{members: []string{i.Name}}
	}
	return callOrder{requiresTicket: true, needsTicketTime: true, members: []string{i.Name}, memberRule: immobilizesMember}
}

func (s *state) applyImmobilize(i *Immobilize, c *command) result {
	err := s.immobilizeMember(c.Request, i)
	return s.recordMemberChange(c, err, i.Name, audit.Event{Kind: audit.KindImmobilize, Duration: i.Duration, Detail: i.Reason})
}
