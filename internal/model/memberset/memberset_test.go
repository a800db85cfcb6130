package memberset

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func drawIndexes(t *rapid.T, label string) map[Index]bool {
	indexes := map[Index]bool{}
	for range rapid.IntRange(0, 12).Draw(t, label+" run count") {
		start := Index(rapid.OneOf(rapid.IntRange(0, 300), rapid.IntRange(int(MaxIndex)-70, int(MaxIndex))).Draw(t, "start"))
		for index := range Index(rapid.IntRange(1, 70).Draw(t, "length")) {
			indexes[min(start+index, MaxIndex)] = true
		}
	}
	return indexes
}

func requireMembers(t *rapid.T, operation string, actual Set, expected map[Index]bool) {
	sorted := slices.Sorted(maps.Keys(expected))
	if !slices.Equal(slices.Collect(actual.All()), sorted) || actual.Len() != len(expected) || !actual.Equal(Of(sorted...)) {
		t.Fatalf("%s gave %v, expected %v", operation, slices.Collect(actual.All()), sorted)
	}
}

func TestOperationsMatchAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, right := drawIndexes(t, "left"), drawIndexes(t, "right")
		leftSet, rightSet := Of(slices.Collect(maps.Keys(left))...), Of(slices.Collect(maps.Keys(right))...)
		union, intersection, difference := maps.Clone(left), maps.Clone(left), maps.Clone(left)
		maps.Copy(union, right)
		maps.DeleteFunc(intersection, func(index Index, _ bool) bool { return !right[index] })
		maps.DeleteFunc(difference, func(index Index, _ bool) bool { return right[index] })

		requireMembers(t, "Intersection", leftSet.Intersection(rightSet), intersection)
		requireMembers(t, "Difference", leftSet.Difference(rightSet), difference)
		if leftSet.Intersects(rightSet) != (len(intersection) > 0) {
			t.Fatalf("Intersects is %t with %d common members", leftSet.Intersects(rightSet), len(intersection))
		}
		excluded := Of(slices.Collect(maps.Keys(drawIndexes(t, "excluded")))...)
		for _, other := range []Set{rightSet, excluded, leftSet} {
			if expected := leftSet.Difference(excluded).Intersects(other); leftSet.IntersectsExcept(other, excluded) != expected {
				t.Fatalf("IntersectsExcept of %v, %v and %v is not %t", leftSet, other, excluded, expected)
			}
		}
		requireMembers(t, "the operand", leftSet, left)
		leftSet.AddAll(rightSet)
		requireMembers(t, "AddAll", leftSet, union)
		for index := range right {
			leftSet.Remove(index)
		}
		requireMembers(t, "Remove", leftSet, difference)
	})
}

func TestEncodingRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := drawIndexes(t, "set")
		for _, index := range rapid.SliceOf(rapid.IntRange(0, 127)).Draw(t, "scattered") {
			expected[Index(index)] = true
		}
		var decoded Set
		if err := decoded.UnmarshalBinary(Of(slices.Collect(maps.Keys(expected))...).Append(nil)); err != nil {
			t.Fatal(err)
		}
		requireMembers(t, "decoding", decoded, expected)
	})
}

func FuzzRead(f *testing.F) {
	f.Add(Of(1, 2, 3, 700).Append(nil))
	f.Add(Of(0, 2, 4, 6, 8, 10).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Set
		if first.UnmarshalBinary(data) != nil {
			return
		}
		if err := second.UnmarshalBinary(first.Append(nil)); err != nil || !first.Equal(second) {
			t.Fatalf("set %v became %v, error %v", first, second, err)
		}
	})
}
