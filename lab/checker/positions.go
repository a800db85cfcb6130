package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// listPositionValidity returns when the positions of site were certainly valid, and when they may have been.
// They do not lapse before the first report.
func (c *Checker) listPositionValidity(site int) (certain, possible periods) {
	addTTL := func(at time.Duration) time.Duration { return at + min(c.plan.PositionFeed.TTL, Never-at) }
	certain, possible = periods{{-Never, Never}}, periods{{-Never, Never}}
	for _, report := range c.timeline.PositionReports {
		if report.Site != site {
			continue
		}
		certain[0].End, possible[0].End = min(certain[0].End, addTTL(report.Start)), min(possible[0].End, report.End)
		possible = append(possible, Interval{report.Start, addTTL(cmp.Or(report.TicketAt, report.End))})
		if report.End < addTTL(report.Start) {
			certain = append(certain, Interval{report.End, addTTL(report.Start)})
		}
	}
	return mergeIntervals(certain), mergeIntervals(possible)
}

// havePositionsLapsed reports whether the positions of site were past their ttl for all of window.
func (c *Checker) havePositionsLapsed(site int, window Interval) bool {
	_, possible := c.listPositionValidity(site)
	_, mayBeValid := possible.findOverlap(window)
	return !mayBeValid
}

// areAllRobotsLapsed is havePositionsLapsed for a site with a robot that needs a position. Such a site clears nothing.
func (c *Checker) areAllRobotsLapsed(site int, window Interval) bool {
	return c.havePositionsLapsed(site, window) &&
		slices.ContainsFunc(c.scenario.ListSiteNodes(site), func(node scenario.Node) bool { return node.IsRobot() && !c.mayBeParked(node.Index, window) })
}

// mayPositionsLapse reports whether the positions of site may have been past their ttl during window.
func (c *Checker) mayPositionsLapse(site int, window Interval) bool {
	certain, _ := c.listPositionValidity(site)
	return !certain.contains(window) || c.mayHaveOutdatedPositions(site, window) ||
		slices.ContainsFunc(c.scenario.ListSiteNodes(site), func(node scenario.Node) bool { return c.mayLackPosition(node.Index, window) })
}

// mayHaveOutdatedPositions reports whether an outdated report may be part of the positions of site during window. It
// adds zones and may shorten the ttl, until a report whose ticket follows it. It never removes a zone or extends a ttl.
func (c *Checker) mayHaveOutdatedPositions(site int, window Interval) bool {
	return slices.ContainsFunc(c.timeline.OutdatedReports, func(outdated PositionReport) bool {
		return outdated.Site == site && outdated.Start <= window.End &&
			!slices.ContainsFunc(c.timeline.PositionReports, func(report PositionReport) bool {
				return report.Site == site && report.Start > outdated.End && report.End < window.Start
			})
	})
}
