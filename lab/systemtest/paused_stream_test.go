package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestSenderStreamOfAnotherGatewayAdvancesAtItsReadersSpeed(t *testing.T) {
	t.Parallel()
	const messageCount, maxUnreadCount = 1600, 3 * 256
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}, discardsLog: true})
	f.injectFault(scenario.ActionKill, robot1)
	leader := f.findLeader("s00")
	f.publishBacklog(leader, messageCount)
	f.Run(time.Second)

	readCount, unreadCount := 0, 0
	f.Enter(excludeNames(f.listNodes("s00-gateway"), leader)[0], func(now monotonic.Time, target *engine.Engine) {
		request := &protocol.Request{
			Operation:          &protocol.StatusQuery{Watch: true, Sender: &protocol.SenderQuery{Sender: defaultSender, FirstSequence: 1}},
			IsCallerBacklogged: func() bool { return unreadCount > 0 },
		}
		relayrole.Engine{Engine: target}.Call(now, "s00", request, func(response *protocol.Response) {
			if response.Err != nil {
				t.Errorf("watch: %v", response.Err)
				return
			}
			for _, status := range response.Sender.Messages {
				if unreadCount++; status.ID.Serial.Sequence != uint64(readCount+unreadCount) {
					t.Errorf("status %d has the sequence %d", readCount+unreadCount, status.ID.Serial.Sequence)
				}
			}
		})
	})
	for readCount < messageCount {
		if f.Run(time.Second); unreadCount == 0 || unreadCount > maxUnreadCount {
			t.Fatalf("%d statuses are unread after %d, expected 1 to %d", unreadCount, readCount, maxUnreadCount)
		}
		readCount, unreadCount = readCount+unreadCount, 0
	}
}
