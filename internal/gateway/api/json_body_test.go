package api

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A request that the leader cannot decode closes the link between two gateways.
func TestEveryAcceptedBodyCanBeDecodedByTheLedger(t *testing.T) {
	decodeZones := func(count int) (*protocol.DeclareZones, error) {
		return decodeJSON[protocol.DeclareZones]([]byte(`{"zones": [` + strings.Repeat(`"z",`, count-1) + `"z"]}`))
	}
	longest, err := decodeZones(maxJSONElementCount)
	if err == nil {
		_, err = protocol.DecodeRequest(protocol.EncodeRequest(&protocol.Request{Operation: longest}))
	}
	if err != nil {
		t.Errorf("a body with %d elements: %v", maxJSONElementCount, err)
	}
	if _, err := decodeZones(maxJSONElementCount + 1); err == nil || !strings.Contains(err.Error(), "more than 65536 elements") {
		t.Errorf("a longer body gave the error %v, expected one that names the limit", err)
	}
}
