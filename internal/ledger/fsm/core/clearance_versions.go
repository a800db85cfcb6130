package core

// clearanceVersions tells the leader which clearances to evaluate again. It is not replicated.
type clearanceVersions struct {
	// latest increases with each change. siteWide and the elements of byZone are its values after their last change.
	latest, siteWide uint64
	// byZone has only declared zones.
	byZone map[string]uint64
}

// InvalidateClearances must follow each change that can alter a clearance, unless InvalidateZone does.
func (s *StateCore) InvalidateClearances() {
	v := &s.clearanceVersions
	v.latest++
	v.siteWide = v.latest
}

// InvalidateZone follows a change that can alter only the clearances of one zone: its own, and those of messages for it.
func (s *StateCore) InvalidateZone(name string) {
	v := &s.clearanceVersions
	if v.byZone == nil {
		v.byZone = map[string]uint64{}
	}
	v.latest++
	v.byZone[name] = v.latest
}

// GetClearanceVersion returns a value that increases with each invalidation.
func (s *StateCore) GetClearanceVersion() uint64 { return s.clearanceVersions.latest }

// HaveAllClearancesChanged reports whether InvalidateClearances has run since GetClearanceVersion returned version.
func (s *StateCore) HaveAllClearancesChanged(version uint64) bool {
	return s.clearanceVersions.siteWide > version
}

// HasClearanceChanged reports whether a clearance of zone has been invalidated since GetClearanceVersion returned version.
func (s *StateCore) HasClearanceChanged(zone string, version uint64) bool {
	return s.HaveAllClearancesChanged(version) || s.clearanceVersions.byZone[zone] > version
}
