package ledger

import "slices"

// hasUnprovenStart reports whether the detection time of any start was still running at the last command.
func (s *state) hasUnprovenStart() bool {
	return slices.ContainsFunc(s.members.states, func(member memberState) bool { return member.mayHaveUndetectedDuplicate(s.Stamp.Upper) })
}

// restartDuplicateDetection renews each detection time that was running at interruptedAt, since no report is heard without a leader.
func (s *state) restartDuplicateDetection(interruptedAt upperTime) {
	for index := range s.members.states {
		if member := &s.members.states[index]; member.mayHaveUndetectedDuplicate(interruptedAt) {
			member.UnprovenUntil = s.computeDeadline(duplicateDetectionTime)
			s.clearanceVersion++
		}
	}
}
