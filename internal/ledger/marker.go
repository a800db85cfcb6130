package ledger

import (
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// In a history that replaces another, every robot has a safety message of it that never expires: its zone state, or
// else an empty message. A relay gives no lease before the robot has resolved that marker, and the robot's disk then
// shows the history to every later relay.
//
// A claim of the marker also names the robot's start on each link, which a lease requires. In a first history only a
// robot that cannot name it otherwise gets the empty message, since a released node hands that to its application.

func (s *zoneRegistry) requestMarker() { s.zones.IsMarkerDue = true }

// needsMarker reports whether a marker would give a member that cannot name its start a claim with which to do so.
func (s *zoneRegistry) needsMarker(index memberset.Index) bool {
	return s.isRobot(index) && !s.zones.Unnamed.Contains(index) && !s.zones.Marker.Sent.Contains(index)
}

func (s *zoneRegistry) requestMarkerFor(index memberset.Index) {
	s.zones.Unnamed = s.zones.Unnamed.Union(memberset.Of(index))
	s.requestMarker()
}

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
	recipients := t.Unnamed
	if s.History.LossEpoch != 0 {
		recipients = recipients.Union(s.selectRobots().Difference(t.Subscribers))
	}
	s.publishContent(&t.Marker, content, recipients.Intersection(s.own.index.Live()).Difference(t.Marker.Sent))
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
