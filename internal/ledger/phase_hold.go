package ledger

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// A hold replaces every attempt to infer what a replaced history had. If that history still runs, two fences remain
// after the Resume: each robot has a marker, which halts the other ledger on contact, and the position feeds have
// left it for so long that its positions and leases have ended.

// resumeWait outlasts every position and lease of another history.
var resumeWait = addClockMargin(roster.MaxValidity)

// maxListedRobotCount bounds the names in one error.
const maxListedRobotCount = 20

// hold tracks the conditions of a Resume.
type hold struct {
	// LastNumber is the last message before the hold. Only a later one is a marker.
	LastNumber uint64 `cbor:"1,keyasint,omitempty"`
	// StartIndex is that of the command that began the hold.
	StartIndex uint64 `cbor:"8,keyasint,omitempty"`
	// Marked has the members that have resolved a marker, and Positioned the robots that were reported in the hold.
	Marked     memberset.Set `cbor:"2,keyasint,omitzero"`
	Positioned memberset.Set `cbor:"3,keyasint,omitzero"`
	// NeedsWait means that resumeWait must pass after the last robot has joined either set.
	NeedsWait bool `cbor:"4,keyasint,omitempty"`
	// IsWaiting is set until the first command at or after WaitEndsAt.
	IsWaiting  bool      `cbor:"5,keyasint,omitempty"`
	WaitEndsAt lowerTime `cbor:"6,keyasint,omitempty"`
	// ReadyIndex is that of the command that began the hold or ended its wait. Until then another history may have let
	// a person into a zone, so the operator's check, and thus the ticket of the Resume, must follow it.
	ReadyIndex uint64 `cbor:"7,keyasint,omitempty"`
	// LostMembers names the running devices that the roster lacked when they were reported. It is replaced, never modified.
	LostMembers []string `cbor:"9,keyasint,omitempty"`
}

func (h *hold) restartWait(now lowerTime) {
	if h.NeedsWait {
		h.IsWaiting, h.WaitEndsAt = true, now+lowerTime(resumeWait)
	}
}

// computeRemainingWait is positive until the end of the wait is committed.
func (h *hold) computeRemainingWait(now lowerTime) time.Duration {
	if !h.IsWaiting {
		return 0
	}
	return max(time.Duration(h.WaitEndsAt-now), tickDelay)
}

// beginHold follows the first epoch of a history that replaces another. reason is for the operator.
func (s *zoneRegistry) beginHold(known charter.Continuity, reason string) {
	if known != charter.ContinuityComplete {
		s.voidInheritedMessages()
	}
	s.History.LossEpoch = s.Epoch
	s.observer.handleFeedChange(s.siteName) // findFeedRoster now describes the own site too.
	// The voters that an unfinished hold has excluded may still run, and so may whatever has halted the ledger.
	inheritsWait := s.Phase.Hold.NeedsWait || s.Phase.Current == PhaseHalted
	s.enterHold(known == charter.ContinuityUnknown || inheritsWait, reason)
}

// enterHold forgets what clearance relies on and another history may have changed.
func (s *zoneRegistry) enterHold(needsWait bool, reason string) {
	next := phaseState{Current: PhaseHeld, Reason: reason}
	next.Hold = hold{LastNumber: s.LastNumber, StartIndex: s.Tickets.Index, NeedsWait: needsWait, ReadyIndex: s.Tickets.Index}
	next.Hold.LostMembers = s.Phase.Hold.LostMembers
	next.Hold.restartWait(s.Stamp.Lower)
	s.enterPhase(next, audit.Event{})
	s.invalidatePositions()
	// The other history may have registered a start without a guarantee, and reopened any zone.
	for i := range s.zones.Robots {
		s.zones.Robots[i].IsGuaranteeSuspended = true
	}
	s.resetZoneRobots(s.own.index.Live())
	for i := range s.zones.Zones {
		if z := &s.zones.Zones[i]; z.isClosed() {
			s.startClosedPeriod(z)
		}
	}
	s.zones.Marker.Sent = nil
	s.requestMarker()
}

// advanceHold ends each command.
func (s *zoneRegistry) advanceHold() {
	if s.Phase.Current != PhaseHeld {
		return
	}
	h := &s.Phase.Hold
	var reported memberset.Set
	for index := range s.selectRobots().Difference(h.Positioned).All() {
		if s.members.states[index].Position.Latest.Index > h.StartIndex {
			reported.Add(index)
		}
	}
	h.addProgress(&h.Positioned, reported, s.Stamp.Lower)
	if h.IsWaiting && s.Stamp.Lower >= h.WaitEndsAt {
		h.IsWaiting, h.ReadyIndex = false, s.Tickets.Index
	}
}

// addProgress adds members to progress, which is one of the sets of h.
func (h *hold) addProgress(progress *memberset.Set, members memberset.Set, now lowerTime) {
	if added := members.Difference(*progress); !added.IsEmpty() {
		added.AddAll(*progress)
		*progress = added
		h.restartWait(now)
	}
}

// selectAwaitedRobots returns the robots that lack each condition of a Resume. A removed robot can meet neither, and
// blocks every zone anyway. A site without zones has no positions.
func (s *zoneRegistry) selectAwaitedRobots() (unmarked, unpositioned memberset.Set) {
	robots := s.selectRobots().Intersection(s.own.index.Live())
	if len(s.own.getRoster().Zones) > 0 {
		unpositioned = robots.Difference(s.Phase.Hold.Positioned)
	}
	return robots.Difference(s.Phase.Hold.Marked), unpositioned
}

// Resume ends a hold. It changes nothing on a ledger that is serving.
type Resume struct {
	// Absent names the robots that the operator knows to be switched off or off site.
	Absent []string `cbor:"1,keyasint,omitempty"`
}

func (*Resume) validate(string, *Limits) *Error { return nil }

func (*Resume) describeOrder() callOrder { return callOrder{requiresTicket: true} }

func (s *state) applyResume(o *Resume, c *command) result {
	if s.Phase.isServing() {
		return result{}
	}
	var absent memberset.Set
	for _, name := range o.Absent {
		index, isMember := s.own.index.FindLatest(name)
		if isMember && s.selectRobots().Contains(index) {
			absent.Add(index)
		} else if !slices.Contains(s.Phase.Hold.LostMembers, name) {
			return result{err: errorf(Invalid, "absent", "absent %.100q is not a robot of site %s", name, s.siteName)}
		}
	}
	lost := slices.DeleteFunc(s.listLostMembers(), func(name string) bool { return slices.Contains(o.Absent, name) })
	if err := s.checkResume(absent, lost); err != nil {
		return result{err: err}
	}
	if c.Request.Ticket.Index < s.Phase.Hold.ReadyIndex {
		return result{err: errorf(PreconditionFailed, TicketParameter, "the ticket precedes the hold of site %s or the end "+
			"of its wait; take a new ticket, check that every occupied zone is closed, and repeat the call", s.siteName)}
	}
	event := audit.Event{Kind: audit.KindPhase, Caller: c.Request.Caller, Members: absent}
	s.enterPhase(phaseState{Current: PhaseServing}, event)
	return result{event: &event}
}

func (s *zoneRegistry) checkResume(absent memberset.Set, lostNames []string) *Error {
	var reasons []string
	if len(lostNames) > 0 {
		reasons = append(reasons, describeMembers("device", lostNames,
			"an enrollment that this history lacks (enroll each again, or switch it off and name it in absent)"))
	}
	unmarked, unpositioned := s.selectAwaitedRobots()
	if names := s.listNames(unmarked.Difference(absent)); names != nil {
		reasons = append(reasons, describeMembers("robot", names, "not reached this history (reconnect each, or switch it off and name it in absent)"))
	}
	if names := s.listNames(unpositioned.Difference(absent)); names != nil {
		reasons = append(reasons, describeMembers("robot", names, "no position in this history (report each, or name it in absent)"))
	}
	if remaining := s.Phase.Hold.computeRemainingWait(s.Stamp.Lower); remaining > 0 {
		reasons = append(reasons, fmt.Sprintf("positions and leases of the replaced history may be valid for another %s",
			(remaining+time.Second-1).Truncate(time.Second)))
	}
	if reasons == nil {
		return nil
	}
	return errorf(Conflict, "site", "site %s cannot resume yet: %s", s.siteName, strings.Join(reasons, "; "))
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
