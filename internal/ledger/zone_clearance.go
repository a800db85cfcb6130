package ledger

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// readZoneClearance evaluates a declared zone at one instant, which is now on this replica's clock and upper in
// ledger time. nextStopTime is when a robot next stops blocking without a receipt, or Never.
func (s *zoneRegistry) readZoneClearance(name string, level Level, now monotonic.Time, upper upperTime) (clearance *Clearance, nextStopTime monotonic.Time) {
	z, robots := s.zones.findZone(name), s.selectRobots()
	nextStopTime = monotonic.Never
	if !z.isClosed() {
		inZone := robots.Intersection(s.members.byZone[name])
		return &Clearance{Zone: name, Cause: CauseOpen, Total: inZone.Len(), Robots: inZone, ValidFor: MaxClearanceValidity}, nextStopTime
	}
	readers := s.selectStateReaders()
	siteWideRobots := s.selectRobotsWithoutPayload(z, robots.Intersection(s.own.index.Live()).Difference(readers))
	for index := range robots.Difference(s.members.byZone[name]).All() {
		if deadline := s.computeEntryDeadline(z, index); now < deadline {
			siteWideRobots.Add(index)
			nextStopTime = min(nextStopTime, deadline)
		}
	}
	var stopped []BlockingRobot
	findCause := func(index memberset.Index) Cause {
		var cause Cause
		if readers.Contains(index) {
			cause = s.findStateCause(z, index, level)
		} else {
			cause = s.findPayloadCause(z, index, level)
		}
		if motionEnd := s.computeFormerMotionEnd(index); cause == "" && now < motionEnd {
			if deadline := min(motionEnd, s.computeEntryDeadline(z, index)); now < deadline {
				nextStopTime = min(nextStopTime, deadline)
				return CauseRestarted
			}
		}
		if !readers.Contains(index) {
			return cause
		}
		if cause == CauseRefused || cause == "" {
			return cause
		}
		if stopTime := s.computeStopTime(z, index); now < stopTime {
			nextStopTime = min(nextStopTime, stopTime)
			return cause
		}
		stopped = append(stopped, BlockingRobot{Name: s.own.getRoster().Members[index].Name, Index: index, Cause: cause})
		return causeStopped
	}
	clearance = s.evaluateRobots(name, upper, siteWideRobots, func(index memberset.Index) (Cause, bool) { return findCause(index), false })
	clearance.Zone, clearance.Stopped = name, stopped
	for i := range z.Closures {
		closure := &z.Closures[i]
		clearance.Holders = append(clearance.Holders, Holder{
			Name: closure.Holder, ClosureID: closure.ID, Reason: closure.Reason, Caller: closure.Caller,
			ClosedAt: closure.ClosedAt.toTime(), PayloadSize: len(closure.Payload.Data),
		})
	}
	return clearance, nextStopTime
}

// selectRobotsWithoutPayload returns those of robots that will get no payload of z. Nothing keeps them out of the zone, wherever they are.
func (s *zoneRegistry) selectRobotsWithoutPayload(z *zone, robots memberset.Set) memberset.Set {
	for payload := range z.allPayloads {
		robots = s.selectPayloadRefusers(payload, robots)
	}
	return robots
}

// findStateCause returns "" if the robot has confirmed, since its latest start, a state since which z has stayed closed.
func (s *zoneRegistry) findStateCause(z *zone, index memberset.Index, level Level) Cause {
	switch robot := s.zones.getRobot(index); {
	case robot.Confirmed[level] >= z.FirstSequence:
		return ""
	case s.refusesState(index):
		return CauseRefused
	case robot.Confirmed[LevelDelivered] >= z.FirstSequence:
		return CauseNotApplied
	case robot.FirstSequence > z.FirstSequence:
		return CauseRestarted
	default:
		return CausePending
	}
}

// findPayloadCause returns "" if the robot has confirmed the payload of any closure of z since its latest start.
func (s *zoneRegistry) findPayloadCause(z *zone, index memberset.Index, level Level) Cause {
	cause := CauseUnsupported
	for payload := range z.allPayloads {
		switch {
		case payload.Confirmed[level].Contains(index):
			return ""
		case payload.Confirmed[LevelDelivered].Contains(index):
			cause = CauseNotApplied
		case cause != CauseUnsupported:
		case !s.selectPayloadRefusers(payload, memberset.Of(index)).IsEmpty():
			cause = CauseRefused
		default:
			cause = CausePending
		}
	}
	return cause
}

// selectRefusers returns the members that have refused their latest message of p.
func (s *zoneRegistry) selectRefusers(p *publication) (refusers memberset.Set) {
	for _, latest := range p.Messages {
		if e := s.findNumberedEntry(latest.Number); e != nil {
			for _, refusal := range e.progress.receipts.refusals {
				refusers.AddAll(refusal.Members.Intersection(latest.Members))
			}
		}
	}
	return refusers
}
