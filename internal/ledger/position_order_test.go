package ledger

import (
	"fmt"
	"testing"
	"time"
)

func TestReportsThatMayHaveArrivedInEitherOrderLapseThePosition(t *testing.T) {
	f, query := newLapsingFixture(t)
	pausedAt := f.readTime()
	f.elapsed += time.Second
	for _, zone := range []string{"z0", "z1"} {
		queued := newReport("feed", map[string][]string{"s00-robot-1": {zone}})
		queued.IssuedAt, queued.ArrivalSpan = pausedAt, time.Second
		f.mustSubmit(queued)
	}
	f.mustSubmit(newReport("feed", nil))
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
	f.setPosition("s00-robot-1", "z1")
	f.expectClearance(query, "clear")
}

func TestToleranceDoesNotAccumulateOverReorderedReports(t *testing.T) {
	for _, intermediate := range []map[string][]string{nil, {"s00-robot-1": {"z0"}}} {
		f, query := newLapsingFixture(t)
		f.elapsed += time.Second
		for i, positions := range []map[string][]string{{"s00-robot-1": {"z0"}}, intermediate, {"s00-robot-1": {"z1"}}} {
			report := newReport("feed", positions)
			report.IssuedAt = f.readTime().Add(-time.Duration(i) * issueTimeTolerance)
			f.mustSubmit(report)
		}
		f.expectClearance(query, "positions_stale robot-1:positions_stale")
	}
}

func TestSourceSequenceHoldsAfterTheSourceTableWasFull(t *testing.T) {
	for _, otherSequence := range []*uint64{nil, new(uint64(9))} {
		f, _ := newLapsingFixture(t)
		f.mustSubmit(&Request{Operation: &SetPositions{Source: "tracker", SourceSequence: new(uint64(2))}})
		for number := range MaxPositionSourceCount {
			f.elapsed++
			f.mustSubmit(&Request{Operation: &SetPositions{Source: fmt.Sprint("job-", number), SourceSequence: otherSequence}})
		}
		expectError(t, f.submitRequest(&Request{Operation: &SetPositions{Source: "tracker", SourceSequence: new(uint64(1))}}).err, Conflict, "source_sequence")
		if otherSequence == nil {
			f.mustSubmit(&Request{Operation: &SetPositions{Source: "new", SourceSequence: new(uint64(1))}})
		}
	}
}

func TestOverlappingReportsKeepAPositionValidUnlessTheyDisagree(t *testing.T) {
	const interval, uncertainty = 500 * time.Millisecond, 1200 * time.Millisecond
	f, query := newLapsingFixture(t)
	report := func(zone string) {
		f.elapsed += interval
		request := newReport("feed", map[string][]string{"s00-robot-1": {zone}})
		request.IssuedAt, request.ArrivalSpan = f.readTime().Add(-uncertainty), uncertainty
		f.mustSubmit(request)
	}
	for range 2 * DefaultPositionTTL / interval {
		report("z1")
	}
	f.expectClearance(query, "clear")
	for range 2 {
		report("empty")
		f.expectClearance(query, "positions_stale robot-1:positions_stale")
	}
	report("empty")
	f.expectClearance(query, "clear")
	f.elapsed += DefaultPositionTTL - uncertainty
	f.expectClearance(query, allLapsed)
}

func TestReportThatMayBeNewerShortensTheTTL(t *testing.T) {
	for _, source := range []string{"feed", "other"} {
		for _, issueDelay := range []time.Duration{0, 100 * time.Millisecond} {
			f, query := newLapsingFixture(t)
			pausedAt := f.readTime()
			f.elapsed += time.Second
			positions := getInitialPositions()
			f.mustSubmit(&Request{Caller: "feed", IssuedAt: pausedAt, ArrivalSpan: time.Second, Operation: &SetPositions{Positions: positions, TTL: new(time.Hour)}})
			f.mustSubmit(&Request{
				Caller: source, IssuedAt: pausedAt.Add(issueDelay), ArrivalSpan: time.Second - issueDelay, Operation: &SetPositions{Positions: positions, TTL: new(2 * time.Second)},
			})
			f.expectClearance(query, "clear")
			f.elapsed += time.Second + issueDelay
			f.expectClearance(query, allLapsed)
		}
	}
}

func TestFormerSourceDoesNotRenewAPositionThatAnotherHasReported(t *testing.T) {
	for _, reportCount := range []int{1, 3} {
		for _, zone := range []string{"z1", "empty"} {
			f, query := newLapsingFixture(t)
			f.mustSubmit(newReport("feed", map[string][]string{"s00-robot-1": {"z1"}}))
			for second := range reportCount + int(DefaultPositionTTL/time.Second) {
				report := newReport("other", map[string][]string{"s00-robot-1": {zone}})
				report.IssuedAt = f.readTime()
				f.elapsed += time.Second
				report.ArrivedAt = f.readTime()
				f.mustSubmit(newReport("feed", nil))
				if second < reportCount {
					f.mustSubmit(report)
				}
			}
			f.expectClearance(query, "positions_stale robot-1:positions_stale")
		}
	}
}

func TestDistantSourceRenewsAPositionOnceItsReportIsCertainlyTheLast(t *testing.T) {
	const uncertainty = 1500 * time.Millisecond
	f, query := newLapsingFixture(t)
	for second := range 2 * DefaultPositionTTL / time.Second {
		f.elapsed += time.Second
		report := newReport("other", nil)
		if second < 2 {
			report = newReport("other", getInitialPositions())
		}
		report.IssuedAt, report.ArrivalSpan = f.readTime().Add(-uncertainty), uncertainty
		f.mustSubmit(report)
	}
	f.expectClearance(query, "clear")
}

func TestOnlyASourceSequenceOrdersReportsWithTheSameAsOf(t *testing.T) {
	for isSequenced, expected := range map[bool]string{false: "positions_stale robot-1:positions_stale", true: "clear"} {
		f, query := newLapsingFixture(t)
		asOf := f.readTime()
		for i, zone := range []string{"z0", "z1"} {
			f.elapsed += time.Second
			batch := &SetPositions{Positions: map[string][]string{"s00-robot-1": {zone}}}
			if isSequenced {
				batch.SourceSequence = new(uint64(i + 1))
			}
			f.mustSubmit(&Request{Caller: "feed", IssuedAt: asOf, ArrivedAt: f.readTime(), Operation: batch})
		}
		f.mustSubmit(newReport("feed", nil))
		f.expectClearance(query, expected)
	}
}

func TestBatchesWithTheSameAsOfMoveDifferentRobots(t *testing.T) {
	f, query := newLapsingFixture(t)
	asOf := f.readTime()
	for _, name := range []string{"s00-robot-0", "s00-robot-1"} {
		f.elapsed += time.Second
		report := newReport("feed", map[string][]string{name: {"empty"}})
		report.IssuedAt, report.ArrivedAt = asOf, f.readTime()
		f.mustSubmit(report)
	}
	f.expectClearance(query, "clear")
}

func TestReportFromBeforeAColdStartDoesNotReplaceANewerOne(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.mustSubmit(&Request{Caller: "admin", Operation: &SetPositions{TTL: new(time.Duration(0))}})
	delayed := newReport("feed", map[string][]string{"s00-robot-1": {"z1"}})
	delayed.IssuedAt = f.readTime()
	f.elapsed += time.Second
	f.mustSubmit(newReport("feed", map[string][]string{"s00-robot-1": {"z0"}}))
	f.lapseDeadlines()
	f.mustSubmit(delayed)
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
}

func TestDelayedBatchDoesNotRaiseTheTTLOfItsSource(t *testing.T) {
	f, query := newLapsingFixture(t)
	delayed := &Request{Caller: "feed", IssuedAt: f.readTime(), Operation: &SetPositions{TTL: new(time.Hour)}}
	f.elapsed += time.Second
	f.mustSubmit(&Request{Caller: "feed", Operation: &SetPositions{TTL: new(2 * time.Second)}})
	f.mustSubmit(delayed)
	f.mustSubmit(newReport("feed", nil))
	f.expectClearance(query, "clear")
	f.elapsed += 2 * time.Second
	f.expectClearance(query, allLapsed)
}

func TestDistantSourceRestoresItsPositionsAfterAColdStart(t *testing.T) {
	const uncertainty = 1500 * time.Millisecond
	f, query := newLapsingFixture(t)
	f.lapseDeadlines()
	for range 2 {
		f.elapsed += time.Second
		report := newReport("feed", getInitialPositions())
		report.IssuedAt, report.ArrivalSpan = f.readTime().Add(-uncertainty), uncertainty
		f.mustSubmit(report)
	}
	f.expectClearance(query, "clear")
}

func TestIncreasingAsOfOrdersTheReportsOfOneSource(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.elapsed += time.Second
	for i, zone := range []string{"z0", "z1"} {
		f.elapsed += 200 * time.Millisecond
		batch := &SetPositions{Positions: map[string][]string{"s00-robot-1": {zone}}, TTL: new(time.Duration(i+1) * 2 * time.Second)}
		f.mustSubmit(&Request{Caller: "feed", IssuedAt: f.readTime().Add(-500 * time.Millisecond), ArrivedAt: f.readTime(), Operation: batch})
	}
	f.elapsed += 2 * time.Second
	f.expectClearance(query, "clear")
}

func TestDelayedHeartbeatRenewsByTheShorterTTL(t *testing.T) {
	f, query := newLapsingFixture(t)
	asOf := f.readTime()
	for _, ttl := range []time.Duration{3 * time.Second, time.Hour} {
		f.elapsed += time.Second
		f.mustSubmit(&Request{Caller: "feed", IssuedAt: asOf, ArrivedAt: f.readTime(), Operation: &SetPositions{TTL: &ttl}})
	}
	f.elapsed += time.Second
	f.expectClearance(query, allLapsed)
}

func TestRenewalOfTheFormerSourceDoesNotShortenAReport(t *testing.T) {
	f, query := newLapsingFixture(t)
	f.elapsed += time.Second
	report := &Request{Caller: "other", IssuedAt: f.readTime(), Operation: &SetPositions{Positions: getInitialPositions(), TTL: new(time.Minute)}}
	f.elapsed += time.Second
	f.mustSubmit(newReport("feed", nil))
	f.mustSubmit(report)
	f.elapsed += DefaultPositionTTL
	f.expectClearance(query, "clear")
}

func TestEstimatedAsOfDoesNotOrderReports(t *testing.T) {
	f, query := newLapsingFixture(t)
	startedAt := f.readTime()
	for i, zone := range []string{"z0", "z1"} {
		f.elapsed += time.Second
		report := newReport("feed", map[string][]string{"s00-robot-1": {zone}})
		report.IssuedAt, report.ArrivedAt = startedAt.Add(time.Duration(i+1)*100*time.Millisecond).AsEstimate(), f.readTime()
		f.mustSubmit(report)
	}
	f.expectClearance(query, "positions_stale robot-1:positions_stale")
}
