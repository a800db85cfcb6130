package record

import (
	"cmp"
	"net/http"
	"slices"
	"sort"

	"github.com/kernwick/kernwick/client"
)

type zoneKey struct{ site, zone string }

// getLossTime returns when a loss of history may have erased c, or MaxTimestamp.
func (v *Verifier) getLossTime(c *Closure) Timestamp {
	if loss := v.findLoss(c.Close); loss != nil {
		return loss.End
	}
	return MaxTimestamp
}

// getPossiblePeriod returns the time outside which no attempt of c can have stood. If a recovery may have
// undone its release, or kept another attempt than the answered one, it can stand until its holder's next closure.
func (v *Verifier) getPossiblePeriod(c *Closure) Interval {
	loss := cmp.Or(v.findLoss(c.Release), v.findLoss(c.Close))
	if loss == nil {
		return Interval{c.Close.Start, c.Release.End}
	}
	end := MaxTimestamp
	for _, later := range v.closuresByZone[zoneKey{c.Site, c.Zone}] {
		if later.Holder == c.Holder && later.Close.Start > max(loss.End, c.Close.End) && !v.mayBeLost(later.Close) {
			end = min(end, later.Close.End)
		}
	}
	return Interval{c.Close.Start, end}
}

// isStanding reports whether c was acknowledged before period, and nobody began to release it until its end.
// The hold stands in for a lost closure, so a resume ends that.
func (v *Verifier) isStanding(c *Closure, period Interval) bool {
	return Interval{c.Close.End, c.Release.Start}.contains(period) && period.End <= v.findNextStart(PeriodResume, v.getLossTime(c))
}

// mustKnowClosure reports whether a robot that was current at the start of period must have zone as closed until its end.
func (v *Verifier) mustKnowClosure(name, zone string, period Interval) bool {
	return slices.ContainsFunc(v.closuresByZone[zoneKey{GetSite(name), zone}], func(c *Closure) bool {
		return v.isStanding(c, period) && (FindMember(name).Class != ClassTugger || c.HasPayload && period.End < v.getLossTime(c))
	})
}

func (v *Verifier) mayBeClosed(zone zoneKey, period Interval) bool {
	return slices.ContainsFunc(v.closuresByZone[zone], func(c *Closure) bool { return v.getPossiblePeriod(c).overlaps(period) })
}

// getEarliestCloseTime returns since when zone may have been closed without a break at some instant of period.
func (v *Verifier) getEarliestCloseTime(zone zoneKey, period Interval) Timestamp {
	earliest := MaxTimestamp
	for isExtended := true; isExtended; period = (Interval{earliest, earliest}) {
		isExtended = false
		for _, c := range v.closuresByZone[zone] {
			if possible := v.getPossiblePeriod(c); possible.overlaps(period) && possible.Start < earliest {
				earliest, isExtended = possible.Start, true
			}
		}
	}
	return earliest
}

// checkZoneAnswer expects a permit to be the ledger's state at an instant since the node's start, and at most max_staleness before its expiry.
func (v *Verifier) checkZoneAnswer(a *ZoneAnswer) {
	if a.ValidForMillis == 0 {
		return
	}
	site := GetSite(a.Device)
	period := Interval{max(a.getCurrentTime()-roundingError, a.StartedAt), a.End}.addMargin(v.clockSkew)
	v.expectRule("zone_state", a.ValidForMillis <= ParametersBySite[site].MaxStaleness.Milliseconds(), "%+v is valid for too long", a)
	for _, zone := range ParametersBySite[site].Zones {
		isCorrect := !v.mustKnowClosure(a.Device, zone, period)
		if slices.Contains(a.Closed, zone) { // A tugger can miss a reopening.
			isCorrect = FindMember(a.Device).Class == ClassTugger || v.mayBeClosed(zoneKey{site, zone}, period)
		}
		v.expectRule("zone_state", isCorrect, "zone %s: %+v", zone, a)
	}
}

// checkClearance checks any answer about a zone or a message.
func (v *Verifier) checkClearance(c *Clearance) {
	answer, expectedCode := c.Answer, http.StatusConflict
	if v.coverage["clearance "+describeClearance(c)]++; answer.Clear {
		expectedCode = http.StatusOK
	}
	v.expectRule("clear_answer", answer.Clear == (answer.Cause == "" && len(answer.Blocking) == 0) && (c.StatusCode == 0 || c.StatusCode == expectedCode) &&
		answer.Cause != "history_lost", "%+v", c)
	for _, override := range answer.Immobilized {
		v.expectRule("immobilized", v.mayBeImmobilized(override.Name, c.Interval), "%+v lists %+v", c, override)
	}
	for _, listed := range answer.Parked {
		v.checkListedParking(c, listed)
	}
	if c.MessageID != "" {
		v.checkMessageClearance(c)
		return
	}
	for _, standing := range v.closuresByZone[zoneKey{c.Site, c.Zone}] {
		if (len(answer.Holders) > 0 || answer.Cause == client.CauseOpen) && v.isStanding(standing, c.Interval) && c.End < v.getLossTime(standing) {
			v.expectRule("closure_stands", slices.ContainsFunc(answer.Holders, func(holder client.Holder) bool { return holder.ClosureID == standing.ID }),
				"%+v lacks %+v", c, standing)
		}
	}
	for _, stopped := range answer.Stopped {
		v.checkStopGuarantee(c, stopped.Name)
	}
	if answer.Clear {
		v.checkHolders(c)
		v.checkClearPositions(c)
		v.checkMachines(c)
	}
}

// checkMachines compares a clear answer with what each machine was allowed to do, and did.
func (v *Verifier) checkMachines(c *Clearance) {
	for machine, answers := range v.answersByMachine {
		if GetSite(machine.device) != c.Site || v.mayBeImmobilized(machine.device, c.Interval) {
			continue
		}
		v.checkNextPermit(c, answers)
		if !machine.isClone {
			v.checkEarlierPermit(c, machine.device, answers)
		}
		if !machine.isClone && c.Level == client.LevelApplied && FindMember(machine.device).Class == ClassRobot {
			v.checkNextEntry(c, machine.device)
		}
	}
}

func describeClearance(c *Clearance) string {
	subject := map[bool]string{true: "of a zone: ", false: "of a message: "}[c.MessageID == ""]
	switch {
	case c.Answer.Clear:
		return subject + "clear"
	case c.Answer.Cause == "" && len(c.Answer.Blocking) > 0:
		return subject + c.Answer.Blocking[0].Cause
	}
	return subject + c.Answer.Cause
}

// checkHolders expects that a clear zone has holders, that none of them is released, and that every robot can understand one.
func (v *Verifier) checkHolders(c *Clearance) {
	isKnown, hasPayload := len(c.Answer.Holders) > 0, false
	for _, holder := range c.Answer.Holders {
		isHolderKnown := false
		for _, candidate := range v.closuresByZone[zoneKey{c.Site, c.Zone}] {
			possible := v.getPossiblePeriod(candidate)
			if holder.ClosureID == candidate.ID && !v.mayBeLost(candidate.Release) {
				possible.End = candidate.Release.End
			} else if holder.ClosureID != candidate.ID && !v.mayBeLost(candidate.Close) { // An earlier attempt, which the answered one replaces.
				possible.End = candidate.Close.End
			}
			if holder.Name == candidate.Holder && possible.overlaps(c.Interval) {
				isHolderKnown, hasPayload = true, hasPayload || candidate.HasPayload
			}
		}
		isKnown = isKnown && isHolderKnown
	}
	v.expectRule("clear_closed", isKnown, "%+v", c)
	if slices.ContainsFunc(SelectNames(c.Site, ClassTugger), func(name string) bool { return len(v.locationsByDevice[name]) > 0 }) {
		v.expectRule("unsupported_blocks", hasPayload, "%+v", c)
	}
}

// checkStopGuarantee expects that a robot counts as stopped only if its class has the guarantee, and max_staleness + braking_time has passed since the close.
// The wait for a robot whose lease was suspended began earlier, so it suffices that it has finished braking after its last permit without the closure.
func (v *Verifier) checkStopGuarantee(c *Clearance, name string) {
	parameters, hasHadPermit, motionEnd := ParametersBySite[c.Site], false, Timestamp(0)
	answers := v.answersByMachine[machineKey{device: name}]
	for _, a := range slices.Backward(answers[:sort.Search(len(answers), func(index int) bool { return answers[index].End >= c.Start })]) {
		if hasHadPermit = hasHadPermit || a.ValidForMillis > 0; a.ValidForMillis > 0 && !slices.Contains(a.Closed, c.Zone) {
			motionEnd = a.GetExpiry() + parameters.BrakingTime
			break
		}
	}
	isDue := v.getEarliestCloseTime(zoneKey{c.Site, c.Zone}, c.Interval)+parameters.MaxStaleness+parameters.BrakingTime <= c.End
	v.expectRule("stop_guarantee", !hasHadPermit || FindMember(name).Class == ClassRobot && (isDue || motionEnd <= c.End+v.clockSkew),
		"%+v counts %s, which may move until %d", c, name, motionEnd)
}

// checkNextPermit expects that after a clear answer, the next permit of a machine has the closure, in the zone or outside it.
// Only a lookahead excuses it.
func (v *Verifier) checkNextPermit(c *Clearance, answers []*ZoneAnswer) {
	later := answers[sort.Search(len(answers), func(index int) bool { return answers[index].Start > c.End+v.clockSkew }):]
	index := slices.IndexFunc(later, func(a *ZoneAnswer) bool { return a.ValidForMillis > 0 })
	if index < 0 {
		return
	}
	permit, period := later[index], Interval{c.Start, later[index].End + v.clockSkew}
	mayHaveReopened := slices.ContainsFunc(v.closuresByZone[zoneKey{c.Site, c.Zone}], func(other *Closure) bool { return other.Release.overlaps(c.Interval) })
	if !mayHaveReopened && FindMember(permit.Device).Class == ClassRobot {
		period.Start = c.End
	}
	if !v.mustKnowClosure(permit.Device, c.Zone, period) {
		return
	}
	if hasClosure := slices.Contains(permit.Closed, c.Zone); hasClosure || len(v.measurementsByDevice[permit.Device]) == 0 {
		v.expectRule("clear_confirmed", hasClosure, "%+v is clear before %+v", c, permit)
	} else {
		v.expectRule("lookahead", v.mayBeExcusedByLookahead(permit.Device, c), "%+v is clear before %+v", c, permit)
	}
}

// checkEarlierPermit expects that a robot which counts in a clear zone no longer moves, if the level is applied or it is listed as stopped.
func (v *Verifier) checkEarlierPermit(c *Clearance, name string, answers []*ZoneAnswer) {
	isStopped := containsBlocker(c.Answer.Stopped, name)
	if !isStopped && c.Level != client.LevelApplied {
		return
	}
	if v.isAlwaysLocated(name, c.Zone, c.Interval) {
		v.expectRule("no_motion", !v.isAlwaysMoving(name, c.Interval), "%s moves in %+v", name, c)
	}
	period := c.addMargin(v.clockSkew)
	first := sort.Search(len(answers), func(index int) bool { return answers[index].End >= period.Start })
	next := sort.Search(len(answers), func(index int) bool { return answers[index].Start > period.End })
	if first == 0 || FindMember(name).Class != ClassRobot || !v.countsInZone(name, c) {
		return
	}
	ruleName, motionEnd := Rule("clear_confirmed"), answers[first-1].GetExpiry()
	if isStopped {
		ruleName, motionEnd = "stop_guarantee", motionEnd+ParametersBySite[c.Site].BrakingTime
	}
	hasClosure := slices.ContainsFunc(answers[first-1:next], func(a *ZoneAnswer) bool { return slices.Contains(a.Closed, c.Zone) })
	v.expectRule(ruleName, hasClosure || motionEnd <= period.End || answers[first-1].ValidForMillis == 0, "%+v is clear, but the robot may move on %+v", c, answers[first-1])
}

func containsBlocker(blockers []client.Blocker, name string) bool {
	return slices.ContainsFunc(blockers, func(blocker client.Blocker) bool { return blocker.Name == name })
}
