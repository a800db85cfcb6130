package members

import (
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// CanAccept is false if the capabilities of the member's registered start exclude the message with header.
func (m *MemberState) CanAccept(header *feed.Header) bool {
	return m.Capabilities == nil || header.MinFormat <= max(m.Capabilities.MaxFormat, message.FormatV1) && m.Capabilities.AcceptsContentType(header.ContentType)
}

// SelectRobots returns the members that can block a zone. A removed robot may
// still drive, so it is among them until it is off site or its name is enrolled again.
func (s *MemberRegistry) SelectRobots() memberset.Set {
	var robots memberset.Set
	for _, class := range s.GetSettings().RobotClasses {
		robots.AddAll(s.Own.Index.GetClassMembers(class))
	}
	for index := range robots.Intersection(s.Own.Index.Removed()).All() {
		if !s.IsLatestOfName(index) || s.Members.States[index].IsOffSite {
			robots.Remove(index)
		}
	}
	return robots
}

// IsLatestOfName is false for a removed member whose name is enrolled again.
func (s *MemberRegistry) IsLatestOfName(index memberset.Index) bool {
	latest, _ := s.Own.Index.FindLatest(s.Own.GetRoster().Members[index].Name)
	return latest == index
}

// FindPositionCause returns why a robot may be in any zone, or "".
func (s *MemberRegistry) FindPositionCause(robot memberset.Index, now ledgertime.Upper) protocol.Cause {
	switch {
	case !s.Members.Positioned.Contains(robot):
		return protocol.CauseUnknownPosition
	case now >= s.GetPositionDeadline(robot):
		return protocol.CausePositionsStale
	default:
		return ""
	}
}
