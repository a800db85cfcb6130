package wire

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

// Robots in the field parse these bytes, so -update does not rewrite this file.
func TestDeviceMessagesKeepTheirReleasedBytes(t *testing.T) {
	released, err := os.ReadFile("testdata/device-messages.txt")
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, encoded := range listExamples() {
		actual = append(actual, fmt.Sprintf("%s %x\n", encoded.name, encoded.data))
	}
	for expected := range strings.Lines(string(released)) {
		if !slices.Contains(actual, expected) {
			t.Errorf("no example is encoded as %s", expected)
		}
	}
}
