package zones

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// FormatClosureID derives the ID from the request's nonce, so that every copy of a call returns the same one.
// A copy that is executed again, after the eviction of its result, has another commandIndex.
func FormatClosureID(nonce, commandIndex uint64) string {
	return fmt.Sprintf("%016x", nonce^commandIndex)
}

// CheckZoneDeclared returns Invalid unless the own roster has the zone.
func (s *ZoneRegistry) CheckZoneDeclared(name string) *protocol.Error {
	return protocol.NewError(protocol.Invalid, "zone", s.Own.GetRoster().CheckZonesDeclared([]string{name}))
}

// checkZoneChange requires a declared zone, and room for the change's messages and for addedBytes more of payloads.
func (s *ZoneRegistry) checkZoneChange(name string, addedBytes int, limit messages.Capacity) *protocol.Error {
	if err := s.CheckZoneDeclared(name); err != nil {
		return err
	}
	if addedBytes > 0 {
		if total := s.Zones.sumPayloadBytes(); total+addedBytes > zonestate.MaxSitePayloadBytes {
			return protocol.Errorf(protocol.NoCapacity, "body", "the zones of site %s have %d bytes of payloads, and %d more exceed the limit of %d",
				s.SiteName, total, addedBytes, zonestate.MaxSitePayloadBytes)
		}
	}
	// Users' senders must not keep the reserved ones out.
	limit.SenderCount = len(s.Senders) + 1
	return s.CheckCapacity(&protocol.Publish{Priority: message.Safety}, limit)
}

func (c *zoneClosure) checkOwner(caller string, isAdministrator bool) *protocol.Error {
	if isAdministrator || c.Caller == caller {
		return nil
	}
	return protocol.Errorf(protocol.Conflict, "holder", "the closure of holder %q belongs to token %q; only that token or an administrator can change it", c.Holder, c.Caller)
}

// CloseZone adds or replaces the closure of one holder. PublishZones then sends it to the robots.
func (s *ZoneRegistry) CloseZone(envelope *protocol.Request, request *protocol.CloseZone, limit messages.Capacity) *protocol.Error {
	addedBytes := len(request.Payload.Data)
	if replaced := s.Zones.findClosure(request.Zone, request.Holder); replaced != nil {
		if err := replaced.checkOwner(envelope.Caller, request.IsAdministrator); err != nil {
			return err
		}
		addedBytes -= len(replaced.Payload.Data)
	} else if known := s.Zones.FindZone(request.Zone); known != nil && len(known.Closures) >= protocol.MaxHolderCount {
		return protocol.Errorf(protocol.NoCapacity, "holder", "holder %q exceeds the limit of %d holders of zone %s", request.Holder, protocol.MaxHolderCount, request.Zone)
	} else if known != nil && !known.IsClosed() {
		addedBytes -= len(known.Reopening.Data)
	}
	if err := s.checkZoneChange(request.Zone, addedBytes, limit); err != nil {
		return err
	}
	s.addClosure(request.Zone, zoneClosure{
		Holder: request.Holder, ID: FormatClosureID(envelope.Nonce, s.Tickets.Index), Reason: request.Reason, Caller: envelope.Caller,
		Payload: NewPublishedPayload(request.Payload),
	})
	s.RecordEvent(audit.Event{Kind: audit.KindZoneClose, Caller: envelope.Caller, Zones: []string{request.Zone}, State: request.Holder, Detail: request.Reason})
	return nil
}

// addClosure replaces any closure of the same holder. A zone that was already closed keeps its confirmations.
func (s *ZoneRegistry) addClosure(name string, closure zoneClosure) {
	z := s.Zones.findOrAddZone(name)
	changesContent := !z.IsClosed() || len(closure.Payload.Data) > 0
	if !z.IsClosed() {
		s.startClosedPeriod(z)
		s.awaitRobots(name)
		s.withdrawPayload(&z.Reopening)
	}
	closure.ClosedAt = s.Stamp.Wall
	if len(closure.Payload.Data) > 0 {
		closure.Payload.AddedMark = s.Commits.RecordCommit()
	}
	if index, found := z.searchHolder(closure.Holder); !found {
		z.Closures = slices.Insert(z.Closures, index, closure)
	} else {
		if replaced := &z.Closures[index].Payload; replaced.Digest == closure.Payload.Digest && replaced.ContentType == closure.Payload.ContentType {
			closure.Payload = *replaced
		} else {
			s.withdrawPayload(replaced)
			changesContent = true
		}
		z.Closures[index] = closure
	}
	z.markAmbiguousPayloads()
	s.noteZoneChange(name, changesContent)
}

func (s *ZoneRegistry) startClosedPeriod(z *Zone) {
	s.Zones.LastPeriod++
	z.Period, z.FirstSequence, z.ClosedMark = s.Zones.LastPeriod, s.GetNextStateSequence(), s.Commits.RecordCommit()
}

// ReleaseZone removes the closure of one holder. The zone opens with its last closure.
func (s *ZoneRegistry) ReleaseZone(envelope *protocol.Request, request *protocol.ReleaseZone, limit messages.Capacity) *protocol.Error {
	z, closure := s.Zones.FindZone(request.Zone), s.Zones.findClosure(request.Zone, request.Holder)
	if closure == nil {
		return cmp.Or(s.CheckZoneDeclared(request.Zone), protocol.Errorf(protocol.PreconditionFailed, "closure_id", "holder %q has no closure of zone %s", request.Holder, request.Zone))
	}
	if closure.ID != request.ClosureID {
		return protocol.Errorf(protocol.PreconditionFailed, "closure_id", "closure_id %q is not the latest of holder %q in zone %s", request.ClosureID, request.Holder, request.Zone)
	}
	reopening := request.Payload
	if len(z.Closures) > 1 {
		reopening = protocol.ZonePayload{}
	}
	addedBytes := len(reopening.Data) - len(closure.Payload.Data)
	if err := cmp.Or(closure.checkOwner(envelope.Caller, request.IsAdministrator), s.checkZoneChange(request.Zone, addedBytes, limit)); err != nil {
		return err
	}
	changesContent := len(z.Closures) == 1 || len(closure.Payload.Data) > 0
	s.withdrawPayload(&closure.Payload)
	z.Closures = slices.DeleteFunc(z.Closures, func(other zoneClosure) bool { return other.Holder == request.Holder })
	z.Reopening = NewPublishedPayload(reopening)
	s.RecordEvent(audit.Event{Kind: audit.KindZoneRelease, Caller: envelope.Caller, Zones: []string{request.Zone}, State: request.Holder})
	if !z.IsClosed() {
		s.endClearPeriod(z, protocol.CauseOpen)
	}
	s.noteZoneChange(request.Zone, changesContent)
	return nil
}
