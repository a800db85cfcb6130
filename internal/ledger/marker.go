package ledger

import (
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// Every robot has a safety message of the present history that never expires: its zone state, or else an empty
// message. A relay gives no lease before the robot has resolved that marker, and the robot's disk then shows the
// history to every later relay. Its claim of the marker also names its start on each link.

func (s *zoneRegistry) requestMarker() { s.zones.IsMarkerDue = true }

// publishMarker sends the empty message to the robots that get no state, and have not been sent it.
func (s *zoneRegistry) publishMarker() {
	t := &s.zones
	if !t.IsMarkerDue {
		return
	}
	t.IsMarkerDue = false
	content := Publish{
		Sender: zonestate.GetMarkerSender(s.siteName), ContentType: zonestate.MarkerContentType, Digest: message.ComputeDigest(nil),
	}
	robots := s.selectRobots().Intersection(s.own.index.Live())
	s.publishContent(&t.Marker, content, robots.Difference(t.Subscribers).Difference(t.Marker.Sent))
	s.expireSuperseded()
}

// recordMarkerReceipts follows a fact about members of the own site. A refusal counts, since the robot keeps its position too.
func (s *zoneRegistry) recordMarkerReceipts(fact *receipt.Fact) {
	if s.Phase.Current != PhaseHeld ||
		fact.Sender != zonestate.GetStateSender(s.siteName) && fact.Sender != zonestate.GetMarkerSender(s.siteName) {
		return
	}
	if e, _ := s.findEntry(message.ID{Sender: fact.Sender, Serial: fact.End()}); e != nil && e.number > s.Phase.Hold.LastNumber {
		s.Phase.Hold.addProgress(&s.Phase.Hold.Marked, fact.Members.Intersection(e.record.Targets), s.Stamp.Lower)
	}
}
