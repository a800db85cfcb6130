package ledger

func (s *memberRegistry) countSoftwareVersions() map[string]int {
	counts := map[string]int{}
	for index := range s.own.index.Live().All() {
		if capabilities := s.members.states[index].Capabilities; capabilities != nil {
			counts[capabilities.SoftwareVersion]++
		}
	}
	return counts
}
