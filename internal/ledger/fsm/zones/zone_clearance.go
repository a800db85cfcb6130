package zones

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/members"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// ReadZoneClearance evaluates a declared zone at one instant, which is now on this replica's clock and upper in
// ledger time. nextStopTime is when a robot next stops blocking without a receipt, or Never.
func (s *ZoneRegistry) ReadZoneClearance(name string, level protocol.Level, now monotonic.Time, upper ledgertime.Upper) (clearance *protocol.Clearance, nextStopTime monotonic.Time) {
	z, robots := s.Zones.FindZone(name), s.SelectRobots()
	nextStopTime = monotonic.Never
	if !z.IsClosed() {
		inZone := robots.Intersection(s.Members.ByZone[name])
		return &protocol.Clearance{Zone: name, Cause: protocol.CauseOpen, Total: inZone.Len(), Robots: inZone, ValidFor: protocol.MaxClearanceValidity}, nextStopTime
	}
	readers := s.selectStateReaders()
	siteWideRobots := s.selectRobotsWithoutPayload(z, robots.Intersection(s.Own.Index.Live()).Difference(readers))
	for index := range robots.Difference(s.Members.ByZone[name]).All() {
		if deadline := s.computeEntryDeadline(z, index); now < deadline {
			siteWideRobots.Add(index)
			nextStopTime = min(nextStopTime, deadline)
		}
	}
	var stopped []protocol.BlockingRobot
	findCause := func(index memberset.Index) protocol.Cause {
		var cause protocol.Cause
		if readers.Contains(index) {
			cause = s.findStateCause(z, index, level)
		} else {
			cause = s.findPayloadCause(z, index, level)
		}
		if motionEnd := s.ComputeFormerMotionEnd(index); cause == "" && now < motionEnd {
			if deadline := min(motionEnd, s.computeEntryDeadline(z, index)); now < deadline {
				nextStopTime = min(nextStopTime, deadline)
				return protocol.CauseRestarted
			}
		}
		if !readers.Contains(index) {
			return cause
		}
		if cause == protocol.CauseRefused || cause == "" {
			return cause
		}
		if stopTime := s.computeStopTime(z, index); now < stopTime {
			nextStopTime = min(nextStopTime, stopTime)
			return cause
		}
		stopped = append(stopped, protocol.BlockingRobot{Name: s.Own.GetRoster().Members[index].Name, Index: index, Cause: cause})
		return members.CauseStopped
	}
	clearance = s.EvaluateRobots(name, upper, siteWideRobots, func(index memberset.Index) (protocol.Cause, bool) { return findCause(index), false })
	clearance.Zone, clearance.Stopped = name, stopped
	for i := range z.Closures {
		closure := &z.Closures[i]
		clearance.Holders = append(clearance.Holders, protocol.Holder{
			Name: closure.Holder, ClosureID: closure.ID, Reason: closure.Reason, Caller: closure.Caller,
			ClosedAt: closure.ClosedAt.ToTime(), PayloadSize: len(closure.Payload.Data),
		})
	}
	return clearance, nextStopTime
}

// selectRobotsWithoutPayload returns those of robots that will get no payload of z. Nothing keeps them out of the zone, wherever they are.
func (s *ZoneRegistry) selectRobotsWithoutPayload(z *Zone, robots memberset.Set) memberset.Set {
	for payload := range z.allPayloads {
		robots = s.selectPayloadRefusers(payload, robots)
	}
	return robots
}

// findStateCause returns "" if the robot has confirmed, since its latest start, a state since which z has stayed closed.
func (s *ZoneRegistry) findStateCause(z *Zone, index memberset.Index, level protocol.Level) protocol.Cause {
	switch robot := s.Zones.GetRobot(index); {
	case robot.Confirmed[level] >= z.FirstSequence:
		return ""
	case s.refusesState(index):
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
