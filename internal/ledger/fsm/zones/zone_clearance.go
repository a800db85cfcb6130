package zones

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// ReadZoneClearance evaluates a declared zone at one instant, which is now on this replica's clock and upper in
// ledger time. isHeard reports whether the leader hears a robot. changeAt is when a robot next stops blocking without a
// receipt, or Never.
func (s *ZoneRegistry) ReadZoneClearance(
	name string, level protocol.Level, now monotonic.Time, upper ledgertime.Upper, isHeard func(memberset.Index) bool,
) (clearance *protocol.Clearance, changeAt monotonic.Time) {
	return s.evaluateZone(name, level, nil, now, upper, isHeard)
}

// PredictZoneClearance is ReadZoneClearance at LevelDelivered, once confirmers have confirmed a state that has the zone's closure.
func (s *ZoneRegistry) PredictZoneClearance(
	name string, confirmers memberset.Set, now monotonic.Time, upper ledgertime.Upper, isHeard func(memberset.Index) bool,
) (clearance *protocol.Clearance, changeAt monotonic.Time) {
	return s.evaluateZone(name, protocol.LevelDelivered, confirmers, now, upper, isHeard)
}

// SelectStateConfirmers returns the members whose confirmed state fact, which is about the own site, raises to fact.Last.
func (s *ZoneRegistry) SelectStateConfirmers(fact *receipt.Fact) memberset.Set {
	if !HasIncarnations(fact) || fact.Outcome != receipt.Delivered || fact.Sender != zonestate.GetStateSender(s.SiteName) {
		return nil
	}
	return s.findStateConfirmation(fact).Members
}

func (s *ZoneRegistry) evaluateZone(
	name string, level protocol.Level, confirmers memberset.Set, now monotonic.Time, upper ledgertime.Upper, isHeard func(memberset.Index) bool,
) (clearance *protocol.Clearance, changeAt monotonic.Time) {
	z, robots := s.Zones.FindZone(name), s.SelectRobots()
	if !z.IsClosed() {
		inZone := robots.Intersection(s.Members.ByZone[name])
		return &protocol.Clearance{Zone: name, Cause: protocol.CauseOpen, Total: inZone.Len(), Robots: inZone, ValidFor: protocol.MaxClearanceValidity}, monotonic.Never
	}
	evidence := &zoneEvidence{
		registry: s, zone: z, level: level, confirmers: confirmers,
		readers: s.selectStateReaders(), closed: s.describeAnnouncement(max(z.ClosedMark, s.Zones.RecipientsMark)),
	}
	evidence.stateRefusers = s.selectRefusers(&s.Zones.State)
	clearance, changeAt = (&evaluation{registry: s, closure: evidence, now: now, upper: upper, isHeard: isHeard}).evaluateRobots(name, robots)
	clearance.Zone, clearance.IsProvisional = name, false
	for i := range z.Closures {
		closure := &z.Closures[i]
		clearance.Holders = append(clearance.Holders, protocol.Holder{
			Name: closure.Holder, ClosureID: closure.ID, Reason: closure.Reason, Caller: closure.Caller,
			ClosedAt: closure.ClosedAt.ToTime(), PayloadSize: len(closure.Payload.Data),
		})
	}
	return clearance, changeAt
}

// zoneEvidence is the closureEvidence of a closed zone.
type zoneEvidence struct {
	registry *ZoneRegistry
	zone     *Zone
	level    protocol.Level
	// readers get the state, which has had the closure since closed.
	readers memberset.Set
	closed  permit.Announcement
	// stateRefusers have refused their latest state.
	stateRefusers memberset.Set
	// confirmers is empty unless the result is a prediction.
	confirmers memberset.Set
}

func (e *zoneEvidence) findCause(robot memberset.Index) protocol.Cause {
	if e.readers.Contains(robot) {
		return e.findStateCause(robot)
	}
	return e.registry.findPayloadCause(e.zone, robot, e.level)
}

// findAnnouncement returns, for a robot that does not read the state, that of the oldest payload that it accepts.
func (e *zoneEvidence) findAnnouncement(robot memberset.Index) permit.Announcement {
	s := e.registry
	if e.readers.Contains(robot) {
		return e.closed
	}
	earliest := permit.Unannounced.Mark
	for payload := range e.zone.allPayloads {
		if payload.AddedMark < earliest && s.selectPayloadRefusers(payload, memberset.Of(robot)).IsEmpty() {
			earliest = payload.AddedMark
		}
	}
	if earliest == permit.Unannounced.Mark {
		return permit.Unannounced
	}
	return s.describeAnnouncement(max(earliest, e.closed.Mark))
}

func (*zoneEvidence) coversEntry(memberset.Index) bool { return true }

func (e *zoneEvidence) admitsStop(robot memberset.Index) bool {
	return e.readers.Contains(robot) && e.registry.hasStopGuarantee(robot)
}

// findStateCause returns "" if the robot has confirmed, since its latest start, a state since which the zone has stayed closed.
func (e *zoneEvidence) findStateCause(index memberset.Index) protocol.Cause {
	switch z, robot := e.zone, e.registry.Zones.GetRobot(index); {
	case robot.Confirmed[e.level] >= z.FirstSequence, e.confirmers.Contains(index):
		return ""
	case robot.RefusedSequence != 0 || e.stateRefusers.Contains(index):
		return protocol.CauseRefused
	case robot.Confirmed[protocol.LevelDelivered] >= z.FirstSequence:
		return protocol.CauseNotApplied
	case robot.FirstSequence > z.FirstSequence:
		return protocol.CauseRestarted
	default:
		return protocol.CausePending
	}
}

// findPayloadCause returns "" if the robot has confirmed the payload of any closure of z since its latest start.
func (s *ZoneRegistry) findPayloadCause(z *Zone, index memberset.Index, level protocol.Level) protocol.Cause {
	cause := protocol.CauseUnsupported
	for payload := range z.allPayloads {
		switch {
		case payload.Confirmed[level].Contains(index):
			return ""
		case payload.Confirmed[protocol.LevelDelivered].Contains(index):
			cause = protocol.CauseNotApplied
		case cause != protocol.CauseUnsupported:
		case !s.selectPayloadRefusers(payload, memberset.Of(index)).IsEmpty():
			cause = protocol.CauseRefused
		default:
			cause = protocol.CausePending
		}
	}
	return cause
}

// selectRefusers returns the members that have refused their latest message of p.
func (s *ZoneRegistry) selectRefusers(p *publication) (refusers memberset.Set) {
	for _, latest := range p.Messages {
		if e := s.FindNumberedEntry(latest.Number); e != nil {
			for _, refusal := range e.Progress.Receipts.Refusals {
				refusers.AddAll(refusal.Members.Intersection(latest.Members))
			}
		}
	}
	return refusers
}
