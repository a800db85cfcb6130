package messages

// ApplyResumption records that committed entries may be missing, so that the history needs a new epoch.
func (s *Store) ApplyResumption() {
	s.contestUnprovenFreezes()
	if !s.NeedsEpoch {
		s.InterruptedAt = s.Stamp.Wall
	}
	s.NeedsEpoch = true
}
