package ledger

import (
	"maps"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// migratePositions accounts for what the earlier releases did not record about position reports. It is part of migrateToRevisedRules.
func (s *memberRegistry) migratePositions() {
	for index := range s.members.positioned.All() {
		member := &s.members.states[index]
		member.MayHaveUnrecordedReport = s.mayHaveUnrecordedReport(index)
		if member.Report.hasUnknownOrigin() {
			// The position may precede a cold start, after which any heartbeat of the first release has renewed it.
			member.Report.Deadline = 0
		}
	}
	for index := range s.members.states { // An unknown position can also be from a report.
		if report := &s.members.states[index].Report; report.Source != "" {
			report.NamedAt = report.IssuedAt + report.ArrivalDelay // The last request of the source may have named the member.
		}
		if member := &s.members.states[index]; member.IsPositionContradicted {
			// The second release stores neither the source nor the times of the report that contradicted the position.
			member.ContradictedAt = s.Stamp.Upper
			if report := &member.Report; report.Source != "" {
				report.ArrivalDelay, report.NamedAt, report.ContestedAt = s.Stamp.Upper-report.IssuedAt, s.Stamp.Upper, s.Stamp.Upper
			}
		}
	}
	s.PositionSources = maps.Clone(s.PositionSources)
	for name, source := range s.PositionSources {
		if source.TTL != 0 {
			source.TTLStatedAt, source.TTLIssuedAt = source.UsedAt, source.UsedAt // Its last batch may have stated the ttl.
			source.TTLLacksSequence = true
			s.PositionSources[name] = source
		}
	}
	if len(s.PositionSources) == 0 {
		// SourceSequence is the first release's, and any unknown source may be the one that sent it.
		s.PositionFeed.EvictedSequence = s.PositionFeed.SourceSequence
	}
}

// hasUnknownOrigin is true for a position from the fleet file, from the first release, or from before a cold start of the second.
func (r *positionReport) hasUnknownOrigin() bool { return r.Source == "" && r.IssuedAt == 0 }

// mayHaveUnrecordedReport reports whether an earlier release may have applied a report of the member's position without keeping its source.
// In a site that has had a feed, that includes a position that equals the fleet file's. migratePositions stores the result, which later requests must not change.
func (s *memberRegistry) mayHaveUnrecordedReport(index memberset.Index) bool {
	member := &s.members.states[index]
	hasFeed := len(s.PositionSources) != 0 || s.PositionFeed.SourceSequence != 0 || s.PositionFeed.TTL != 0
	initialZones := slices.Compact(slices.Sorted(slices.Values(s.own.getRoster().Members[index].InitialZones)))
	return member.Report.hasUnknownOrigin() && (hasFeed || !slices.Equal(member.Zones, initialZones))
}
