package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestCopyBesideItsOriginalConfirmsNothingBeforeItIsDetected(t *testing.T) {
	t.Parallel()
	for _, sender := range []message.Sender{"s00/closures", "s01/closures"} {
		t.Run(sender.Site(), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{defaultSite, "{gateway: 3}"}, manualApplications: []string{robot1}})
			f.Run(5 * time.Second)
			// The original still polls, so it is detected, but it can store nothing.
			f.injectFault(scenario.ActionDiskFull, robot1)
			cloneName := f.StartClone(robot1)
			var ids []message.ID
			for range 40 {
				ids = append(ids, f.publishMessage(ledger.Publish{Sender: sender}))
				f.Run(200 * time.Millisecond)
			}
			if len(f.ListHandoffs(cloneName))+len(f.listDurableMessages(cloneName)) == 0 {
				t.Fatal("the copy has no message")
			}
			for _, id := range ids {
				if !slices.Contains(f.listDurableMessages(robot1), id.String()) {
					f.requirePeerState(id, robot1, ledger.PeerPending, ledger.ReasonNone)
				}
			}
		})
	}
}
