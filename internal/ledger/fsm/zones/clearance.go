package zones

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Every clearance comes from evaluateClearance. That of a message follows it here. zone_clearance.go
// has that of a zone, and clearance_robots.go the rules on positions, permits and identities that both share.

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
	evidence.canClear = messageCause == ""
	clearance, nextDeadline = (&evaluation{registry: s, closure: evidence, now: now, upper: upper}).evaluateRobots(query.Zone, s.SelectRobots())
	clearance.Deny(messageCause)
	if clearance.Clear {
		clearance.ValidFor = min(clearance.ValidFor, time.Duration(e.ClearableUntil-upper))
	}
	return clearance, nextDeadline, nil
}

// messageEvidence is the closureEvidence of a message.
type messageEvidence struct {
	registry  *ZoneRegistry
	entry     *messages.Entry
	targets   memberset.Set
	receipts  *receipts.State
	confirmed receipts.LevelSets
	level     protocol.Level
	// canClear is false if the message has a cause of its own. published is then unset.
	canClear  bool
	published permit.Announcement
}

func (s *ZoneRegistry) collectEvidence(e *messages.Entry, level protocol.Level) *messageEvidence {
	evidence := &messageEvidence{registry: s, entry: e, level: level}
	local, isTargeted := e.FindDelivery(s.Own)
	if !isTargeted {
		return evidence
	}
	evidence.targets, evidence.receipts = local.Record.Targets, local.Receipts
	origin := s.Senders[e.Header.Sender]
	if index := origin.SearchClosure(e); index >= 0 {
		closure := &origin.Closures[index]
		evidence.confirmed, evidence.published = closure.Confirmed, permit.Announcement{Mark: closure.LastMark, CommittedAt: closure.AppliedAt}
		// Until these settings, a lease may have proved nothing about the message.
		if mark := max(s.Zones.RecipientsMark, s.Zones.ZonesOnlyMark); mark != 0 {
			evidence.published = permit.Announcement{Mark: max(mark, closure.LastMark), CommittedAt: max(s.Commits.GetCommitTime(mark), closure.AppliedAt)}
		}
	} else {
		// The message has a cause of its own, so the receipts only keep the list of robots informative.
		evidence.confirmed = receipts.LevelSets{local.Receipts.GetDelivered(evidence.targets), local.Receipts.GetApplied(evidence.targets)}
	}
	return evidence
}

// coversEntry is true for a target. The clearance of a message says nothing of other robots outside the zone.
func (c *messageEvidence) coversEntry(robot memberset.Index) bool {
	return c.canClear && c.targets.Contains(robot)
}

func (c *messageEvidence) findAnnouncement(robot memberset.Index) permit.Announcement {
	if !c.coversEntry(robot) {
		return permit.Unannounced
	}
	s, member := c.registry, &c.registry.Members.States[robot]
	hasRefused := member.HasWithdrawn(c.entry.Number) || c.receipts.FindRefusal(robot) != nil
	willRefuse := !c.confirmed[protocol.LevelDelivered].Contains(robot) && !member.CanAccept(&c.entry.Header)
	// The lease of such a class proves nothing about a message.
	isZonesOnly := s.GetSettings().Classes[s.Own.GetRoster().Members[robot].Class].ZonesOnly
	if hasRefused || willRefuse || isZonesOnly {
		return permit.Unannounced
	}
	return c.published
}

func (*messageEvidence) admitsStop(memberset.Index) bool { return false }

func (c *messageEvidence) findCause(robot memberset.Index) protocol.Cause {
	switch {
	case c.registry.Members.States[robot].HasWithdrawn(c.entry.Number):
		return protocol.CauseRefused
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
