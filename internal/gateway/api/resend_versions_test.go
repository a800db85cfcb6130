package api

import (
	"net/http"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestResendIsRefusedWhileTheTargetsOfANewerVersionAreUnknown(t *testing.T) {
	newStatus := func(sequence uint64, isSuperseded bool, unresolvedSites ...string) ledger.Status {
		return ledger.Status{
			ID: message.ID{Sender: "s00/maps", Serial: message.Serial{Epoch: 1, Sequence: sequence}}, Subject: "map",
			Digest: message.Digest{byte(sequence)}, Superseded: isSuperseded, Unresolved: ledger.UnresolvedSites{Names: unresolvedSites},
		}
	}
	original := newStatus(1, true)
	for name, test := range map[string]struct {
		listed         []ledger.Status
		expectedStatus int
	}{
		"disjoint targets":      {[]ledger.Status{newStatus(2, false), original}, 0},
		"purged latest version": {[]ledger.Status{original}, http.StatusPreconditionFailed},
		"purged middle version": {[]ledger.Status{newStatus(3, false), original}, http.StatusPreconditionFailed},
		"unresolved site":       {[]ledger.Status{newStatus(2, false, "s01"), original}, http.StatusPreconditionFailed},
	} {
		x := newScriptedExchange(func(ledger.Operation) *ledger.Response {
			return &ledger.Response{Status: &original, List: &ledger.MessageList{Messages: test.listed}, Events: &ledger.Events{}}
		})
		missed := []ledger.SiteTargets{{Site: "s01", Targets: memberset.Of(1)}}
		err := x.excludeNewerVersions(&ledger.Publish{Subject: "map"}, original.ID, missed)
		if client.GetStatusCode(err) != test.expectedStatus {
			t.Errorf("with %s, error is %v, expected status %d", name, err, test.expectedStatus)
		}
	}
}
