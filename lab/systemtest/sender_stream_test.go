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

func TestSenderStreamKeepsTheQueueOfASlowPathShort(t *testing.T) {
	t.Parallel()
	const maxCallTime = 150 * time.Millisecond
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}", "{gateway: 3}"}, discardsLog: true})
	f.publishBacklog(f.findLeader("s00"), 2000)
	last := f.publishMessage(protocol.Publish{})
	f.Run(5 * time.Second)
	reader := excludeNames(f.listNodes("s01-gateway"), f.findLeader("s01"))[0]
	f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 250_000}, reader)
	var resumeSequence uint64
	f.Enter(reader, func(now monotonic.Time, target *engine.Engine) {
		request := &protocol.Request{Operation: &protocol.StatusQuery{Watch: true, Sender: &protocol.SenderQuery{Sender: last.Sender, FirstSequence: 1}}}
		relayrole.Engine{Engine: target}.Call(now, "s00", request, func(response *protocol.Response) {
			if response.Err != nil {
				t.Errorf("the stream ended at sequence %d: %v", resumeSequence, response.Err)
			} else if response.Sender != nil {
				resumeSequence = response.Sender.ResumeSequence
			}
		})
	})
	f.waitUntil(settleTimeout, "the stream has caught up", func() bool {
		if f.tryCall(reader, "s00", protocol.Request{Operation: &protocol.HealthQuery{}}, maxCallTime) == nil {
			t.Fatalf("at sequence %d of %d, a call beside the stream took over %v", resumeSequence, last.Serial.Sequence, maxCallTime)
		}
		return resumeSequence > last.Serial.Sequence
	})
}
