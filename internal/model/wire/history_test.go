package wire

import (
	"testing"

	"github.com/kernwick/kernwick/internal/model/history"
)

func TestLastRosterVersionFitsRelayList(t *testing.T) {
	last := (history.MaxNumber + 1).BaseRosterVersion() - 1
	if last<<FallbackVersionBits>>FallbackVersionBits != last {
		t.Errorf("roster version %#x overflows the version of a RelayList", last)
	}
}
