package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestOverloadRefusesNoSafetySenderWithANegligibleLoad(t *testing.T) {
	for name, test := range map[string]struct {
		deliveryCount, slowSenderCount int
		expectsRefusal                 bool
	}{
		"one target, flood from another site":      {1, 0, false},
		"100 targets, flood of 200 slow senders":   {100, 200, false},
		"100 targets, no other load in the ledger": {100, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, isRefused := newTestCluster(t, protocol.Limits{}), false
			leader := c.waitForLeader()
			admission := &leader.replica.leadership.admission
			checkPublish := func(sender message.Sender, deliveryCount int) *protocol.Error {
				request := newPrioritizedRequest(message.Safety, "new", "")
				request.AsPublish().Sender, admission.DeliveryCounts[sender] = sender, deliveryCount
				return leader.replica.leadership.admission.CheckSafetyLoad(leader.getTime(), request)
			}
			for step := range 120 {
				admission.SafetyLoad.RecordLateSample(leader.getTime())
				leader.replica.ObserveSafetySaturation(leader.getTime())
				for index := step % 10; index < test.slowSenderCount; index += 10 {
					ledgertest.ExpectEqual(t, "a slow sender is refused", false, checkPublish(message.Sender(fmt.Sprint("s00/slow", index)), 400) != nil)
				}
				isRefused = checkPublish("s00/stops", test.deliveryCount) != nil || isRefused
				c.runFor(100 * time.Millisecond)
			}
			ledgertest.ExpectEqual(t, "the sender of 10 publishes per second is refused", test.expectsRefusal, isRefused)
		})
	}
}
