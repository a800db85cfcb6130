package api

import (
	"net/http"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestResendIsRefusedWhileTheTargetsOfANewerVersionAreUnknown(t *testing.T) {
	newStatus := func(sequence uint64, isSuperseded bool, unresolvedSites ...string) protocol.Status {
		return protocol.Status{
			ID: message.ID{Sender: "s00/maps", Serial: message.Serial{Epoch: 1, Sequence: sequence}}, Subject: "map",
			Digest: message.Digest{byte(sequence)}, Superseded: isSuperseded, Unresolved: protocol.UnresolvedSites{Names: unresolvedSites},
		}
	}
	original := newStatus(1, true)
	for name, test := range map[string]struct {
		listed         []protocol.Status
		expectedStatus int
	}{
		"disjoint targets":      {[]protocol.Status{newStatus(2, false), original}, 0},
		"purged latest version": {[]protocol.Status{original}, http.StatusPreconditionFailed},
		"purged middle version": {[]protocol.Status{newStatus(3, false), original}, http.StatusPreconditionFailed},
		"unresolved site":       {[]protocol.Status{newStatus(2, false, "s01"), original}, http.StatusPreconditionFailed},
	} {
		x := newScriptedExchange(func(protocol.Operation) *protocol.Response {
			return &protocol.Response{Status: &original, List: &protocol.MessageList{Messages: test.listed}, Events: &protocol.Events{}}
		})
		missed := []protocol.SiteTargets{{Site: "s01", Targets: memberset.Of(1)}}
		err := x.excludeNewerVersions(&protocol.Publish{Subject: "map"}, &original, missed)
		if client.GetStatusCode(err) != test.expectedStatus {
			t.Errorf("with %s, error is %v, expected status %d", name, err, test.expectedStatus)
		}
	}
}

func TestVersionWithOtherAttributesHasOtherContent(t *testing.T) {
	version := &protocol.Status{Attributes: []message.Attribute{{Key: "max", Value: "slow"}}}
	for value, expected := range map[string]bool{"slow": true, "fast": false} {
		if actual := hasSameContent(version, &protocol.Publish{Attributes: []message.Attribute{{Key: "max", Value: value}}}); actual != expected {
			t.Errorf("hasSameContent is %t for max=%s, expected %t", actual, value, expected)
		}
	}
}
