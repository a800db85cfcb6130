package ledger

import "slices"

// hasUnprovenStart reports whether the detection time of any start was still running at the last command.
func (s *state) hasUnprovenStart() bool {
	return slices.ContainsFunc(s.members.states, func(member memberState) bool { return member.mayHaveUndetectedDuplicate(s.Stamp.Upper) })
}

// restartDuplicateDetection gives a new leader time for reports about each start that was unproven at interruptedAt.
// The wait for the leases needs no leader, so it does not begin again.
func (s *state) restartDuplicateDetection(interruptedAt upperTime) {
	for index := range s.members.states {
		if member := &s.members.states[index]; member.mayHaveUndetectedDuplicate(interruptedAt) {
			member.UnprovenUntil = max(member.UnprovenUntil, s.computeDeadline(duplicateReportTime))
			s.clearanceVersion++
		}
	}
}
