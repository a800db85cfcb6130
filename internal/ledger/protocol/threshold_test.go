package protocol_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestEnumNamesMatchTheHTTPAPI(t *testing.T) {
	outcome, _ := protocol.ParseOutcome("failed")
	state, _ := protocol.ParsePeerState("delivered")
	level, _ := protocol.ParseLevel("applied")
	ledgertest.ExpectEqual(t, "parsed", []bool{true, true, true}, []bool{outcome == protocol.OutcomeFailed, state == protocol.PeerDelivered, level == protocol.LevelApplied})
	ledgertest.ExpectEqual(t, "formatted", "complete refused expired unreachable", fmt.Sprint(protocol.OutcomeComplete, protocol.PeerRefused, protocol.ReasonExpired, protocol.Unreachable))
	if _, err := protocol.ParseLevel("read"); err == nil || !strings.Contains(err.Error(), `level "read"`) {
		t.Errorf("error is %v, expected one that names the parameter and the value", err)
	}
}

func TestThresholdRoundsUp(t *testing.T) {
	for text, expected := range map[string]int64{"all": 31, "100%": 31, "95%": 30, "0.0001%": 1, "50.5%": 16, "7": 7} {
		threshold, err := protocol.ParseThreshold(text)
		if err != nil {
			t.Fatal(err)
		}
		ledgertest.ExpectEqual(t, text, expected, threshold.ComputeCount(31))
	}
	for _, text := range []string{"", "0", "0%", "100.01%", "-1", "1.5", "95 %", "1e2%", "99999999999"} {
		if _, err := protocol.ParseThreshold(text); err == nil {
			t.Errorf("threshold %q was accepted", text)
		}
	}
}
