package consensus

import (
	"encoding/hex"
	"testing"

	"github.com/google/go-cmp/cmp"
)

// Voters of different releases exchange these bytes during a rolling upgrade. The first has the stored entry of a forced recovery.
func TestMessagesKeepTheirReleasedBytes(t *testing.T) {
	expected := []string{
		"01e807d00f076301080310d00f18e80720083a19080218012213120208021a0d02050201610001000162010200",
		"02e807d00f0763010302090104000100000100",
		"03e807d00f0763010209",
		"04e807d00f07630104",
		"05e807d00f076301010201610001000162010200",
		"06e807d00f076301098080800105",
		"07e807d00f0763010980800464617461",
		"08e807d00f07630109",
	}
	var actual []string
	for _, sample := range listSampleBodies()[:len(expected)] {
		actual = append(actual, hex.EncodeToString(appendMessage(nil, sampleEnvelope, sample)))
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("the encodings differ (-expected +actual):\n%s", difference)
	}
}
