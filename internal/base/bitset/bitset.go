// Package bitset holds sets of 64-bit integers that lie close together, such as the pending sequences of a sender.
package bitset

// Sparse takes about 2 bits for each element of a dense range. Its zero value is empty.
type Sparse struct {
	// words has no zero value. Element e is bit e%64 of words[e/64].
	words map[uint64]uint64
}

// IsEmpty reports whether the set has no element.
func (s *Sparse) IsEmpty() bool { return len(s.words) == 0 }

// Contains reports whether element is in the set.
func (s *Sparse) Contains(element uint64) bool { return s.words[element/64]&(1<<(element%64)) != 0 }

// Add inserts element.
func (s *Sparse) Add(element uint64) {
	if s.words == nil {
		s.words = map[uint64]uint64{}
	}
	s.words[element/64] |= 1 << (element % 64)
}

// Remove deletes element.
func (s *Sparse) Remove(element uint64) { s.clearBits(element/64, 1<<(element%64)) }

// RemoveRange deletes the elements from first to last, inclusive. Its time does not depend on the width of that range.
func (s *Sparse) RemoveRange(first, last uint64) {
	for index := range s.words {
		if index < first/64 || index > last/64 {
			continue
		}
		mask := ^uint64(0)
		if index == first/64 {
			mask &= ^uint64(0) << (first % 64)
		}
		if index == last/64 {
			mask &= ^uint64(0) >> (63 - last%64)
		}
		s.clearBits(index, mask)
	}
}

func (s *Sparse) clearBits(index, mask uint64) {
	if word := s.words[index] &^ mask; word != 0 {
		s.words[index] = word
	} else {
		delete(s.words, index)
	}
}
