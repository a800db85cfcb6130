package ledger

import (
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// A robot that has refused the state or a payload will probably refuse its next message too,
// so the refusal counts until the robot confirms one.

// recordZoneRefusals follows the receipts of fact, which is a refusal by members of the own site.
func (s *zoneRegistry) recordZoneRefusals(fact *receipt.Fact) {
	switch {
	case fact.Sender == zonestate.GetPayloadSender(s.siteName):
		s.recordLatestRefusals()
	case fact.Sender == zonestate.GetStateSender(s.siteName):
		// While zones change quickly, every refusal concerns a state that is already superseded.
		if e, _ := s.findEntry(message.ID{Sender: fact.Sender, Serial: fact.End()}); e != nil && e.isZoneMessage() {
			s.recordStateRefusals(e)
		}
	}
}

// recordLatestRefusals records the refusals of each member's latest messages.
func (s *zoneRegistry) recordLatestRefusals() {
	for _, latest := range s.zones.State.Messages {
		if e := s.findNumberedEntry(latest.Number); e != nil {
			s.recordStateRefusals(e)
		}
	}
	for _, payload := range s.zones.allPayloads {
		if refusers := s.selectRefusers(&payload.Publication); !refusers.IsEmpty() {
			refusers.AddAll(payload.Refusers)
			payload.Refusers = refusers.Difference(payload.Confirmed[LevelDelivered])
		}
	}
}

func (s *zoneRegistry) recordStateRefusals(e *entry) {
	sequence := e.getSerial().Sequence
	for _, refusal := range e.progress.receipts.refusals {
		for index := range refusal.Members.All() {
			if robot := s.zones.getRobot(index); refusal.Reason == ReasonVersion && sequence > max(robot.RefusedSequence, robot.Confirmed[LevelDelivered]) {
				s.zones.editRobot(index).RefusedSequence = sequence
				s.invalidateClearances()
			}
		}
	}
}

func (s *zoneRegistry) refusesState(index memberset.Index) bool {
	return s.zones.getRobot(index).RefusedSequence != 0 || s.selectRefusers(&s.zones.State).Contains(index)
}

// selectPayloadRefusers returns those of robots that have refused payload, or whose registered start does not accept its content type.
func (s *zoneRegistry) selectPayloadRefusers(payload *publishedPayload, robots memberset.Set) memberset.Set {
	refusers := s.selectRefusers(&payload.Publication)
	refusers.AddAll(payload.Refusers)
	for index := range robots.Difference(payload.Confirmed[LevelDelivered]).All() {
		if capabilities := s.members.states[index].Capabilities; capabilities != nil && !capabilities.AcceptsContentType(payload.ContentType) {
			refusers.Add(index)
		}
	}
	return refusers.Intersection(robots)
}
