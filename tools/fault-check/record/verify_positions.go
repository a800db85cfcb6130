package record

import (
	"cmp"
	"slices"
	"sort"
)

// findReports returns the position reports of site that may be the latest at some instant of period.
func (v *Verifier) findReports(site string, period Interval) []*Positions {
	reports := v.positionsBySite[site]
	first := sort.Search(len(reports), func(index int) bool { return reports[index].End >= period.Start })
	end := sort.Search(len(reports), func(index int) bool { return reports[index].Start > period.End })
	return reports[max(first-1, 0):end]
}

func (p *Positions) listRobots(zone string) (names []string) {
	for name, robotZones := range p.Zones {
		if slices.Contains(robotZones, zone) {
			names = append(names, name)
		}
	}
	return names
}

func (p *Positions) mayBeValid(instant Timestamp) bool {
	return instant <= p.End+ParametersBySite[p.Site].PositionTTL
}

// mayBeWidened reports whether the ledger may have had further zones for the robots of site during a call.
func (v *Verifier) mayBeWidened(site string, call Interval) bool {
	return slices.ContainsFunc(v.periodsByKind[PeriodLateReport], func(late *Period) bool { return late.Node == site && late.overlaps(call) })
}

// matchesTotal reports whether an answer counts the robots that report has in its zone.
func (v *Verifier) matchesTotal(c *Clearance, report *Positions) bool {
	count := len(report.listRobots(c.Zone))
	return c.Answer.Total == count || c.Answer.Total > count && v.mayBeWidened(c.Site, c.Interval)
}

// locateRobot returns where a robot's feed has put it during period.
func (v *Verifier) locateRobot(name, zone string, period Interval) (isAlwaysInside, isEverInside bool) {
	reports, insideCount := v.findReports(GetSite(name), period), 0
	for _, report := range reports {
		if slices.Contains(report.Zones[name], zone) {
			insideCount++
		}
	}
	return insideCount > 0 && insideCount == len(reports), insideCount > 0 || v.mayBeWidened(GetSite(name), period)
}

// isAlwaysLocated reports whether a robot of FailingSite really was in zone throughout period.
func (v *Verifier) isAlwaysLocated(name, zone string, period Interval) bool {
	locations := v.locationsByDevice[name]
	first := sort.Search(len(locations), func(index int) bool { return locations[index].Time > period.Start }) - 1
	end := sort.Search(len(locations), func(index int) bool { return locations[index].Time > period.End })
	return first >= 0 && !slices.ContainsFunc(locations[first:end], func(l *Location) bool { return !slices.Contains(l.Zones, zone) })
}

// isAlwaysMoving reports whether a robot of FailingSite was driving or braking throughout period.
func (v *Verifier) isAlwaysMoving(name string, period Interval) bool {
	motions, brakingTime := v.motionsByDevice[name], ParametersBySite[FailingSite].BrakingTime
	index := sort.Search(len(motions), func(index int) bool { return motions[index].Time > period.Start }) - 1
	for movingUntil := period.Start; index >= 0 && index < len(motions) && motions[index].Time <= movingUntil; index++ {
		movingUntil = motions[index].Deadline + brakingTime
		if index+1 < len(motions) {
			movingUntil = min(movingUntil, motions[index+1].Time+brakingTime)
		}
		if movingUntil > period.End {
			return true
		}
	}
	return false
}

// indexReports orders each feed's reports by SentAt, and gives each the latest TicketAt so far.
func (v *Verifier) indexReports() {
	for source, reports := range v.reportsBySource {
		slices.SortFunc(reports, func(a, b *Report) int { return cmp.Compare(a.SentAt, b.SentAt) })
		var ticketAt Timestamp
		for index, r := range reports {
			ticketAt = max(ticketAt, r.TicketAt)
			reports[index] = &Report{r.SentAt, ticketAt, source}
		}
	}
}

// hasLapsed reports whether the ttl had passed, throughout period, since the latest ticket of any report of source, however late or often that arrived.
func (v *Verifier) hasLapsed(source string, period Interval) bool {
	reports := v.reportsBySource[source]
	index := sort.Search(len(reports), func(index int) bool { return reports[index].SentAt > period.End }) - 1
	return index < 0 || period.Start >= reports[index].TicketAt+ParametersBySite[FailingSite].PositionTTL
}

// countsInZone reports whether the ledger had to count a robot in the zone of c: it was there, or its position was unknown or had lapsed.
func (v *Verifier) countsInZone(name string, c *Clearance) bool {
	if locations := v.locationsByDevice[name]; len(locations) > 0 {
		return v.isAlwaysLocated(name, c.Zone, c.Interval) || locations[0].Time < c.Start && v.hasLapsed(locations[0].Source, c.Interval)
	}
	reports := v.findReports(c.Site, c.Interval)
	return len(reports) > 0 && !slices.ContainsFunc(reports, func(report *Positions) bool {
		robotZones, isReported := report.Zones[name]
		return !isReported || len(robotZones) > 0 && !slices.Contains(robotZones, c.Zone)
	})
}

// checkClearPositions compares the robot count of a clear answer with the positions, of which some must be valid.
func (v *Verifier) checkClearPositions(c *Clearance) {
	if c.Site != FailingSite {
		v.expectRule("clear_positions", slices.ContainsFunc(v.findReports(c.Site, c.Interval), func(report *Positions) bool {
			return v.matchesTotal(c, report) && report.mayBeValid(c.Start)
		}), "%+v matches no fresh report", c)
		return
	}
	hasValidPosition, insideCount := false, 0
	for name, locations := range v.locationsByDevice {
		hasValidPosition = hasValidPosition || !v.hasLapsed(locations[0].Source, c.Interval)
		// A robot that is enrolled later has no position until its first report.
		isReported := !FindMember(name).IsNew() || len(locations) > 1 && locations[1].Time < c.Start
		insideCount += countIf(isReported && v.isAlwaysLocated(name, c.Zone, c.Interval))
	}
	v.expectRule("positions_lapse", hasValidPosition, "%+v", c)
	v.expectRule("latest_position", c.Answer.Total >= insideCount, "%d robots are in the zone: %+v", insideCount, c)
}

// checkListedPosition expects that a valid position has every zone in which its robot is, also just after an old report.
func (v *Verifier) checkListedPosition(p *ListedPosition) {
	if v.mayBeLost(p.Interval) {
		return
	}
	v.expectRule("latest_position", !slices.ContainsFunc(SiteZones, func(zone string) bool {
		return v.isAlwaysLocated(p.Device, zone, p.Interval) && !slices.Contains(p.Zones, zone)
	}), "%+v", p)
}

// mayBeImmobilized reports whether a statement about a robot may have held in period. Each confirmed one replaces the earlier ones.
func (v *Verifier) mayBeImmobilized(name string, period Interval) bool {
	for _, statement := range slices.Backward(v.immobilizations[name]) {
		if statement.Duration > 0 && period.overlaps(Interval{statement.Start, statement.End + statement.Duration}) {
			return true
		}
		if statement.IsConfirmed && statement.End < period.Start {
			break
		}
	}
	return false
}
