package main

import (
	"slices"
	"sort"

	"github.com/kernwick/kernwick/client"
)

// findReports returns the position reports of site that may be the latest at some instant of period.
func (v *verifier) findReports(site string, period interval) []*positions {
	reports := v.positionsBySite[site]
	first := sort.Search(len(reports), func(index int) bool { return reports[index].End >= period.Start })
	end := sort.Search(len(reports), func(index int) bool { return reports[index].Start > period.End })
	return reports[max(first-1, 0):end]
}

func (v *verifier) locateRobot(name, zone string, period interval) (isAlwaysInside, isEverInside bool) {
	reports, insideCount := v.findReports(getSite(name), period), 0
	for _, report := range reports {
		if slices.Contains(report.Zones[name], zone) {
			insideCount++
		}
	}
	return insideCount > 0 && insideCount == len(reports), insideCount > 0
}

// getZoneState reports whether one closure certainly stands throughout period, and whether any may stand in it.
func (v *verifier) getZoneState(site, zone string, period interval) (isAlwaysClosed, isEverClosed bool) {
	for _, c := range v.closures {
		if c.Site == site && c.Zone == zone {
			isAlwaysClosed = isAlwaysClosed || interval{c.Close.End, c.Release.Start}.contains(period)
			isEverClosed = isEverClosed || interval{c.Close.Start, c.Release.End}.overlaps(period)
		}
	}
	return isAlwaysClosed, isEverClosed
}

// checkZoneAnswer expects a valid answer to be the ledger's state at an instant at most maxStaleness before its expiry.
func (v *verifier) checkZoneAnswer(a *zoneAnswer) {
	if a.ValidForMillis == 0 {
		return
	}
	for _, zone := range zones {
		isAlwaysClosed, isEverClosed := v.getZoneState(getSite(a.Device), zone, interval{a.getExpiry() - maxStaleness, a.End}.addMargin(v.clockSkew))
		isListed := slices.Contains(a.Closed, zone)
		v.expectRule("zone_state", isListed && isEverClosed || !isListed && !isAlwaysClosed, "zone %s at %d: %+v", zone, a.Start, a)
	}
}

func (v *verifier) checkClearance(c *clearance) {
	if !c.Answer.Clear {
		v.coverage["clearance not clear "+c.Answer.Cause]++
		return
	}
	zone := c.Answer.Zone
	_, isEverClosed := v.getZoneState(c.Site, zone, c.interval)
	v.expectRule("clear_closed", isEverClosed, "%s/%s is clear at %d", c.Site, zone, c.Start)
	if len(c.Answer.Stopped) > 0 {
		instant := c.End - maxStaleness - brakingTime
		_, wasClosed := v.getZoneState(c.Site, zone, interval{instant - (c.End - c.Start), instant})
		v.expectRule("stop_guarantee", wasClosed, "%s/%s at %d counts %v too early", c.Site, zone, c.Start, c.Answer.Stopped)
	}
	v.expectRule("clear_positions", slices.ContainsFunc(v.findReports(c.Site, c.interval), func(report *positions) bool {
		robotCount := 0
		for _, robotZones := range report.Zones {
			if slices.Contains(robotZones, zone) {
				robotCount++
			}
		}
		return robotCount == c.Answer.Total && c.Start <= report.End+positionTTL
	}), "%s/%s is clear at %d with %d robots, which matches no fresh report", c.Site, zone, c.Start, c.Answer.Total)
	for _, name := range selectNames(c.Site, "robot") {
		if isAlwaysInside, _ := v.locateRobot(name, zone, c.interval); isAlwaysInside {
			v.checkClearedRobot(c, name)
		}
	}
}

// checkClearedRobot compares a clear answer with what a robot in the zone was told before and after it.
func (v *verifier) checkClearedRobot(c *clearance, name string) {
	answers, period := v.answersByDevice[name], c.addMargin(v.clockSkew)
	allowsMotion := func(a *zoneAnswer) bool { return a.ValidForMillis > 0 && !slices.Contains(a.Closed, c.Answer.Zone) }
	first := sort.Search(len(answers), func(index int) bool { return answers[index].End >= period.Start })
	next := sort.Search(len(answers), func(index int) bool { return answers[index].Start > period.End })
	if next < len(answers) {
		if isStillClosed, _ := v.getZoneState(c.Site, c.Answer.Zone, interval{c.End, answers[next].End + v.clockSkew}); isStillClosed && !v.hasRelease(c) {
			v.expectRule("clear_confirmed", !allowsMotion(answers[next]), "%s/%s is clear at %d, before %+v", c.Site, c.Answer.Zone, c.End, answers[next])
		}
	}
	isStopped := slices.ContainsFunc(c.Answer.Stopped, func(b client.Blocker) bool { return b.Name == name })
	if first == 0 || !isStopped && c.Level != client.LevelApplied {
		return
	}
	ruleName, motionEnd := rule("clear_confirmed"), answers[first-1].getExpiry()
	if isStopped {
		ruleName, motionEnd = "stop_guarantee", motionEnd+brakingTime
	}
	isMoving := motionEnd > period.End && !slices.ContainsFunc(answers[first-1:next], func(a *zoneAnswer) bool { return slices.Contains(a.Closed, c.Answer.Zone) })
	v.expectRule(ruleName, !isMoving || !allowsMotion(answers[first-1]), "%s/%s is clear at %d, but the robot may move on %+v", c.Site, c.Answer.Zone, c.End, answers[first-1])
}

// hasRelease reports whether the zone may have reopened during the call c.
func (v *verifier) hasRelease(c *clearance) bool {
	return slices.ContainsFunc(v.closures, func(other *closure) bool {
		return other.Site == c.Site && other.Zone == c.Answer.Zone && other.Release.overlaps(c.interval)
	})
}
