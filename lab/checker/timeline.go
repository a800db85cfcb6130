package checker

import (
	"cmp"
	"slices"
	"time"
)

// Merge adds what another machine did. The merged timeline ends when the first machine stopped.
func (t *Timeline) Merge(other *Timeline) {
	if t.Voters == nil {
		t.Voters, t.End = other.Voters, other.End
	}
	t.End = min(t.End, other.End)
	if len(other.Artifact.Assignments) > 0 {
		t.Artifact = other.Artifact // Only the machine of its origin has a log.
	}
	t.Faults, t.Moves, t.Audits = append(t.Faults, other.Faults...), append(t.Moves, other.Moves...), append(t.Audits, other.Audits...)
	t.Recoveries = append(t.Recoveries, other.Recoveries...)
	t.Waypoints, t.PositionReports = append(t.Waypoints, other.Waypoints...), append(t.PositionReports, other.PositionReports...)
	slices.SortStableFunc(t.PositionReports, func(a, b PositionReport) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(t.Faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(t.Moves, func(a, b Move) int { return cmp.Compare(a.Start, b.Start) })
}

// Widen returns a timeline whose statements hold on every clock that is within tolerance of the one that recorded them.
func (t *Timeline) Widen(tolerance time.Duration) *Timeline {
	shift := func(at *time.Duration, offset time.Duration) {
		if *at != Never {
			*at += offset
		}
	}
	widened := &Timeline{Voters: t.Voters, Faults: slices.Clone(t.Faults), Moves: slices.Clone(t.Moves), Audits: slices.Clone(t.Audits), Artifact: t.Artifact, End: t.End}
	for index := range widened.Faults {
		fault := &widened.Faults[index]
		shift(&fault.Start, -tolerance)
		shift(&fault.AppliedAt, tolerance)
		shift(&fault.UndoneAt, -tolerance)
		shift(&fault.End, tolerance)
	}
	for index := range widened.Moves {
		shift(&widened.Moves[index].Start, -tolerance)
		shift(&widened.Moves[index].End, tolerance)
	}
	for index := range widened.Audits {
		shift(&widened.Audits[index].End, -tolerance)
	}
	widened.Waypoints, widened.PositionReports = t.Waypoints, slices.Clone(t.PositionReports)
	for index := range widened.PositionReports {
		report := &widened.PositionReports[index]
		shift(&report.Start, -tolerance)
		shift(&report.End, tolerance)
		if report.TicketAt != 0 {
			shift(&report.TicketAt, tolerance)
		}
	}
	widened.Recoveries = slices.Clone(t.Recoveries)
	for index := range widened.Recoveries {
		recovery := &widened.Recoveries[index]
		for _, interval := range []*Interval{&recovery.Outage, &recovery.Resume} {
			shift(&interval.Start, -tolerance)
			shift(&interval.End, tolerance)
		}
	}
	return widened
}
