package relayrole

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// 0.4.0 stores these bytes in the log "fallbacks".
func TestGoldenFallbacksKeepTheirBytesAndTheirMeaning(t *testing.T) {
	configured := []wire.RelayAddress{{Name: "s01-gateway", Address: netip.MustParseAddrPort("192.0.2.1:7400")}}
	expected := []wire.RelayAddress{{Name: "s02-gateway", Address: netip.MustParseAddrPort("192.0.2.2:7400")}}
	content := encodeFallbacks(configured, wire.RelayList{Version: 7, Relays: expected})
	storetest.RequireGolden(t, "testdata/fallbacks", content)
	if actual, err := decodeFallbacks(configured, content); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the fallbacks are %v with the error %v, expected %v", actual, err, expected)
	}
}
