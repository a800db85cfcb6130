package fsm

import (
	"fmt"
	"strings"
	"testing"
)

// The leader parses the selector of each publish before its admission, and each voter again when it applies the publish.
func TestRepeatedSelectorIsParsedOnce(t *testing.T) {
	f := newFixture(t)
	findSymptom := func(nameCount int) error {
		names := make([]string, nameCount)
		for index := range names {
			names[index] = fmt.Sprintf("a-scanner-%04d", index)
		}
		text := "name in (" + strings.Join(names, ",") + ")"
		first, firstErr := f.ParseSelector("to", text)
		second, secondErr := f.ParseSelector("to", text)
		if firstErr != nil || secondErr != nil {
			t.Fatal(firstErr, secondErr)
		}
		if first != second {
			return fmt.Errorf("a selector of %d bytes is parsed at each use", len(text))
		}
		return nil
	}
	for _, nameCount := range []int{10, 4000} {
		if err := findSymptom(nameCount); err != nil {
			t.Error(err)
		}
	}
}
