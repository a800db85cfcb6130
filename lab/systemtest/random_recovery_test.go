package systemtest

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

var recoveryRunCount = flag.Int("recovery.runs", 20, "number of runs of TestRandomLossOfHistory")

// Each run isolates random gateways and robots under load, and then continues from the disk of one random gateway.
func TestRandomLossOfHistory(t *testing.T) {
	t.Parallel()
	for run := range *recoveryRunCount {
		t.Run(strconv.Itoa(run), func(t *testing.T) {
			t.Parallel()
			f, random := startFleet(t, fleetOptions{}), rand.New(rand.NewPCG(uint64(run), 0))
			requests := f.publishAcrossPartitions(random)
			gateways := f.listNodes("s00-gateway")
			survivor := gateways[random.IntN(len(gateways))]
			startEmpty := f.injectFault(scenario.ActionWipe, excludeNames(gateways, survivor)...)
			if random.IntN(2) == 0 {
				f.cutPower(survivor)()
			}
			f.SetFilter(nil)
			f.Run(5 * time.Second)
			if random.IntN(3) == 0 {
				startEmpty()
				f.recoverWipedSite("s00")
			} else {
				f.mustCall("s00", protocol.Request{Operation: newRecovery()})
			}
			var statuses []*protocol.Status
			for _, request := range append(requests, f.buildPublish(protocol.Publish{})) {
				statuses = append(statuses, f.mustCall("s00", protocol.Request{Operation: request}).Status)
			}
			f.waitUntilComplete(settleTimeout, statuses[len(requests)].ID)
			f.Run(3 * time.Second)
			for _, robot := range f.listNodes("s00-robot") {
				for _, status := range statuses {
					f.requireMessageOrGap(robot, status)
				}
			}
		})
	}
}

// publishAcrossPartitions returns the publishes, accepted or not. The last partition remains.
func (f *testFleet) publishAcrossPartitions(random *rand.Rand) (requests []*protocol.Publish) {
	gateways, robots := f.listNodes("s00-gateway"), f.listNodes("s00-robot")
	for range 1 + random.IntN(5) {
		isolated := []string{gateways[random.IntN(len(gateways))], robots[random.IntN(len(robots))]}
		f.SetFilter(nil)
		f.Run(time.Duration(random.IntN(1500)) * time.Millisecond)
		f.cutPaths(isolated, excludeNames(f.listNodes(""), isolated...))
		for range 1 + random.IntN(10) {
			request := f.buildPublish(protocol.Publish{IdempotencyKey: strconv.Itoa(len(requests))})
			requests = append(requests, request)
			f.tryCall(gateways[random.IntN(len(gateways))], "s00", protocol.Request{Operation: request}, time.Duration(1<<random.IntN(11))*time.Millisecond)
		}
		f.Run(time.Duration(random.IntN(1500)) * time.Millisecond)
	}
	return requests
}

// requireMessageOrGap requires that robot is delivered if and only if its application got the message, and that it got a gap otherwise.
func (f *testFleet) requireMessageOrGap(robot string, status *protocol.Status) {
	f.t.Helper()
	handoffs, sequence := f.ListHandoffs(robot), status.ID.Serial.Sequence
	hasMessage := slices.ContainsFunc(handoffs, func(handoff *checker.Handoff) bool {
		return handoff.ID == status.ID.String() && handoff.SHA256 == status.Digest.String()
	})
	hasGap := slices.ContainsFunc(handoffs, func(handoff *checker.Handoff) bool {
		return handoff.IsGap && handoff.FirstSequence <= sequence && sequence <= handoff.LastSequence
	})
	if state := f.getPeer(status.ID, robot).State; hasMessage != (state == protocol.PeerDelivered) || hasMessage == hasGap {
		f.t.Errorf("%s is %v for %s, with hasMessage %t and hasGap %t", robot, state, status.ID, hasMessage, hasGap)
	}
}
