package queue

import (
	"slices"
	"testing"
)

func TestRemoveIndexesKeepsTheOthersInOrder(t *testing.T) {
	const length = 6
	for mask := range 1 << length {
		var elements, indexes, expected []int
		for index := range length {
			elements = append(elements, index)
			if mask>>index&1 == 1 {
				indexes = slices.Insert(indexes, 0, index)
			} else {
				expected = append(expected, index)
			}
		}
		if actual := RemoveIndexes(elements, indexes); !slices.Equal(actual, expected) {
			t.Errorf("removing %v leaves %v, expected %v", indexes, actual, expected)
		}
	}
}
