package zones

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// A robot that has refused the state or a payload will probably refuse its next message too,
// so the refusal counts until the robot confirms one.

// RecordZoneRefusals follows the receipts of fact, which is a refusal by members of the own site.
func (s *ZoneRegistry) RecordZoneRefusals(fact *receipt.Fact) {
	switch {
	case fact.Sender == zonestate.GetPayloadSender(s.SiteName):
		s.recordLatestRefusals()
	case fact.Sender == zonestate.GetStateSender(s.SiteName):
		// While zones change quickly, every refusal concerns a state that is already superseded.
		if e, _ := s.FindEntry(message.ID{Sender: fact.Sender, Serial: fact.End()}); e != nil && e.IsZoneMessage() {
			s.recordStateRefusals(e)
		}
	}
}

// recordLatestRefusals records the refusals of each member's latest messages.
func (s *ZoneRegistry) recordLatestRefusals() {
	for _, latest := range s.Zones.State.Messages {
		if e := s.FindNumberedEntry(latest.Number); e != nil {
			s.recordStateRefusals(e)
		}
	}
	for _, payload := range s.Zones.allPayloads {
		if refusers := s.selectRefusers(&payload.Publication); !refusers.IsEmpty() {
			refusers.AddAll(payload.Refusers)
			payload.Refusers = refusers.Difference(payload.Confirmed[protocol.LevelDelivered])
		}
	}
}

func (s *ZoneRegistry) recordStateRefusals(e *messages.Entry) {
	sequence := e.GetSerial().Sequence
	for _, refusal := range e.Progress.Receipts.Refusals {
		for index := range refusal.Members.All() {
			if robot := s.Zones.GetRobot(index); refusal.Reason == protocol.ReasonVersion && sequence > max(robot.RefusedSequence, robot.Confirmed[protocol.LevelDelivered]) {
				s.Zones.editRobot(index).RefusedSequence = sequence
				s.InvalidateClearances()
			}
		}
	}
}

// selectPayloadRefusers returns those of robots that have refused payload, or whose registered start does not accept its content type.
func (s *ZoneRegistry) selectPayloadRefusers(payload *PublishedPayload, robots memberset.Set) memberset.Set {
	refusers := s.selectRefusers(&payload.Publication)
	refusers.AddAll(payload.Refusers)
	for index := range robots.Difference(payload.Confirmed[protocol.LevelDelivered]).All() {
		if !s.acceptsPayload(index, payload) {
			refusers.Add(index)
		}
	}
	return refusers.Intersection(robots)
}

func (s *ZoneRegistry) acceptsPayload(index memberset.Index, payload *PublishedPayload) bool {
	capabilities := s.Members.States[index].Capabilities
	return capabilities == nil || capabilities.AcceptsContentType(payload.ContentType)
}

// A relay gives a lease for a refused message too. So a robot that takes its closures from payloads gets none from its
// refusal until it confirms a payload of that zone, or the zone opens. The refusal may come after the door's wait, and
// the lease before its commit, so the same holds once a payload is overdue. That stops no robot: without the payload it
// is stale by then. Relays cover the time before, see zonestate.RefusalTimeout.

// refusalMargin keeps GetOverdueLimit before the end of a relay's wait, whose clock has another rate.
const refusalMargin = 100 * time.Millisecond

// GetOverdueLimit returns the latest age, on this replica's clock, that a leader may confirm, or monotonic.Never. A relay
// gives a lease to a robot that has refused a payload once its age is zonestate.RefusalTimeout later, so the revocation
// must be in the feed by then, however slow its commit is.
func (s *ZoneRegistry) GetOverdueLimit() monotonic.Time {
	if s.Zones.OverdueAt == 0 {
		return monotonic.Never
	}
	return s.Commits.GetCommitTime(s.Zones.OverdueMark).Add(zonestate.RefusalTimeout - refusalMargin)
}

// FindUnconfirmedPayloadStamp returns the earliest stamp of a closure's payload that a robot with a lease can still refuse.
// A relay that does not fence refusals would give that robot any age that it has, so it must get none after that stamp.
func (s *ZoneRegistry) FindUnconfirmedPayloadStamp() (stamp ledgertime.Lower, isFound bool) {
	if s.Zones.OverdueAt == 0 {
		return 0, false // Each robot that lacks a payload is in Lacking.
	}
	earliest, robots := permit.Unannounced.Mark, s.selectPayloadRobots()
	for i := range s.Zones.Zones {
		z := &s.Zones.Zones[i]
		if !z.IsClosed() {
			continue
		}
		for index := range z.selectUnconfirmedRobots(robots).All() {
			for payload := range z.allPayloads {
				if s.Members.States[index].Permit.State == permit.Issued && s.acceptsPayload(index, payload) {
					earliest = min(earliest, payload.AddedMark)
				}
			}
		}
	}
	return ledgertime.Lower(s.Commits.GetStamp(earliest)), earliest != permit.Unannounced.Mark
}

// selectPayloadRobots returns the live robots that take their closures from payloads.
func (s *ZoneRegistry) selectPayloadRobots() memberset.Set {
	return s.SelectRobots().Intersection(s.Own.Index.Live()).Difference(s.selectStateReaders())
}

// selectUnconfirmedRobots returns those of robots that have confirmed no payload of z.
func (z *Zone) selectUnconfirmedRobots(robots memberset.Set) memberset.Set {
	for payload := range z.allPayloads {
		robots = robots.Difference(payload.Confirmed[protocol.LevelDelivered])
	}
	return robots
}

// MarkPayloadsOverdue precedes the first command of each leader. That leader may have applied or dated a payload long
// after the relays got it, as after a restart, a pause or a slow election, so GetOverdueLimit holds only for its own payloads.
func (s *ZoneRegistry) MarkPayloadsOverdue() { s.Zones.OutageMark = s.Commits.Last }

// HasInheritedPayload reports whether a payload becomes overdue with the first command that has clockID in its stamp.
func (s *ZoneRegistry) HasInheritedPayload(clockID uint64) bool {
	return s.Zones.OverdueAt != 0 && s.Stamp.ClockID != clockID
}

// updateLackingRobots computes Lacking, OverdueAt and OverdueMark, and returns the robots that have entered or left the set.
func (s *ZoneRegistry) updateLackingRobots() (changed memberset.Set) {
	t := &s.Zones
	var lacking, robots memberset.Set
	if t.OverdueAt, t.OverdueMark = 0, 0; len(t.Zones) > 0 {
		robots = s.selectPayloadRobots()
	}
	for i := 0; i < len(t.Zones) && !robots.IsEmpty(); i++ {
		if z := &t.Zones[i]; z.IsClosed() {
			lacking.AddAll(s.selectLackingRobots(z, robots))
		}
	}
	if lacking.Equal(t.Lacking) {
		return nil
	}
	changed, t.Lacking = lacking.Difference(t.Lacking).Union(t.Lacking.Difference(lacking)), lacking
	return changed
}

// selectLackingRobots omits a robot that accepts the content type of no payload of z. The zone is never clear beside it.
func (s *ZoneRegistry) selectLackingRobots(z *Zone, robots memberset.Set) (lacking memberset.Set) {
	if robots = z.selectUnconfirmedRobots(robots); robots.IsEmpty() {
		return nil
	}
	for payload := range z.allPayloads {
		candidates := robots
		remaining := zonestate.DefaultMaxStaleness - s.Commits.GetMinAge(payload.AddedMark)
		if remaining > 0 && payload.AddedMark > s.Zones.OutageMark {
			candidates = robots.Intersection(payload.Refusers)
			if t := &s.Zones; t.OverdueAt == 0 || payload.AddedMark < t.OverdueMark {
				t.OverdueAt, t.OverdueMark = s.Stamp.Lower+ledgertime.Lower(remaining), payload.AddedMark
			}
		}
		for index := range candidates.All() {
			if s.acceptsPayload(index, payload) {
				lacking.Add(index)
			}
		}
	}
	return lacking
}
