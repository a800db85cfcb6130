package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/lab/scenario"
)

func TestFailoverFromTwoLossyGatewaysAddsAtMostTwoSeconds(t *testing.T) {
	t.Parallel()
	// The delay depends on which packets are lost, so the fault is repeated.
	const maxFaultCount = 30
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 5, robot: 30}", "{gateway: 3}"}, robotClass: fastRobotClass})
	stream := newTraffic(f.findLeader("s01"), f.listNodes("s00-robot")...)
	stream.template.Sender, stream.template.Size, stream.interval = "s01/orders", 50_000, 500*time.Millisecond
	f.Run(settleTimeout)
	baseline := f.runTraffic(stream, 2*time.Second)
	var symptom error
	for faultIndex := 0; faultIndex < maxFaultCount && symptom == nil; faultIndex++ {
		followers := excludeNames(f.listNodes("s00-gateway"), f.findLeader("s00"))
		lossy := followers[faultIndex%2*2:][:2]
		f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
			return !slices.Contains(lossy, from.Name) && !slices.Contains(lossy, to.Name) || f.random.Uint64()%2 == 0
		})
		if delay := f.runTraffic(stream, 5*time.Second); delay > baseline+isolationLimit {
			symptom = fmt.Errorf("fault %d raises the delay from %v to %v", faultIndex, baseline, delay)
		}
		f.SetFilter(nil)
		f.Run(time.Minute) // The demotions end.
	}
	knownbug.ExpectFailure(t, "record5-3", symptom)
}

func TestRobotsLeaveManyCutOffRelaysWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, relay: 30, robot: 24}"}, robotClass: losslessRobotClass})
	f.Run(settleTimeout)
	relays := f.listNodes("s00-relay")
	f.cutPaths(relays, slices.Concat(relays, f.listNodes("s00-gateway")))
	var symptom error
	if delay := f.measureDeliveryDelay(f.findLeader("s00")); delay > isolationLimit {
		symptom = fmt.Errorf("the delay is %v", delay)
	}
	knownbug.ExpectFailure(t, "record5-6", symptom)
}
