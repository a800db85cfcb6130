package wire

import (
	"slices"
	"testing"
)

func TestFingerprintPrefixSendsOnlyNewFingerprints(t *testing.T) {
	var sender, receiver FingerprintPrefix
	for _, step := range []struct {
		fingerprints []uint32
		sentCount    int
	}{
		{[]uint32{1, 2, 3}, 3}, {[]uint32{1, 2, 3}, 0}, {[]uint32{1}, 0}, {[]uint32{1, 2, 3, 4}, 1}, {[]uint32{1, 9}, 1}, {[]uint32{1, 2, 3}, 2}, {nil, 0},
	} {
		sent := sender.RemoveFrom(&FeedRoster{Fingerprints: step.fingerprints})
		sentCount := len(sent.Fingerprints)
		if err := receiver.RestoreIn(sent); err != nil || sentCount != step.sentCount || !slices.Equal(sent.Fingerprints, step.fingerprints) {
			t.Fatalf("%v arrived as %v from %d fingerprints, expected %d: %v", step.fingerprints, sent.Fingerprints, sentCount, step.sentCount, err)
		}
	}
	if receiver.RestoreIn(&FeedRoster{SharedCount: 4}) == nil {
		t.Error("SharedCount 4 was accepted after 3 fingerprints")
	}
}
