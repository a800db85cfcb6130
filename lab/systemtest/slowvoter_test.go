package systemtest

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

// publishBacklog publishes count small messages at 4,000 a second.
func (f *testFleet) publishBacklog(gateway string, count int) {
	const batchSize = 40
	for range count / batchSize {
		for range batchSize {
			f.startPublish(gateway, protocol.Publish{Size: 256, Priority: message.Normal})
		}
		f.Run(10 * time.Millisecond)
	}
}

func TestVoterOnASlowLinkCatchesUpInTheTimeOfItsBytes(t *testing.T) {
	t.Parallel()
	for _, action := range []scenario.Action{scenario.ActionKill, scenario.ActionPause} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}"}})
			leader := f.findLeader("s00")
			returning := excludeNames(f.listNodes("s00-gateway"), leader)[1]
			f.injectFault(scenario.ActionKill, robot1)
			resume := f.injectFault(action, returning)
			f.publishBacklog(leader, 40_000)
			var publishContinuously func()
			publishContinuously = func() {
				f.startPublish(leader, protocol.Publish{Priority: message.Normal})
				f.Schedule(time.Second/150, publishContinuously)
			}
			publishContinuously()
			receivedBytes := 0
			f.SetFilter(func(_, to *scenario.Node, data []byte) bool {
				if to.Name == returning {
					receivedBytes += len(data)
				}
				return true
			})
			f.throttleNodes(returning)
			resume()
			// The snapshot and the payloads take 20 MB on the link, of which new messages leave 0.6 MB/s.
			elapsed := f.waitUntilRedundant(45 * time.Second)
			t.Logf("active after %v and %d bytes", elapsed, receivedBytes)
		})
	}
}

func TestDistantVoterCopiesSmallPayloadsWithoutARoundTripForEachBatch(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 1}", "{gateway: 3}"}, wanLatency: 40 * time.Millisecond})
	gateways := f.listNodes("s00-gateway")
	f.injectFault(scenario.ActionKill, robot1)
	f.publishBacklog(gateways[0], 20_000)
	startedAt := f.Now()
	f.changeVoters(15*time.Second, "s00", gateways[0], gateways[1], "s01-gateway-0000")
	t.Logf("the change took %v", f.Now()-startedAt)
}

func TestVotersCopyFromTheSourceThatHasThePayloads(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 1, robot: 1}", "{gateway: 4}"}})
	local, oldVoters := "s00-gateway-0000", []string{}
	for _, voter := range f.listVoterHealth() {
		oldVoters = append(oldVoters, voter.Name)
	}
	f.injectFault(scenario.ActionKill, robot1)
	f.publishBacklog(local, 20_000)
	f.Run(time.Second)
	voters := append(excludeNames(f.listNodes("s01-gateway"), oldVoters...), local)
	f.mustCall("s00", protocol.Request{Operation: &protocol.SetVoters{Names: voters}})
	f.injectFault(scenario.ActionWipe, local)()
	startedAt := f.Now()
	f.changeVoters(30*time.Second, "s00", voters...)
	t.Logf("the change took %v", f.Now()-startedAt)
}
