package main

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
)

const (
	// duplicateDetectionTime counts from the clone's connection. The manual has about 3 s from its registration.
	duplicateDetectionTime = 4 * time.Second
	maxColdStartTime       = 5 * time.Second
)

// findLoss returns the loss of history that may have undone an attempt of a call, or nil.
func (v *verifier) findLoss(call interval) *period {
	losses := v.periodsByKind[periodLoss]
	if index := slices.IndexFunc(losses, func(loss *period) bool { return loss.overlaps(call) }); index >= 0 {
		return losses[index]
	}
	return nil
}

func (v *verifier) mayBeLost(call interval) bool { return v.findLoss(call) != nil }

// findNextStart returns when the first period of kind began after instant, or maxTimestamp.
func (v *verifier) findNextStart(kind periodKind, instant timestamp) timestamp {
	for _, next := range v.periodsByKind[kind] {
		if next.Start >= instant {
			return next.Start
		}
	}
	return maxTimestamp
}

// checkHolds expects that only a recovery changes the number of the history, and that the site then grants nothing until the resume.
func (v *verifier) checkHolds() {
	var hold *interval
	for index, answer := range v.siteAnswers {
		recoveryCount, isHeld, isRecovering, previous := 0, false, false, v.siteAnswers[max(index-1, 0)]
		for _, recovery := range v.periodsByKind[periodRecovery] {
			if recovery.End < answer.Start {
				recoveryCount, isHeld = recoveryCount+1, answer.End < v.findNextStart(periodResume, recovery.End)
			}
			isRecovering = isRecovering || recovery.overlaps(interval{previous.Start, answer.End})
		}
		v.expectRule("recovery_holds", answer.History > recoveryCount && (answer.Phase == client.PhaseHeld || !isHeld) &&
			(answer.History == previous.History || answer.History > previous.History && isRecovering), "%+v after %+v", answer, previous)
		switch {
		case answer.Phase != client.PhaseServing && hold == nil:
			hold = &interval{answer.End, answer.End}
		case answer.Phase != client.PhaseServing:
			hold.End = answer.Start
		}
		if hold != nil && (answer.Phase == client.PhaseServing || index == len(v.siteAnswers)-1) {
			v.expectNoGrant("hold_grants_nothing", *hold)
			hold = nil
		}
	}
	for _, loss := range v.periodsByKind[periodLoss] {
		v.expectNoGrant("loss_grants_nothing", interval{loss.End, v.findNextStart(periodRecovery, loss.End) + resumeWait})
	}
	for _, coldStart := range v.periodsByKind[periodColdStart] {
		v.expectRule("cold_start", coldStart.End-coldStart.Start <= maxColdStartTime, "a zone is clear after %s", coldStart.End-coldStart.Start)
	}
}

// expectNoGrant expects that no zone is clear and no permit is renewed in hold.
func (v *verifier) expectNoGrant(name rule, hold interval) {
	var grants []any
	for _, c := range v.clearances {
		if c.Answer.Clear && hold.contains(c.interval) {
			grants = append(grants, *c)
		}
	}
	for _, answers := range v.answersByMachine {
		for _, a := range answers {
			if a.ValidForMillis > 0 && hold.contains(interval{a.getCurrentTime() - roundingError, a.End}) {
				grants = append(grants, *a)
			}
		}
	}
	v.expectRule(name, len(grants) == 0, "%d grants in %d: %+v", len(grants), hold, grants[:min(len(grants), 2)])
}

// checkClones expects that two machines with one key are detected, never have permits together, and block every zone until `members confirm`.
func (v *verifier) checkClones() {
	for _, duplicate := range v.periodsByKind[periodClone] {
		detectionTime := maxTimestamp
		for _, c := range v.clearances {
			if c.Start > duplicate.Start && slices.Contains(c.Answer.Blocking, client.Blocker{Name: duplicate.Node, Cause: "duplicate"}) {
				detectionTime = min(detectionTime, c.End)
			}
		}
		for name, start := range map[rule]timestamp{"clone_blocks": detectionTime, "clone_detected": duplicate.Start + duplicateDetectionTime} {
			for _, c := range v.clearances {
				if (interval{start, duplicate.End}).contains(c.interval) {
					v.expectRule(name, !c.Answer.Clear, "%s has a clone since %d: %+v", duplicate.Node, duplicate.Start, c)
				}
			}
		}
	}
	for machine, answers := range v.answersByMachine {
		for _, a := range answers {
			if machine.isClone && a.ValidForMillis > 0 {
				v.expectRule("one_machine", !slices.ContainsFunc(v.answersByMachine[machineKey{device: machine.device}], func(original *zoneAnswer) bool {
					return max(original.End, a.End) < min(original.getExpiry(), a.getExpiry())
				}), "the original has a permit beside %+v", a)
			}
		}
	}
}
