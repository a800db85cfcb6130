package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
)

func TestWaitingPublishersAreNotLimitedByDeferredCommits(t *testing.T) {
	t.Parallel()
	const roundCount, publisherCount = 500, 3
	measureRounds := func(isOrdered bool) time.Duration {
		f := startFleet(t, fleetOptions{robotClass: fastRobotClass})
		startedAt := f.Now()
		for range roundCount {
			openCount := publisherCount
			for index := range uint64(publisherCount) {
				publish := f.buildPublish(protocol.Publish{Priority: message.Normal, Size: 16})
				if isOrdered {
					publish.PublisherID = 1 + index
				}
				f.Enter(f.selectGateway("s00"), func(now monotonic.Time, target *engine.Engine) {
					relayrole.Engine{Engine: target}.Call(now, "s00", &protocol.Request{Operation: publish}, func(response *protocol.Response) {
						if openCount--; response.Err != nil {
							t.Error(response.Err)
						}
					})
				})
			}
			f.waitUntil(settleTimeout, "every answer", func() bool { return openCount == 0 })
		}
		return f.Now() - startedAt
	}
	if ordered, unordered := measureRounds(true), measureRounds(false); ordered > unordered*5/4 {
		t.Errorf("%d publishes of each of %d ordered publishers took %v, and unordered ones %v", roundCount, publisherCount, ordered, unordered)
	}
}

func TestDeferredPublishIsAcceptedOnceAfterTheLossOfItsLeader(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{})
	var ids []message.ID
	for round := range 10 {
		leader, previousKey := f.findLeader("s00"), ""
		gateway, responses := excludeNames(f.listNodes("s00-gateway"), leader)[0], make([]*protocol.Response, 12)
		publishes := make([]*protocol.Publish, len(responses))
		var restart func()
		for index := range responses {
			publishes[index] = f.buildPublish(protocol.Publish{
				Priority: message.Normal, Size: 16, PublisherID: uint64(1 + round), IdempotencyKey: fmt.Sprint(round, "-", index), After: previousKey,
			})
			previousKey = publishes[index].IdempotencyKey
			f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
				relayrole.Engine{Engine: target}.Call(now, "s00", &protocol.Request{Operation: publishes[index]}, func(r *protocol.Response) { responses[index] = r })
			})
			if f.Run(4 * time.Millisecond); index == round {
				restart = f.cutPower(leader)
			}
		}
		f.waitUntil(settleTimeout, "every answer", func() bool { return !slices.Contains(responses, nil) })
		for index, response := range responses {
			if response.Err != nil {
				t.Fatalf("publish %d of round %d: %v", index, round, response.Err)
			}
			ids, f.digests[response.Status.ID.String()] = append(ids, response.Status.ID), publishes[index].Digest
		}
		restart()
		f.Run(time.Second)
		f.waitUntilRedundant(time.Minute)
	}
	f.waitUntilComplete(settleTimeout, ids...)
	f.requireLog(formatIDs(ids...), robot1, robot2)
}
