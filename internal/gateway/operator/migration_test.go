package operator

import (
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/export"
	"github.com/kernwick/kernwick/internal/model/identity"
)

func TestRestoreNeedsAVoterThatTheBackupHasNotRemoved(t *testing.T) {
	role := uint8(identity.Gateway)
	backup := &export.Roster{Version: 5, Members: []export.Enrollment{{Name: "old", Role: role, IsRemoved: true}, {Name: "new", Role: role}}}
	if err := checkRestoredVoters(&client.Charter{Voters: []string{"old"}, RosterVersion: 1}, backup); err == nil || !strings.HasSuffix(err.Error(), "instead: new") {
		t.Errorf("the error is %v, expected one that names the gateway new", err)
	}
	if err := checkRestoredVoters(&client.Charter{Voters: []string{"new", "old"}, RosterVersion: 1}, backup); err != nil {
		t.Error(err)
	}
}
