package router

import "testing"

func TestOnlyLossOnTheOwnLinkIsLocal(t *testing.T) {
	lossy, clean, radio := lossSample{sent: 80, lost: 20}, lossSample{sent: 80}, lossSample{sent: 100, lost: 5}
	for name, test := range map[string]struct {
		local, remote []lossSample
		devices       lossSample
		expected      bool
	}{
		"every link":             {local: []lossSample{lossy, lossy}, remote: []lossSample{lossy}, devices: lossy, expected: true},
		"only gateway of a site": {remote: []lossSample{lossy, lossy}, devices: lossy, expected: true},
		"its WAN":                {remote: []lossSample{lossy, lossy}, devices: radio},
		"shared WAN":             {local: []lossSample{clean, clean}, remote: []lossSample{lossy, lossy}, devices: lossy},
		"one peer":               {local: []lossSample{lossy, clean}},
		"both peers":             {local: []lossSample{lossy, lossy}, devices: radio},
		"two of four peers":      {local: []lossSample{lossy, lossy, clean, clean}, devices: lossy},
		"few packets":            {local: []lossSample{{sent: 10, lost: 3}, {sent: 10, lost: 3}}},
	} {
		review := lossReview{remainder: test.devices}
		for index, sample := range append(test.local, test.remote...) {
			review.remainder.sent += sample.sent
			review.remainder.lost += sample.lost
			review.addGateway(sample, index < len(test.local))
		}
		if actual := review.isLocalLoss(); actual != test.expected {
			t.Errorf("%s: isLocalLoss is %t, expected %t", name, actual, test.expected)
		}
	}
}
