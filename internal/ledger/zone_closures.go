package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

func (c *CloseZone) validate(string, *Limits) *Error {
	return cmp.Or(newError(Invalid, "holder", message.ValidateName("holder", c.Holder)),
		checkText("reason", c.Reason, MaxReasonLength), c.Payload.validateFields())
}

func (p *ZonePayload) validateFields() *Error {
	if len(p.Data) > zonestate.MaxPayloadBytes {
		return errorf(TooLarge, "body", "payload of %d bytes exceeds the limit of %d", len(p.Data), zonestate.MaxPayloadBytes)
	}
	return checkText("Content-Type", p.ContentType, message.MaxContentTypeLength)
}

// formatClosureID derives the ID from the request's nonce, so that every copy of a call returns the same one.
// A copy that is executed again, after the eviction of its result, has another commandIndex.
func formatClosureID(nonce, commandIndex uint64) string {
	return fmt.Sprintf("%016x", nonce^commandIndex)
}

func (s *zoneRegistry) checkZoneDeclared(name string) *Error {
	return newError(Invalid, "zone", s.own.getRoster().CheckZonesDeclared([]string{name}))
}

// checkZoneChange requires a declared zone, and room for the change's messages and for addedBytes more of payloads.
func (s *zoneRegistry) checkZoneChange(name string, addedBytes int, limit capacity) *Error {
	if err := s.checkZoneDeclared(name); err != nil {
		return err
	}
	if addedBytes > 0 {
		if total := s.zones.sumPayloadBytes(); total+addedBytes > zonestate.MaxSitePayloadBytes {
			return errorf(NoCapacity, "body", "the zones of site %s have %d bytes of payloads, and %d more exceed the limit of %d",
				s.siteName, total, addedBytes, zonestate.MaxSitePayloadBytes)
		}
	}
	// Users' senders must not keep the reserved ones out.
	limit.SenderCount = len(s.senders) + 1
	return s.checkCapacity(&Publish{Priority: message.Safety}, limit)
}

func (c *zoneClosure) checkOwner(caller string, isAdministrator bool) *Error {
	if isAdministrator || c.Caller == caller {
		return nil
	}
	return errorf(Conflict, "holder", "the closure of holder %q belongs to token %q; only that token or an administrator can change it", c.Holder, c.Caller)
}

func (s *zoneRegistry) closeZone(envelope *Request, request *CloseZone, limit capacity) *Error {
	addedBytes := len(request.Payload.Data)
	if replaced := s.zones.findClosure(request.Zone, request.Holder); replaced != nil {
		if err := replaced.checkOwner(envelope.Caller, request.IsAdministrator); err != nil {
			return err
		}
		addedBytes -= len(replaced.Payload.Data)
	} else if known := s.zones.findZone(request.Zone); known != nil && len(known.Closures) >= MaxHolderCount {
		return errorf(NoCapacity, "holder", "holder %q exceeds the limit of %d holders of zone %s", request.Holder, MaxHolderCount, request.Zone)
	} else if known != nil && !known.isClosed() {
		addedBytes -= len(known.Reopening.Data)
	}
	if err := s.checkZoneChange(request.Zone, addedBytes, limit); err != nil {
		return err
	}
	s.addClosure(request.Zone, zoneClosure{
		Holder: request.Holder, ID: formatClosureID(envelope.Nonce, s.Tickets.Index), Reason: request.Reason, Caller: envelope.Caller,
		Payload: newPublishedPayload(request.Payload),
	})
	s.recordEvent(audit.Event{Kind: audit.KindZoneClose, Caller: envelope.Caller, Zones: []string{request.Zone}, State: request.Holder, Detail: request.Reason})
	return nil
}

// addClosure replaces any closure of the same holder. A zone that was already closed keeps its confirmations.
func (s *zoneRegistry) addClosure(name string, closure zoneClosure) {
	z := s.zones.findOrAddZone(name)
	if !z.isClosed() {
		s.startClosedPeriod(z)
		s.withdrawPayload(&z.Reopening)
	}
	closure.ClosedAt = s.Stamp.Wall
	if len(closure.Payload.Data) > 0 {
		closure.Payload.addedAt = s.appliedAt
	}
	if index, found := z.searchHolder(closure.Holder); !found {
		z.Closures = slices.Insert(z.Closures, index, closure)
	} else {
		if replaced := &z.Closures[index].Payload; replaced.Digest == closure.Payload.Digest && replaced.ContentType == closure.Payload.ContentType {
			closure.Payload = *replaced
		} else {
			s.withdrawPayload(replaced)
		}
		z.Closures[index] = closure
	}
	s.noteZoneChange(name)
}

func (s *zoneRegistry) startClosedPeriod(z *zone) {
	s.zones.LastPeriod++
	z.Period, z.FirstSequence, z.closedAt = s.zones.LastPeriod, s.getNextStateSequence(), s.appliedAt
}

func (s *zoneRegistry) releaseZone(envelope *Request, request *ReleaseZone, limit capacity) *Error {
	z, closure := s.zones.findZone(request.Zone), s.zones.findClosure(request.Zone, request.Holder)
	if closure == nil {
		return cmp.Or(s.checkZoneDeclared(request.Zone), errorf(PreconditionFailed, "closure_id", "holder %q has no closure of zone %s", request.Holder, request.Zone))
	}
	if closure.ID != request.ClosureID {
		return errorf(PreconditionFailed, "closure_id", "closure_id %q is not the latest of holder %q in zone %s", request.ClosureID, request.Holder, request.Zone)
	}
	reopening := request.Payload
	if len(z.Closures) > 1 {
		reopening = ZonePayload{}
	}
	addedBytes := len(reopening.Data) - len(closure.Payload.Data)
	if err := cmp.Or(closure.checkOwner(envelope.Caller, request.IsAdministrator), s.checkZoneChange(request.Zone, addedBytes, limit)); err != nil {
		return err
	}
	s.withdrawPayload(&closure.Payload)
	z.Closures = slices.DeleteFunc(z.Closures, func(other zoneClosure) bool { return other.Holder == request.Holder })
	z.Reopening = newPublishedPayload(reopening)
	s.recordEvent(audit.Event{Kind: audit.KindZoneRelease, Caller: envelope.Caller, Zones: []string{request.Zone}, State: request.Holder})
	if !z.isClosed() {
		s.endClearPeriod(z, CauseOpen)
	}
	s.noteZoneChange(request.Zone)
	return nil
}
