package zones

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// MaxBaseCount bounds charterState.Bases and LostLogs. A log of an earlier history counts as one with lost entries.
const MaxBaseCount = 64

// ApplyLostLog holds the ledger, once for each voter and position: that voter's history may have closed a zone since
// the operator's check.
func (s *ZoneRegistry) ApplyLostLog(lost core.LostLog) {
	known := s.Charters.LostLogs
	if slices.Contains(known, lost) || s.Phase.Current == protocol.PhaseHalted {
		return
	}
	s.Charters.LostLogs = append(slices.Clip(known[max(len(known)+1-MaxBaseCount, 0):]), lost)
	reason := fmt.Sprintf("excluded voter %s has entries of history %d that this history lacks", lost.Voter, lost.End.History.Number)
	if lost.End.IsEmpty() {
		reason = fmt.Sprintf("excluded voter %s has a log of an earlier release, which may have entries that this history lacks", lost.Voter)
	}
	s.enterHold(charter.ContinuityUnknown, reason)
}

// A hold replaces every attempt to infer what a replaced history had. If that history still runs, two fences remain
// after the Resume: each robot has a marker, which halts the other ledger on contact, and the position feeds have
// left it for so long that its positions and leases have ended.

// maxListedRobotCount bounds the names in one error.
const maxListedRobotCount = 20

// BeginHold follows the first epoch of a history that replaces another. reason is for the operator.
func (s *ZoneRegistry) BeginHold(known charter.Continuity, reason string) {
	if known != charter.ContinuityComplete {
		s.VoidInheritedMessages()
	}
	s.History.LossEpoch = s.Epoch
	s.Observer.HandleFeedChange(s.SiteName) // FindFeedRoster now describes the own site too.
	// The voters that an unfinished hold has excluded may still run, and so may whatever has halted the ledger.
	if s.Phase.Hold.NeedsWait || s.Phase.Current == protocol.PhaseHalted {
		known = charter.ContinuityUnknown
	}
	s.enterHold(known, reason)
}

// enterHold forgets what clearance relies on and another history may have changed.
func (s *ZoneRegistry) enterHold(known charter.Continuity, reason string) {
	needsWait := known == charter.ContinuityUnknown
	next := core.PhaseState{Current: protocol.PhaseHeld, Reason: reason}
	next.Hold = core.Hold{LastNumber: s.LastNumber, StartIndex: s.Tickets.Index, NeedsWait: needsWait, ReadyIndex: s.Tickets.Index}
	next.Hold.LostMembers = s.Phase.Hold.LostMembers
	next.Hold.RestartWait(s.Stamp.Lower)
	s.EnterPhase(next, audit.Event{})
	s.InvalidatePositions()
	s.AssumeLostLimit(s.Own.GetRoster().FormerStopTime)
	s.RestartWaits(func(index memberset.Index) bool {
		return known != charter.ContinuityComplete || !s.Members.States[index].IsSpare()
	})
	s.PublishAllLeaseTerms()
	// The other history may have registered a start without a guarantee, and reopened any zone.
	for i := range s.Zones.Robots {
		s.Zones.Robots[i].IsGuaranteeSuspended = true
	}
	s.resetZoneRobots(s.Own.Index.Live())
	for i := range s.Zones.Zones {
		if z := &s.Zones.Zones[i]; z.IsClosed() {
			s.startClosedPeriod(z)
		}
	}
	s.Zones.Marker.Sent = nil
	s.requestMarker()
}

// AdvanceHold ends each command.
func (s *ZoneRegistry) AdvanceHold() {
	if s.Phase.Current != protocol.PhaseHeld {
		return
	}
	h := &s.Phase.Hold
	var reported memberset.Set
	for index := range s.SelectRobots().Difference(h.Positioned).All() {
		if s.Members.States[index].Position.Latest.Index > h.StartIndex {
			reported.Add(index)
		}
	}
	h.AddProgress(&h.Positioned, reported, s.Stamp.Lower)
	if h.IsWaiting && s.Stamp.Lower >= h.WaitEndsAt {
		h.IsWaiting, h.ReadyIndex = false, s.Tickets.Index
	}
}

// selectAwaitedRobots returns the robots that lack each condition of a Resume. A removed robot can meet neither, and
// blocks every zone anyway. A site without zones has no positions.
func (s *ZoneRegistry) selectAwaitedRobots() (unmarked, unpositioned memberset.Set) {
	robots := s.SelectRobots().Intersection(s.Own.Index.Live())
	if len(s.Own.GetRoster().Zones) > 0 {
		unpositioned = robots.Difference(s.Phase.Hold.Positioned)
	}
	return robots.Difference(s.Phase.Hold.Marked), unpositioned
}

// CheckResume lists every unmet condition of a Resume. The operator has accounted for the absent robots.
func (s *ZoneRegistry) CheckResume(absent memberset.Set, lostNames []string) *protocol.Error {
	var reasons []string
	if len(lostNames) > 0 {
		reasons = append(reasons, describeMembers("device", lostNames,
			"an enrollment that this history lacks (enroll each again, or switch it off and name it in absent)"))
	}
	unmarked, unpositioned := s.selectAwaitedRobots()
	if names := s.ListNames(unmarked.Difference(absent)); names != nil {
		reasons = append(reasons, describeMembers("robot", names, "not reached this history (reconnect each, or switch it off and name it in absent)"))
	}
	if names := s.ListNames(unpositioned.Difference(absent)); names != nil {
		reasons = append(reasons, describeMembers("robot", names, "no position in this history (report each, or name it in absent)"))
	}
	if remaining := s.Phase.Hold.ComputeRemainingWait(s.Stamp.Lower); remaining > 0 {
		reasons = append(reasons, fmt.Sprintf("positions and leases of the replaced history may be valid for another %s",
			(remaining+time.Second-1).Truncate(time.Second)))
	}
	if reasons == nil {
		return nil
	}
	return protocol.Errorf(protocol.Conflict, "site", "site %s cannot resume yet: %s", s.SiteName, strings.Join(reasons, "; "))
}

func describeMembers(noun string, names []string, condition string) string {
	list := strings.Join(names[:min(len(names), maxListedRobotCount)], ", ")
	if omittedCount := len(names) - maxListedRobotCount; omittedCount > 0 {
		list += fmt.Sprintf(" and %d more", omittedCount)
	}
	if len(names) == 1 {
		return noun + " " + list + " has " + condition
	}
	return noun + "s " + list + " have " + condition
}
