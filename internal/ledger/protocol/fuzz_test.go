package protocol

import "testing"

func FuzzThreshold(f *testing.F) {
	f.Add("99.5%")
	f.Fuzz(func(t *testing.T, text string) {
		if threshold, err := ParseThreshold(text); err == nil && threshold.ComputeCount(1) < 1 {
			t.Fatalf("threshold %q needs no receipt", text)
		}
	})
}
