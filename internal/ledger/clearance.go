package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Every clearance comes from evaluateClearance. That of a message follows it here. zone_clearance.go
// has that of a zone, and clearance_robots.go the rules on positions and identities that both share.

// evaluateClearance also returns when the result may change although the state does not. It fails only for a message.
func (r *Replica) evaluateClearance(now monotonic.Time, query *ClearanceQuery) (clearance *Clearance, changeAt monotonic.Time, err *Error) {
	if query.isOfZone() {
		clearance, changeAt = r.state.readZoneClearance(query.Zone, query.Level, now, r.clock.getUpper(now))
	} else if clearance, changeAt, err = r.state.readClearance(query, now, r.clock.getUpper(now)); err != nil {
		return nil, monotonic.Never, err
	}
	if clearance.Cause == "" || clearance.Cause == CausePositionsStale {
		clearance.deny(r.getPhase().getCause())
	}
	if clearance.Clear && (r.isResumptionRecent(now) || r.clock.isGapPending(&r.state.Stamp)) {
		clearance.deny(CausePositionsStale)
	}
	if clearance.Clear {
		clearance.ValidFor = min(clearance.ValidFor, r.computeForkTimeout(now))
		if clearance.ValidFor <= 0 {
			clearance.deny(CausePossibleFork)
		}
	}
	if clearance.Clear {
		changeAt = now.Add(clearance.ValidFor)
	}
	return clearance, changeAt, nil
}

// readClearance evaluates a clearance of a message at one instant, which is now on this replica's clock and upper in ledger time.
// nextDeadline is when a robot next stops blocking without a receipt, or Never. If the zone is clear, ValidFor ends no later than the retention.
func (s *zoneRegistry) readClearance(query *ClearanceQuery, now monotonic.Time, upper upperTime) (clearance *Clearance, nextDeadline monotonic.Time, err *Error) {
	nextDeadline = monotonic.Never
	e, err := s.findEntry(query.ID)
	if err != nil {
		return nil, nextDeadline, err
	}
	if undeclared := s.own.getRoster().CheckZonesDeclared([]string{query.Zone}); undeclared != nil {
		return nil, nextDeadline, newError(Invalid, "zone", undeclared)
	}
	evidence, messageCause := s.collectEvidence(e, query.Level), s.findMessageCause(e, query.Zone, upper)
	var targetsOutside memberset.Set
	if messageCause == "" {
		targetsOutside = evidence.targets.Difference(s.members.byZone[query.Zone])
	}
	// As for a zone, a target outside blocks while it may be fresh without e, and for good if it has refused e.
	var siteWideRobots, provisionalRobots memberset.Set
	awaitDeadline := func(robot memberset.Index, deadline monotonic.Time) (isWaiting bool) {
		if now >= deadline {
			return false
		}
		nextDeadline = min(nextDeadline, deadline)
		if deadline.Sub(now) <= provisionalTimeout {
			provisionalRobots.Add(robot)
		}
		return true
	}
	for robot := range targetsOutside.Intersection(s.selectRobots()).All() {
		hasRefused := s.members.states[robot].hasWithdrawn(e.number) || evidence.receipts.findRefusal(robot) != nil
		willRefuse := !evidence.confirmed[LevelDelivered].Contains(robot) && !s.members.states[robot].canAccept(&e.header)
		if hasRefused || willRefuse || awaitDeadline(robot, s.computeMotionDeadline(evidence.appliedAt, robot)) {
			siteWideRobots.Add(robot)
		}
	}
	clearance = s.evaluateRobots(query.Zone, upper, siteWideRobots, func(robot memberset.Index) (cause Cause, isProvisional bool) {
		if s.members.states[robot].hasWithdrawn(e.number) {
			return CauseRefused, false
		}
		cause = evidence.findRobotCause(robot)
		if motionEnd := s.computeFormerMotionEnd(robot); cause == "" && now < motionEnd &&
			awaitDeadline(robot, min(motionEnd, s.computeMotionDeadline(evidence.appliedAt, robot))) {
			cause = CauseRestarted
		}
		return cause, provisionalRobots.Contains(robot)
	})
	clearance.deny(messageCause)
	if clearance.Clear {
		clearance.ValidFor = min(clearance.ValidFor, time.Duration(e.clearableUntil-upper))
	}
	return clearance, nextDeadline, nil
}

// canAccept is false if the capabilities of the member's registered start exclude the message with header.
func (m *memberState) canAccept(header *feed.Header) bool {
	return m.Capabilities == nil || header.MinFormat <= max(m.Capabilities.MaxFormat, message.FormatV1) && m.Capabilities.AcceptsContentType(header.ContentType)
}

// findMessageCause returns why e cannot clear zone whatever the robots have confirmed, or "".
func (s *siteTable) findMessageCause(e *entry, zone string, now upperTime) Cause {
	switch {
	case e.header.Subject != zone:
		return CauseSubjectMismatch
	case e.header.Priority != message.Safety:
		return CauseNotSafety
	case !s.isAboutOwnSite(e):
		return CauseWrongSite
	case e.progress.isSuperseded:
		return CauseSuperseded
	case e.number <= s.History.VoidNumber:
		return CauseHistoryLost
	case e.progress.isExpired() || now >= e.clearableUntil:
		return CauseExpired
	case e.progress.getResolution().canRequire():
		return CauseUnresolvedSites // The cause may yet become CauseWrongSite.
	default:
		return ""
	}
}

// isAboutOwnSite reports whether e targets the sender's site and requires no device of another one.
// Otherwise its subject may mean another site's zone of the same name.
func (s *siteTable) isAboutOwnSite(e *entry) (hasLocalTarget bool) {
	for _, d := range e.allDeliveries {
		if d.site == s.own {
			hasLocalTarget = !d.record.Targets.IsEmpty()
		} else if !d.record.Required.IsEmpty() {
			return false
		}
	}
	return hasLocalTarget
}

// clearanceEvidence is what the ledger knows about the members of its own site and one message.
type clearanceEvidence struct {
	targets   memberset.Set
	receipts  *receipts
	confirmed levelSets
	level     Level
	// appliedAt is closure.appliedAt, or zero if the message can clear no zone.
	appliedAt monotonic.Time
}

func (s *recentMessages) collectEvidence(e *entry, level Level) clearanceEvidence {
	evidence := clearanceEvidence{level: level}
	local, isTargeted := e.findDelivery(s.own)
	if !isTargeted {
		return evidence
	}
	evidence.targets, evidence.receipts = local.record.Targets, local.receipts
	origin := s.senders[e.header.Sender]
	if index := origin.searchClosure(e); index >= 0 {
		evidence.confirmed, evidence.appliedAt = origin.closures[index].confirmed, origin.closures[index].appliedAt
	} else {
		// The message has a cause of its own, so the receipts only keep the list of robots informative.
		evidence.confirmed = levelSets{local.receipts.getDelivered(evidence.targets), local.receipts.getApplied(evidence.targets)}
	}
	return evidence
}

// findRobotCause returns why the confirmation of a robot is lacking, or "".
func (c *clearanceEvidence) findRobotCause(robot memberset.Index) Cause {
	switch {
	case !c.targets.Contains(robot):
		return CauseNotTargeted
	case c.receipts.findRefusal(robot) != nil:
		return CauseRefused
	case c.receipts.getPending().Contains(robot):
		return CausePending
	case !c.confirmed[LevelDelivered].Contains(robot):
		return CauseRestarted
	case !c.confirmed[c.level].Contains(robot):
		return CauseNotApplied
	default:
		return ""
	}
}

func (c *Clearance) hasSameResult(other *Clearance) bool {
	return c.Clear == other.Clear && c.Cause == other.Cause && c.Total == other.Total &&
		slices.Equal(c.Blocking, other.Blocking) && slices.Equal(c.Overrides, other.Overrides) &&
		slices.Equal(c.Holders, other.Holders) && slices.Equal(c.Stopped, other.Stopped)
}
