package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

func hasValidPosition(f *fixture) bool { return f.readTime().Upper < f.getPositionDeadline(robot1) }

func TestOverlappingSourcesThatAgreeKeepAPositionValid(t *testing.T) {
	for _, sourceCount := range []int{2, 3} {
		for _, period := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond, 2400 * time.Millisecond} {
			t.Run(fmt.Sprint(sourceCount, " sources every ", period), func(t *testing.T) {
				f, _ := newLapsingFixture(t)
				f.elapsed += 2 * period
				// submitReports sends the time of each source's previous answer as as_of.
				submitReports := func(duration, ttl time.Duration) (lapseCount int) {
					for end := f.elapsed + duration; f.elapsed < end; {
						for source := range sourceCount {
							f.elapsed += period / time.Duration(sourceCount)
							if !hasValidPosition(f) {
								lapseCount++
							}
							report := buildDatedReport(f, fmt.Sprint("tracker", source), "z1", f.readTime().Add(time.Millisecond-period))
							report.Operation.(*SetPositions).TTL = &ttl
							f.mustSubmit(report)
						}
						f.restoreFromSnapshot()
					}
					return lapseCount
				}
				for _, disturbReports := range []func(){
					func() {},
					func() { submitReports(period, time.Millisecond) },
					func() { f.elapsed += time.Minute },
					f.lapseDeadlines,
				} {
					disturbReports()
					submitReports(5*period, DefaultPositionTTL)
					expectEqual(t, "count of lapses", 0, submitReports(2*DefaultPositionTTL, DefaultPositionTTL))
				}
				f.elapsed += DefaultPositionTTL - period + time.Millisecond
				expectEqual(t, "is valid after the deadline of the last report", false, hasValidPosition(f))
			})
		}
	}
}

// Each report has its own source and is delayed beyond issueTimeTolerance, so only its times can order it.
func TestOverlappingSourcesNeverOverrideAReportThatMayBeTheNewest(t *testing.T) {
	validCount := 0
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		f, _ := newLapsingFixture(t)
		f.elapsed += time.Minute
		var candidates []*Request
		var latestIssue upperTime
		zone := "z0"
		for index := range 60 {
			f.elapsed += time.Duration(chooseRandomValue(random, 10, 100, 300, 700)) * time.Millisecond
			zone = chooseRandomValue(random, zone, zone, zone, zone, zone, zone, "z0", "z1")
			age := time.Duration(chooseRandomValue(random, 255, 405, 905, 2005)) * time.Millisecond
			report := buildDatedReport(f, fmt.Sprint("tracker", index), zone, f.readTime().Add(-age))
			report.Operation.(*SetPositions).TTL = new(chooseRandomValue(random, time.Second, 3*time.Second, time.Minute, time.Minute))
			f.mustSubmit(report)
			latestIssue = max(latestIssue, report.IssuedAt.Upper)
			candidates = slices.DeleteFunc(append(candidates, report), func(r *Request) bool { return r.ArrivedAt.Upper < latestIssue })
			if !hasValidPosition(f) {
				continue
			}
			validCount++
			for _, candidate := range candidates {
				batch := candidate.Operation.(*SetPositions)
				if batch.Positions["s00-robot-1"][0] != zone || f.getPositionDeadline(robot1) > candidate.IssuedAt.Upper+upperTime(*batch.TTL) {
					t.Fatalf("seed %d, report %d: the position in %s is valid until %d despite %v with as_of %d and ttl %v",
						seed, index, zone, f.getPositionDeadline(robot1), batch.Positions, candidate.IssuedAt.Upper, *batch.TTL)
				}
			}
		}
	}
	expectEqual(t, fmt.Sprint("over 1000 of the positions are valid, counted ", validCount), true, validCount > 1000)
}

func TestOverlappingSlowReportsWithoutASequenceCauseNoLapse(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.elapsed += time.Second
	for _, zone := range []string{"z0", "z1"} {
		f.elapsed += 100 * time.Millisecond
		f.mustSubmit(buildDatedReport(f, "feed", zone, f.readTime().Add(-320*time.Millisecond).AsEstimate()))
	}
	var symptom error
	if !hasValidPosition(f) {
		symptom = errors.New("the position has lapsed, although its reports arrived in the order of their calls")
	}
	knownbug.ExpectFailure(t, "t-b25-1", symptom)
}
