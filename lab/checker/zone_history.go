package checker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// periods is ordered intervals that do not overlap.
type periods []Interval

// mergeIntervals returns the union of list, which it reorders.
func mergeIntervals(list []Interval) (merged periods) {
	slices.SortFunc(list, func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) })
	for _, next := range list {
		if last := len(merged) - 1; last >= 0 && next.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// findOverlap returns the first period that overlaps window.
func (p periods) findOverlap(window Interval) (period Interval, found bool) {
	index := sort.Search(len(p), func(index int) bool { return p[index].End >= window.Start })
	if index == len(p) || p[index].Start > window.End {
		return Interval{}, false
	}
	return p[index], true
}

func (p periods) contains(window Interval) bool {
	period, found := p.findOverlap(window)
	return found && period.Start <= window.Start && window.End <= period.End
}

// zoneHistory encloses the times at which a zone was closed, from the requests of its holders alone.
type zoneHistory struct {
	certain, possible periods
}

func (c *Checker) buildZoneHistories(closures []*Closure) map[scenario.Destination]zoneHistory {
	histories := map[scenario.Destination]zoneHistory{}
	for _, closure := range closures {
		if closure.Rejection != "" {
			continue
		}
		zone := c.plan.Closures[closure.Index].Destination
		history := histories[zone]
		history.possible = append(history.possible, Interval{closure.Closing.Start, closure.Release.End})
		history.certain = append(history.certain, Interval{closure.Closing.End, closure.Release.Start})
		histories[zone] = history
	}
	for zone, history := range histories {
		histories[zone] = zoneHistory{certain: mergeIntervals(history.certain), possible: mergeIntervals(history.possible)}
	}
	return histories
}

// ClosureSample has the latency of one scheduled closure.
type ClosureSample struct {
	// Clearance is the time until the client saw the zone clear, or Never.
	Clearance time.Duration
	// WasOpen means that the zone had no holder. Otherwise it may have been clear already.
	WasOpen bool
}

func (c *Checker) measureClosure(closure *Closure, history zoneHistory) ClosureSample {
	period, _ := history.possible.findOverlap(Interval{closure.Closing.Start, closure.Closing.Start})
	sample := ClosureSample{Clearance: Never, WasOpen: period.Start == closure.Closing.Start}
	if closure.ClearAt != Never {
		sample.Clearance = closure.ClearAt - c.plan.Closures[closure.Index].At
	}
	return sample
}

// ListClosureSamples returns the latency of each scheduled closure. Call it after CheckZones.
func (c *Checker) ListClosureSamples() []ClosureSample { return c.closureSamples }
