package zones

import (
	"github.com/kernwick/kernwick/internal/ledger/protocol"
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

func (s *ZoneRegistry) requestMarker() { s.Zones.IsMarkerDue = true }

// NeedsMarker reports whether a marker would give a member that cannot name its start a claim with which to do so.
func (s *ZoneRegistry) NeedsMarker(index memberset.Index) bool {
	return s.IsRobot(index) && !s.Zones.Unnamed.Contains(index) && !s.Zones.Marker.Sent.Contains(index)
}

// RequestMarkerFor has the marker sent to a robot that cannot name its start.
func (s *ZoneRegistry) RequestMarkerFor(index memberset.Index) {
	s.Zones.Unnamed = s.Zones.Unnamed.Union(memberset.Of(index))
	s.requestMarker()
}

// publishMarker sends the empty message to the robots that get no state, and have not been sent it.
func (s *ZoneRegistry) publishMarker() {
	t := &s.Zones
	if !t.IsMarkerDue {
		return
	}
	t.IsMarkerDue = false
	content := protocol.Publish{
		Sender: zonestate.GetMarkerSender(s.SiteName), ContentType: zonestate.MarkerContentType, Digest: message.ComputeDigest(nil),
	}
	recipients := t.Unnamed
	if s.History.LossEpoch != 0 {
		recipients = recipients.Union(s.SelectRobots().Difference(t.Subscribers))
	}
	s.publishContent(&t.Marker, content, recipients.Intersection(s.Own.Index.Live()).Difference(t.Marker.Sent))
	s.expireSuperseded(s.computeStatePacing().supersededBytes)
}

// RecordMarkerReceipts follows a fact about members of the own site. A refusal counts, since the robot keeps its position too.
func (s *ZoneRegistry) RecordMarkerReceipts(fact *receipt.Fact) {
	if s.Phase.Current != protocol.PhaseHeld ||
		fact.Sender != zonestate.GetStateSender(s.SiteName) && fact.Sender != zonestate.GetMarkerSender(s.SiteName) {
		return
	}
	if e, _ := s.FindEntry(message.ID{Sender: fact.Sender, Serial: fact.End()}); e != nil && e.Number > s.Phase.Hold.LastNumber {
		s.Phase.Hold.AddProgress(&s.Phase.Hold.Marked, fact.Members.Intersection(e.Record.Targets), s.Stamp.Lower)
	}
}
