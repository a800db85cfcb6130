package ledger

import (
	"fmt"
	"testing"
	"time"
)

// buildDatedReport returns a report of robot1 that has just reached a gateway.
func buildDatedReport(f *fixture, source, zone string, issuedAt Time) *Request {
	report := newReport(source, map[string][]string{"s00-robot-1": {zone}})
	report.IssuedAt, report.ArrivedAt = issuedAt, f.readTime()
	return report
}

func TestDelayedReportDoesNotReplaceOneThatFollowedWithinTheTolerance(t *testing.T) {
	const interval, longDelay = 100 * time.Millisecond, 3 * time.Second
	for name, test := range map[string]struct {
		newerSource string
		// newerOffset is the issue time of the newer report minus that of the delayed one.
		newerOffset                            time.Duration
		isEstimate                             bool
		proxyDelay, gatewayDelay, forwardDelay time.Duration
	}{
		"lower as_of":                 {newerSource: "feed", newerOffset: interval / 2, proxyDelay: longDelay},
		"lower as_of and short delay": {newerSource: "feed", newerOffset: interval / 2, proxyDelay: 2 * interval},
		"equal as_of":                 {newerSource: "feed", proxyDelay: 3 * interval},
		"estimated as_of":             {newerSource: "feed", newerOffset: -interval / 2, isEstimate: true, proxyDelay: longDelay},
		"other source":                {newerSource: "other", newerOffset: -interval / 2, proxyDelay: longDelay},
		"paused gateway":              {newerSource: "feed", newerOffset: interval, isEstimate: true, gatewayDelay: longDelay},
		"delay after the gateway":     {newerSource: "feed", newerOffset: interval, isEstimate: true, forwardDelay: longDelay},
	} {
		t.Run(name, func(t *testing.T) {
			f, query := newLapsingFixture(t)
			f.elapsed += time.Second
			issuedAt := f.readTime().AsReading()
			if test.isEstimate {
				issuedAt = issuedAt.AsEstimate()
			}
			f.elapsed += interval
			f.mustSubmit(buildDatedReport(f, test.newerSource, "z0", issuedAt.Add(test.newerOffset)))
			f.elapsed += test.proxyDelay + test.gatewayDelay + test.forwardDelay - interval
			delayed := buildDatedReport(f, "feed", "z1", issuedAt)
			delayed.ArrivedAt, delayed.ArrivalSpan = issuedAt.Add(test.proxyDelay), test.gatewayDelay
			f.mustSubmit(delayed)
			f.expectClearance(query, "positions_stale robot-1:positions_stale")
			f.elapsed += interval
			f.mustSubmit(buildDatedReport(f, "feed", "z1", f.readTime().Add(-interval/2)))
			f.expectClearance(query, "clear")
		})
	}
}

func TestDelayedTTLDoesNotReplaceOneThatFollowedWithinTheTolerance(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.elapsed += time.Second
	delayed := &Request{Caller: "feed", IssuedAt: f.readTime(), Operation: &SetPositions{TTL: new(time.Hour)}}
	f.elapsed += 100 * time.Millisecond
	f.mustSubmit(&Request{Caller: "feed", Operation: &SetPositions{TTL: new(2 * time.Second)}})
	f.elapsed += time.Second
	f.mustSubmit(delayed)
	f.mustSubmit(newReport("feed", nil))
	f.expectClearance(query, "clear")
	f.elapsed += 2 * time.Second
	f.expectClearance(query, allLapsed)
}

func TestOrderedFeedThatMovesARobotInEachReportCausesNoLapse(t *testing.T) {
	for name, test := range map[string]struct {
		// age runs from the issue time of a report to its entry. Reports overlap if it exceeds interval.
		interval, age           time.Duration
		isEstimate, hasSequence bool
	}{
		"overlapping estimates within the tolerance": {interval: 100 * time.Millisecond, age: 240 * time.Millisecond, isEstimate: true},
		"overlapping estimates with a sequence":      {interval: 100 * time.Millisecond, age: time.Second, isEstimate: true, hasSequence: true},
		"overlapping increasing as_of":               {interval: 100 * time.Millisecond, age: time.Second},
		"slow estimates without an overlap":          {interval: time.Second, age: 990 * time.Millisecond, isEstimate: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newLapsingFixture(t)
			f.elapsed += 2 * time.Second
			for index := range uint64(20) {
				f.elapsed += test.interval
				report := buildDatedReport(f, "feed", fmt.Sprint("z", index%2), f.readTime().Add(-test.age).AsReading())
				if test.isEstimate {
					report.IssuedAt = report.IssuedAt.AsEstimate()
				}
				if test.hasSequence {
					report.Operation.(*SetPositions).SourceSequence = new(index + 1)
				}
				f.mustSubmit(report)
				expectEqual(t, fmt.Sprint("is contradicted after report ", index), false, f.members.states[robot1].IsPositionContradicted)
			}
		})
	}
}

func TestLowerAsOfOfAnotherBatchOfTheSourceCausesNoLapse(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.elapsed += time.Second
	asOf := f.readTime().AsReading()
	f.elapsed += 100 * time.Millisecond
	f.mustSubmit(&Request{Caller: "feed", IssuedAt: f.readTime().AsReading(), Operation: &SetPositions{}})
	f.elapsed += time.Second
	f.mustSubmit(buildDatedReport(f, "feed", "empty", asOf))
	f.expectClearance(query, "clear")
}

func TestDelayedShorterTTLLimitsTheHeartbeatThatOvertookIt(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, time.Second} {
		f, query := newLapsingFixture(t)
		f.elapsed += time.Second
		delayed := &Request{Caller: "feed", IssuedAt: f.readTime(), Operation: &SetPositions{Positions: getInitialPositions(), TTL: new(3 * time.Second)}}
		f.elapsed += time.Millisecond
		f.mustSubmit(newReport("feed", getInitialPositions()))
		f.elapsed += interval
		f.mustSubmit(newReport("feed", nil))
		f.elapsed += time.Second
		f.mustSubmit(delayed)
		f.expectClearance(query, "clear")
		f.elapsed += 2 * time.Second
		f.expectClearance(query, allLapsed)
	}
}
