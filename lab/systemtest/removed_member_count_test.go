package systemtest

import (
	"slices"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// robot1 reaches only its fallback gateways in s01, whose roster of s00 lacks its removal.
func TestReceiptOfAMemberRemovedBeforeThePublishMeetsNoCount(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{defaultSite, defaultSite}})
	cutOff := slices.DeleteFunc(f.listNodes("s00"), func(name string) bool { return name == robot1 })
	f.cutPaths(cutOff, append(f.listNodes("s01"), robot1))
	f.Run(settleTimeout)
	f.mustCall("s00", protocol.Request{Operation: &protocol.Remove{Name: robot1, IsOffSite: true}})
	f.Run(settleTimeout)
	id := f.publishMessage(protocol.Publish{Sender: "s01/orders", To: "site=s00,class=robot", Threshold: protocol.Threshold{Count: 1}})
	f.Run(settleTimeout)
	status := f.getStatus(id)
	if status.Required.Delivered > 1 {
		t.Fatalf("required targets are %+v, expected no receipt except that of %s", status.Required, robot1)
	}
	if status.Outcome != protocol.OutcomePending {
		t.Errorf("message %s is %s while only the removed %s has it, expected pending", id, status.Outcome, robot1)
	}
}
