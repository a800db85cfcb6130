package queue

import "slices"

// RemoveIndexes removes the elements at the given distinct indexes, which it sorts. Survivors move toward
// the end, so the cost follows the highest index and not the length, and no element is dereferenced.
func RemoveIndexes[T any](elements []T, indexes []int) []T {
	slices.Sort(indexes)
	for i, index := range slices.Backward(indexes) {
		start := 0
		if i > 0 {
			start = indexes[i-1] + 1
		}
		copy(elements[start+len(indexes)-i:], elements[start:index])
	}
	clear(elements[:len(indexes)])
	return elements[len(indexes):]
}
