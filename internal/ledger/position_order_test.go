package ledger

import (
	"fmt"
	"testing"
	"time"
)

func TestReportsThatMayHaveArrivedInEitherOrderLapseThePosition(t *testing.T) {
	f, query := newUpgradedFixture(t)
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
		f, query := newUpgradedFixture(t)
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
		f, _ := newUpgradedFixture(t)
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
	f, query := newUpgradedFixture(t)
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
			f, query := newUpgradedFixture(t)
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
