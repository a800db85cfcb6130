package hashindex

import (
	"math/rand/v2"
	"testing"
)

func TestIndexAgreesWithAMapWhileItGrowsAndShrinks(t *testing.T) {
	const keyCount = 5000
	index, expected := New(func(value *int) int { return *value }), map[int]*int{}
	random := rand.New(rand.NewPCG(1, 2))
	for _, putPercent := range []int{90, 50, 2, 70, 0} {
		for range 10 * keyCount {
			if key := random.IntN(keyCount); random.IntN(100) < putPercent {
				index.Put(&key)
				expected[key] = &key
			} else {
				index.Delete(key)
				delete(expected, key)
			}
		}
		for key := range keyCount {
			if actual := index.Find(key); actual != expected[key] {
				t.Fatalf("with %d%% puts, key %d has value %p, expected %p", putPercent, key, actual, expected[key])
			}
		}
	}
}
