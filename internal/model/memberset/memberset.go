// Package memberset is an exact set of the members of one site.
package memberset

import (
	"iter"
	"math/bits"
	"slices"
)

// Index identifies a member within its site. Indexes are dense and never reused.
type Index uint32

// MaxIndex is the highest index. It bounds a set at 8 KiB.
const MaxIndex Index = 1<<16 - 1

// Set is a bitmap over member indexes. The nil value is the empty set. Methods
// with a pointer receiver modify the set in place; the others leave it unchanged.
//
// Invariant: the last word is not zero.
type Set []uint64

// Of returns the set of the given indexes.
func Of(indexes ...Index) Set {
	var set Set
	for _, index := range indexes {
		set.Add(index)
	}
	return set
}

// Contains reports whether index is in the set.
func (s Set) Contains(index Index) bool {
	return int(index/64) < len(s) && s[index/64]&(1<<(index%64)) != 0
}

// IsEmpty reports whether the set has no member.
func (s Set) IsEmpty() bool { return len(s) == 0 }

// Len returns the number of members.
func (s Set) Len() int {
	count := 0
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// Equal reports whether both sets have the same members.
func (s Set) Equal(other Set) bool { return slices.Equal(s, other) }

// Hash returns a multiplicative hash, of which the high bits are the best.
func (s Set) Hash(seed uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (seed + 1) * multiplier
	for _, word := range s {
		hash = (hash ^ hash>>32 ^ word) * multiplier
	}
	return hash
}

// Clone returns an independent copy.
func (s Set) Clone() Set { return slices.Clone(s) }

// All yields the members in ascending order.
func (s Set) All() iter.Seq[Index] {
	return func(yield func(Index) bool) {
		for wordIndex, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(Index(wordIndex*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// Intersects reports whether the sets share a member.
func (s Set) Intersects(other Set) bool {
	for i := range min(len(s), len(other)) {
		if s[i]&other[i] != 0 {
			return true
		}
	}
	return false
}

// IntersectsExcept reports whether both sets have an index that excluded lacks.
func (s Set) IntersectsExcept(other, excluded Set) bool {
	for i := range min(len(s), len(other)) {
		if common := s[i] & other[i]; common != 0 && (i >= len(excluded) || common&^excluded[i] != 0) {
			return true
		}
	}
	return false
}

// Intersection returns a new set of the members that are in both sets.
func (s Set) Intersection(other Set) Set {
	if !s.Intersects(other) {
		return nil
	}
	result := make(Set, min(len(s), len(other)))
	for i := range result {
		result[i] = s[i] & other[i]
	}
	result.trimZeroWords()
	return result
}

// Difference returns a new set of the members that are not in other.
func (s Set) Difference(other Set) Set {
	length := len(s)
	for length > 0 && length <= len(other) && s[length-1]&^other[length-1] == 0 {
		length--
	}
	if length == 0 {
		return nil
	}
	result := make(Set, length)
	copy(result, s)
	result.RemoveAll(other)
	return result
}

// Add inserts index.
func (s *Set) Add(index Index) {
	s.growToLength(int(index/64) + 1)
	(*s)[index/64] |= 1 << (index % 64)
}

// Remove deletes index.
func (s *Set) Remove(index Index) {
	if s.Contains(index) {
		(*s)[index/64] &^= 1 << (index % 64)
		s.trimZeroWords()
	}
}

// AddAll inserts every member of other.
func (s *Set) AddAll(other Set) {
	s.growToLength(len(other))
	for i, word := range other {
		(*s)[i] |= word
	}
}

// RemoveAll deletes every member of other.
func (s *Set) RemoveAll(other Set) {
	for i := range min(len(*s), len(other)) {
		(*s)[i] &^= other[i]
	}
	s.trimZeroWords()
}

func (s *Set) growToLength(wordCount int) {
	if missing := wordCount - len(*s); missing > 0 {
		*s = append(*s, make(Set, missing)...)
	}
}

func (s *Set) trimZeroWords() {
	for len(*s) > 0 && (*s)[len(*s)-1] == 0 {
		*s = (*s)[:len(*s)-1]
	}
	if len(*s) == 0 {
		*s = nil
	}
}
