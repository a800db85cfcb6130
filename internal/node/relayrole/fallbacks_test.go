package relayrole

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/wire"
)

func TestEditedFallbacksReplaceTheStoredOnes(t *testing.T) {
	buildList := func(name string) []wire.RelayAddress {
		return []wire.RelayAddress{{Name: name, Address: netip.MustParseAddrPort("192.0.2.1:7400")}}
	}
	stored := encodeFallbacks(buildList("original"), wire.RelayList{Version: 3, Relays: buildList("received")})
	for configured, expected := range map[string]string{"original": "received", "edited": "edited"} {
		if actual, err := decodeFallbacks(buildList(configured), stored); err != nil || !slices.Equal(actual, buildList(expected)) {
			t.Errorf("with %s in the configuration, fallbacks are %v with error %v, expected %s", configured, actual, err, expected)
		}
	}
}
