package ledger

import (
	"cmp"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// sightingRun is the period in which the leader has had reports of one start of a duplicate, and of no other.
type sightingRun struct {
	incarnation     receipt.Incarnation
	firstAt, lastAt upperTime
	// machineRefusedAt is when another machine last asked to register as the member, or 0.
	machineRefusedAt monotonic.Time
	// bindingDelayedAt is when checkFirstBinding last delayed a registration with an ID, or 0.
	bindingDelayedAt monotonic.Time
}

// observeStarts handles a relay's report. It returns the time by which the relay dates later sightings,
// or zero if the relay must repeat these, because they have led to a change that is not yet committed.
func (r *Replica) observeStarts(now monotonic.Time, report *StartReport) Time {
	// A leader that has just resumed from a pause may yet read old packets, so it states only a time that a quorum has confirmed.
	confirmedAt := r.group.CurrentAt()
	if confirmedAt == 0 {
		return Time{}
	}
	r.observeDeviceClocks(now, report)
	isSettled := true
	for _, period := range report.Periods {
		since := unknownPast
		if period.Since != (Time{}) && period.Since.Timeline == r.state.Timeline {
			since = period.Since.Upper
			r.clock.observeLowerBound(now, since)
		}
		for _, start := range period.Starts {
			if start.Incarnation != 0 && r.state.own.index.Live().Contains(start.Member) && r.observeStart(now, start, since) {
				isSettled = false
			}
		}
	}
	r.checkSoleDeviceClock(now, report)
	if !isSettled {
		return Time{}
	}
	return r.readTime(confirmedAt)
}

// observeStart handles a start from which a relay has received data after since.
func (r *Replica) observeStart(now monotonic.Time, start receipt.Start, since upperTime) (isChanging bool) {
	member := &r.state.members.states[start.Member]
	if member.isFirstSightingAfterRoaming(start) {
		change := &duplicateChange{Start: start, RegisteredAt: member.RegisteredAt, HasRoamed: true}
		_ = r.proposeCommand(now, &command{Duplicate: change}, func(monotonic.Time, result) {}) // The next report repeats it.
	}
	// After a loss of history, a relay's roster may list a duplicate of which the ledger has no evidence.
	isCurrent, isListed := start.Incarnation == member.Incarnation, r.state.own.getRoster().Duplicates.Contains(start.Member)
	if !start.HasSuccessor && (isCurrent && member.Duplicate == nil && !isListed || since <= member.RegisteredAt) {
		return false
	}
	if r.state.isRegistrationLost(member, start.Incarnation) {
		r.reportLostRegistration(now, start)
		if !isListed {
			return false // Its next receipt makes it the current start.
		}
	}
	evidence := member.addEvidence(start, since)
	if !evidence.IsProven && !isCurrent && start.Address.IsValid() && start.Address == member.Address {
		return false // This is a delayed packet from before a restart. A copy with that address would be heard later too.
	}
	change := &duplicateChange{Start: start, RegisteredAt: member.RegisteredAt}
	switch duration := min(r.leadership.extendSightingRun(start, since), time.Duration(since-member.RegisteredAt)); {
	case member.Duplicate == nil || *member.Duplicate != evidence:
		change.Evidence = &evidence
		r.proposeDuplicateChange(now, change, "several machines use the identity of one member; switch off the copy")
	case duration < r.state.computeCopyValidity(start.Member):
		return false
	case duration >= duplicateTimeout && member.isOriginal(start) && !evidence.IsAmbiguous,
		duration >= replacementTimeout && isCurrent && !evidence.IsProven:
		r.proposeDuplicateChange(now, change, "only one machine still uses the identity of a member")
	default:
		return false
	}
	return true
}

// reportLostRegistration declares a loss, and then records start so that it is no evidence in later epochs.
func (r *Replica) reportLostRegistration(now monotonic.Time, start receipt.Start) {
	member := &r.state.members.states[start.Member]
	if start.Incarnation == member.LostIncarnation {
		return
	}
	if found, isFound := r.state.findStartEvidence(start.Member, start.Incarnation); isFound {
		r.haltOnEvidence(now, found)
	} else if start.Incarnation > member.LostIncarnation {
		change := &duplicateChange{Start: start, RegisteredAt: member.RegisteredAt, IsRegistrationLost: true}
		_ = r.proposeCommand(now, &command{Duplicate: change}, func(monotonic.Time, result) {}) // The next report repeats it.
	}
}

// computeCopyValidity returns how long after the date of its last sighting a machine that was cut off may have a valid state.
func (s *zoneRegistry) computeCopyValidity(index memberset.Index) time.Duration {
	return maxSightingGap + addClockMargin(max(s.getLongestMaxStaleness(index), s.zones.getRobot(index).EarlierMaxStaleness))
}

// isOriginal also accepts a start from the original's address whose registration the ledger has lost.
func (m *memberState) isOriginal(start receipt.Start) bool {
	isUnregistered := start.Incarnation > m.getHighestIncarnation() || start.Incarnation == m.LostIncarnation && m.LostIncarnation > m.Original.Incarnation
	return start.Incarnation == m.Original.Incarnation ||
		isUnregistered && start.Address.IsValid() && start.Address == cmp.Or(m.Original.Address, m.Address)
}

// addEvidence returns the member's evidence of a duplicate, extended by a sighting of start after since.
func (m *memberState) addEvidence(start receipt.Start, since upperTime) duplicate {
	evidence, former := *cmp.Or(m.Duplicate, &duplicate{}), m.FormerOriginal.Incarnation
	outlivesItsPackets := start.Incarnation != m.Incarnation && since > m.RegisteredAt+upperTime(datagram.MaxLifetime)
	evidence.IsProven = evidence.IsProven || start.HasSuccessor || outlivesItsPackets
	evidence.IsAmbiguous = evidence.IsAmbiguous || evidence.IsProven && (former == start.Incarnation || former == m.Incarnation)
	return evidence
}

// extendSightingRun returns for how long start is the only one of its member that is reported.
func (l *leadership) extendSightingRun(start receipt.Start, since upperTime) time.Duration {
	run := l.sightings[start.Member]
	if run.incarnation != start.Incarnation || since > run.lastAt+upperTime(maxSightingGap) {
		run.incarnation, run.firstAt = start.Incarnation, max(since, run.lastAt)
	}
	run.lastAt = max(since, run.lastAt)
	l.sightings[start.Member] = run
	return time.Duration(run.lastAt - run.firstAt)
}

// proposeDuplicateChange ignores a refusal, since the next report leads to the same change.
func (r *Replica) proposeDuplicateChange(now monotonic.Time, change *duplicateChange, warning string) {
	_ = r.proposeCommand(now, &command{Duplicate: change}, func(_ monotonic.Time, outcome result) {
		if outcome.err == nil {
			r.config.Logger.Warn("duplicate identity: "+warning, "name", r.Roster().Members[change.Start.Member].Name, "incarnation", change.Start.Incarnation)
		}
	})
}
