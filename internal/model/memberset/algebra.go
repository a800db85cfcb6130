package memberset

// IsSubsetOf reports whether other has every member of s.
func (s Set) IsSubsetOf(other Set) bool {
	if len(s) > len(other) {
		return false
	}
	for i, word := range s {
		if word&^other[i] != 0 {
			return false
		}
	}
	return true
}

// Union returns a new set of the members that are in either set.
func (s Set) Union(other Set) Set {
	union := s.Clone()
	union.AddAll(other)
	return union
}
