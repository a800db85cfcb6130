package roster

import (
	"iter"

	"github.com/kernwick/kernwick/internal/model/memberset"
)

// singleSegmentCount is the number of last members that each have a key sum of their own. Histories part near the end of a roster.
const singleSegmentCount = 16

// allSegments yields the ranges [start, end) of the key sums, from the last index. Their lengths double after singleSegmentCount.
func allSegments(memberCount int) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for end, length := memberCount, 1; end > 0 && yield(max(0, end-length), end); {
			end -= length
			if memberCount-end >= singleSegmentCount {
				length *= 2
			}
		}
	}
}

func (r *Roster) sumKeys(start, end int) (sum uint32) {
	const multiplier = 31 // The order of the members matters.
	for index := start; index < end; index++ {
		sum = sum*multiplier + r.Members[index].GetFingerprint()
	}
	return sum
}

// ComputeKeySums identifies the member at each index, in at most 32 values.
func (r *Roster) ComputeKeySums() (sums []uint32) {
	for start, end := range allSegments(len(r.Members)) {
		sums = append(sums, r.sumKeys(start, end))
	}
	return sums
}

// SelectUnmatched returns the indexes at which a roster with memberCount members and sums may have another member than r.
func (r *Roster) SelectUnmatched(memberCount int, sums []uint32) (unmatched memberset.Set) {
	sumIndex := 0
	for start, end := range allSegments(memberCount) {
		if sumIndex >= len(sums) || end > len(r.Members) || r.sumKeys(start, end) != sums[sumIndex] {
			for index := start; index < end; index++ {
				unmatched.Add(memberset.Index(index))
			}
		}
		sumIndex++
	}
	return unmatched
}
