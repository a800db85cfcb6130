package bitset

import (
	"maps"
	"testing"

	"pgregory.net/rapid"
)

func TestSparseAgreesWithAMap(t *testing.T) {
	const maxElement = 200
	rapid.Check(t, func(t *rapid.T) {
		var set Sparse
		expected, elements := map[uint64]bool{}, rapid.Uint64Range(0, maxElement)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				element := elements.Draw(t, "element")
				set.Add(element)
				expected[element] = true
			},
			"remove": func(t *rapid.T) {
				element := elements.Draw(t, "element")
				set.Remove(element)
				delete(expected, element)
			},
			"remove range": func(t *rapid.T) {
				first, last := elements.Draw(t, "first"), elements.Draw(t, "last")
				set.RemoveRange(first, last)
				maps.DeleteFunc(expected, func(element uint64, _ bool) bool { return first <= element && element <= last })
			},
			"": func(t *rapid.T) {
				for element := range uint64(maxElement + 1) {
					if set.Contains(element) != expected[element] {
						t.Fatalf("Contains(%d) is %t", element, !expected[element])
					}
				}
				if set.IsEmpty() != (len(expected) == 0) {
					t.Fatalf("IsEmpty is %t with %d elements", set.IsEmpty(), len(expected))
				}
			},
		})
	})
}
