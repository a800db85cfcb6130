package export

import (
	"slices"
	"testing"
)

func TestLackedPayloadsAreInTheOrderOfTheirMessages(t *testing.T) {
	var summary Summary
	summary.AddRecord(&Header{})
	for _, first := range []byte{7, 9, 5, 7, 1} {
		summary.AddRecord(&Message{Digest: Digest{first}, Size: 1})
	}
	summary.AddRecord(&PayloadPart{Digest: Digest{5}, Size: 1, Data: []byte{0}})
	expected := []PayloadReference{{Digest{9}, 1}, {Digest{7}, 1}, {Digest{1}, 1}}
	if actual := summary.ListLackedPayloads(); !slices.Equal(actual, expected) {
		t.Errorf("the lacked payloads are %v, expected %v", actual, expected)
	}
}
