package record

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
)

const (
	// duplicateDetectionTime counts from the clone's connection. The manual has about 3 s from its registration.
	duplicateDetectionTime = 4 * time.Second
	maxColdStartTime       = 5 * time.Second
	// ResumeWait is the hold after a recovery whose replaced history may still run.
	ResumeWait = 61 * time.Second
)

// findLoss returns the loss of history that may have undone an attempt of a call, or nil.
func (v *Verifier) findLoss(call Interval) *Period {
	losses := v.periodsByKind[PeriodLoss]
	if index := slices.IndexFunc(losses, func(loss *Period) bool { return loss.overlaps(call) }); index >= 0 {
		return losses[index]
	}
	return nil
}

func (v *Verifier) mayBeLost(call Interval) bool { return v.findLoss(call) != nil }

// findNextStart returns when the first period of kind began after instant, or MaxTimestamp.
func (v *Verifier) findNextStart(kind PeriodKind, instant Timestamp) Timestamp {
	for _, next := range v.periodsByKind[kind] {
		if next.Start >= instant {
			return next.Start
		}
	}
	return MaxTimestamp
}

// checkHolds expects that only a recovery changes the number of the history, and that the site then grants nothing until the resume.
func (v *Verifier) checkHolds() {
	var hold *Interval
	for index, answer := range v.siteAnswers {
		recoveryCount, isHeld, isRecovering, previous := 0, false, false, v.siteAnswers[max(index-1, 0)]
		for _, recovery := range v.periodsByKind[PeriodRecovery] {
			if recovery.End < answer.Start {
				recoveryCount, isHeld = recoveryCount+1, answer.End < v.findNextStart(PeriodResume, recovery.End)
			}
			isRecovering = isRecovering || recovery.overlaps(Interval{previous.Start, answer.End})
		}
		v.expectRule("recovery_holds", answer.History > recoveryCount && (answer.Phase == client.PhaseHeld || !isHeld) &&
			(answer.History == previous.History || answer.History > previous.History && isRecovering), "%+v after %+v", answer, previous)
		switch {
		case answer.Phase != client.PhaseServing && hold == nil:
			hold = &Interval{answer.End, answer.End}
		case answer.Phase != client.PhaseServing:
			hold.End = answer.Start
		}
		if hold != nil && (answer.Phase == client.PhaseServing || index == len(v.siteAnswers)-1) {
			v.expectNoGrant("hold_grants_nothing", *hold)
			hold = nil
		}
	}
	for _, loss := range v.periodsByKind[PeriodLoss] {
		v.expectNoGrant("loss_grants_nothing", Interval{loss.End, v.findNextStart(PeriodRecovery, loss.End) + ResumeWait})
	}
	for _, coldStart := range v.periodsByKind[PeriodColdStart] {
		v.expectRule("cold_start", coldStart.End-coldStart.Start <= maxColdStartTime, "a zone is clear after %s", coldStart.End-coldStart.Start)
	}
}

// expectNoGrant expects that no zone is clear and no permit is renewed in hold.
func (v *Verifier) expectNoGrant(name Rule, hold Interval) {
	var grants []any
	for _, c := range v.clearances {
		if c.Answer.Clear && hold.contains(c.Interval) {
			grants = append(grants, *c)
		}
	}
	for _, answers := range v.answersByMachine {
		for _, a := range answers {
			if a.ValidForMillis > 0 && hold.contains(Interval{a.getCurrentTime() - roundingError, a.End}) {
				grants = append(grants, *a)
			}
		}
	}
	v.expectRule(name, len(grants) == 0, "%d grants in %d: %+v", len(grants), hold, grants[:min(len(grants), 2)])
}

// checkClones expects that two machines with one key are detected, never have permits together, and block every zone until `members confirm`.
// An operator's parking, which checkListedParking verifies, excuses both.
func (v *Verifier) checkClones() {
	for _, duplicate := range v.periodsByKind[PeriodClone] {
		detectionTime := MaxTimestamp
		for _, c := range v.clearances {
			if c.Start > duplicate.Start && slices.Contains(c.Answer.Blocking, client.Blocker{Name: duplicate.Node, Cause: "duplicate"}) {
				detectionTime = min(detectionTime, c.End)
			}
		}
		for name, start := range map[Rule]Timestamp{"clone_blocks": detectionTime, "clone_detected": duplicate.Start + duplicateDetectionTime} {
			for _, c := range v.clearances {
				if (Interval{start, duplicate.End}).contains(c.Interval) {
					isParked := slices.ContainsFunc(c.Answer.Parked, func(p client.Parking) bool { return p.Name == duplicate.Node && p.Caller != "" })
					v.expectRule(name, !c.Answer.Clear || isParked, "%s has a clone since %d: %+v", duplicate.Node, duplicate.Start, c)
				}
			}
		}
	}
	for machine, answers := range v.answersByMachine {
		for _, a := range answers {
			if machine.isClone && a.ValidForMillis > 0 {
				v.expectRule("one_machine", !slices.ContainsFunc(v.answersByMachine[machineKey{device: machine.device}], func(original *ZoneAnswer) bool {
					return max(original.End, a.End) < min(original.GetExpiry(), a.GetExpiry())
				}), "the original has a permit beside %+v", a)
			}
		}
	}
}
