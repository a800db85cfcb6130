package ledger

// migratePositions accounts for what the earlier releases did not record about position reports. It is part of migrateToRevisedRules.
func (s *memberRegistry) migratePositions() {
	for index := range s.members.positioned.All() {
		member := &s.members.states[index]
		if member.Report.hasUnknownOrigin() {
			// The position may precede a cold start, after which any heartbeat of the first release has renewed it.
			member.Report.Deadline = 0
		}
	}
	if len(s.PositionSources) == 0 {
		// SourceSequence is the first release's, and any unknown source may be the one that sent it.
		s.PositionFeed.EvictedSequence = s.PositionFeed.SourceSequence
	}
}

// hasUnknownOrigin is true for a position from the fleet file, from the first release, or from before a cold start of the second.
func (r *positionReport) hasUnknownOrigin() bool { return r.Source == "" && r.IssuedAt == 0 }
