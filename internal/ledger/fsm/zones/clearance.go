package zones

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Every clearance comes from evaluateClearance. That of a message follows it here. zone_clearance.go
// has that of a zone, and clearance_robots.go the rules on positions and identities that both share.

// ReadClearance evaluates a clearance of a message at one instant, which is now on this replica's clock and upper in ledger time.
// nextDeadline is when a robot next stops blocking without a receipt, or Never. If the zone is clear, ValidFor ends no later than the retention.
func (s *ZoneRegistry) ReadClearance(query *protocol.ClearanceQuery, now monotonic.Time, upper ledgertime.Upper) (clearance *protocol.Clearance, nextDeadline monotonic.Time, err *protocol.Error) {
	nextDeadline = monotonic.Never
	e, err := s.FindEntry(query.ID)
	if err != nil {
		return nil, nextDeadline, err
	}
	if undeclared := s.Own.GetRoster().CheckZonesDeclared([]string{query.Zone}); undeclared != nil {
		return nil, nextDeadline, protocol.NewError(protocol.Invalid, "zone", undeclared)
	}
	evidence, messageCause := s.collectEvidence(e, query.Level), s.FindMessageCause(e, query.Zone, upper)
	var targetsOutside memberset.Set
	if messageCause == "" {
		targetsOutside = evidence.targets.Difference(s.Members.ByZone[query.Zone])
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
	for robot := range targetsOutside.Intersection(s.SelectRobots()).All() {
		hasRefused := s.Members.States[robot].HasWithdrawn(e.Number) || evidence.receipts.FindRefusal(robot) != nil
		willRefuse := !evidence.confirmed[protocol.LevelDelivered].Contains(robot) && !s.Members.States[robot].CanAccept(&e.Header)
		if hasRefused || willRefuse || awaitDeadline(robot, s.computeMotionDeadline(evidence.appliedAt, robot)) {
			siteWideRobots.Add(robot)
		}
	}
	clearance = s.EvaluateRobots(query.Zone, upper, siteWideRobots, func(robot memberset.Index) (cause protocol.Cause, isProvisional bool) {
		if s.Members.States[robot].HasWithdrawn(e.Number) {
			return protocol.CauseRefused, false
		}
		cause = evidence.findRobotCause(robot)
		if motionEnd := s.ComputeFormerMotionEnd(robot); cause == "" && now < motionEnd &&
			awaitDeadline(robot, min(motionEnd, s.computeMotionDeadline(evidence.appliedAt, robot))) {
			cause = protocol.CauseRestarted
		}
		return cause, provisionalRobots.Contains(robot)
	})
	clearance.Deny(messageCause)
	if clearance.Clear {
		clearance.ValidFor = min(clearance.ValidFor, time.Duration(e.ClearableUntil-upper))
	}
	return clearance, nextDeadline, nil
}

// clearanceEvidence is what the ledger knows about the members of its own site and one message.
type clearanceEvidence struct {
	targets   memberset.Set
	receipts  *messages.Receipts
	confirmed messages.LevelSets
	level     protocol.Level
	// appliedAt is closure.appliedAt, or zero if the message can clear no zone.
	appliedAt monotonic.Time
}

func (s *ZoneRegistry) collectEvidence(e *messages.Entry, level protocol.Level) clearanceEvidence {
	evidence := clearanceEvidence{level: level}
	local, isTargeted := e.FindDelivery(s.Own)
	if !isTargeted {
		return evidence
	}
	evidence.targets, evidence.receipts = local.Record.Targets, local.Receipts
	origin := s.Senders[e.Header.Sender]
	if index := origin.SearchClosure(e); index >= 0 {
		evidence.confirmed, evidence.appliedAt = origin.Closures[index].Confirmed, origin.Closures[index].AppliedAt
	} else {
		// The message has a cause of its own, so the receipts only keep the list of robots informative.
		evidence.confirmed = messages.LevelSets{local.Receipts.GetDelivered(evidence.targets), local.Receipts.GetApplied(evidence.targets)}
	}
	return evidence
}

// findRobotCause returns why the confirmation of a robot is lacking, or "".
func (c *clearanceEvidence) findRobotCause(robot memberset.Index) protocol.Cause {
	switch {
	case !c.targets.Contains(robot):
		return protocol.CauseNotTargeted
	case c.receipts.FindRefusal(robot) != nil:
		return protocol.CauseRefused
	case c.receipts.GetPending().Contains(robot):
		return protocol.CausePending
	case !c.confirmed[protocol.LevelDelivered].Contains(robot):
		return protocol.CauseRestarted
	case !c.confirmed[c.level].Contains(robot):
		return protocol.CauseNotApplied
	default:
		return ""
	}
}
