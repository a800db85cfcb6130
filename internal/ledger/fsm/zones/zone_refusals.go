package zones

import (
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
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
		if capabilities := s.Members.States[index].Capabilities; capabilities != nil && !capabilities.AcceptsContentType(payload.ContentType) {
			refusers.Add(index)
		}
	}
	return refusers.Intersection(robots)
}
