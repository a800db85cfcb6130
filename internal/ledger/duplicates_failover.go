package ledger

import "slices"

// hasUnprovenStart reports whether the detection time of any start was still running at the last command.
func (s *memberRegistry) hasUnprovenStart() bool {
	return slices.ContainsFunc(s.members.states, func(member memberState) bool { return member.mayHaveUndetectedDuplicate(s.Stamp.Upper) })
}

// restartDuplicateDetection gives a new leader time for reports about each start that was unproven at interruptedAt.
// The wait for the leases needs no leader, so it begins again only after a gap in ledger time, which voids the dates of sightings.
func (s *memberRegistry) restartDuplicateDetection(interruptedAt upperTime) {
	duration := duplicateReportTime
	if s.Stamp.FollowsGap {
		duration = duplicateDetectionTime
	}
	for index := range s.members.states {
		if member := &s.members.states[index]; member.mayHaveUndetectedDuplicate(interruptedAt) {
			member.UnprovenUntil = max(member.UnprovenUntil, s.computeDeadline(duration))
			s.clearanceVersion++
		}
	}
}
