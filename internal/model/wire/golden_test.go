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

// Relays store this message in safety-ID.log.
func TestSafetySummaryKeepsItsReleasedBytes(t *testing.T) {
	const expected = "2a0373303103733030ac0205010c7330302f636c6f737572657301ac0211040303c20101"
	examples := listExamples()
	index := slices.IndexFunc(examples, func(sample example) bool { return sample.name == "SafetySummary" })
	if actual := fmt.Sprintf("%x", examples[index].data); actual != expected {
		t.Errorf("the encoding is %s, expected %s", actual, expected)
	}
}

// These types have no example, because each has the layout of another type or of a stored roster.
func TestTypesWithoutAnExampleKeepTheirReleasedNumbers(t *testing.T) {
	actual := []Type{TypeResend, TypeRaft, TypeReply, TypeCancel, TypeStaged, TypeRosterRequest, TypeRoster}
	if expected := []Type{38, 65, 67, 68, 70, 97, 98}; !slices.Equal(actual, expected) {
		t.Errorf("the types are %v, expected %v", actual, expected)
	}
}
