package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/engine"
	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/lab/scenario"
)

// shareProcessor limits the CPU time of the named nodes. Each datagram that one of them sends or receives costs datagramCost,
// and all of them are paused while they have used more time than has passed. It replaces the fleet's filter.
// Unlike sim.Processor it sets no link.LeafQuota, so a gateway neither postpones normal data nor reports its saturation.
func (f *testFleet) shareProcessor(datagramCost time.Duration, names []string) {
	const timeSlice = time.Millisecond
	var excessTime time.Duration
	f.SetFilter(func(from, to *scenario.Node, _ []byte) bool {
		if slices.Contains(names, from.Name) || slices.Contains(names, to.Name) {
			excessTime += datagramCost
		}
		return true
	})
	var resume, endSlice func()
	endSlice = func() {
		excessTime = max(excessTime-timeSlice, 0)
		if excessTime > 0 && resume == nil {
			resume = f.Apply(scenario.Fault{Action: scenario.ActionPause}, names...)
		} else if excessTime == 0 && resume != nil {
			resume()
			resume = nil
		}
		f.Schedule(timeSlice, endSlice)
	}
	endSlice()
}

// publishPeriodically publishes through gateway until endAt, without waiting for the responses.
func (f *testFleet) publishPeriodically(gateway string, period, endAt time.Duration, template protocol.Publish) {
	if f.Now() >= endAt {
		return
	}
	request := &protocol.Request{Operation: f.buildPublish(template)}
	f.Enter(gateway, func(now monotonic.Time, target *engine.Engine) {
		relayrole.Engine{Engine: target}.Call(now, "s00", request, func(*protocol.Response) {})
	})
	f.Schedule(period, func() { f.publishPeriodically(gateway, period, endAt, template) })
}

// findLateClosure publishes closures one at a time to 30 robots, whose gateways share a processor.
// It returns an error if one takes longer than limit while noticeRate normal broadcasts a second are offered.
func findLateClosure(t *testing.T, seedOffset uint64, datagramCost time.Duration, noticeRate int, limit time.Duration) error {
	f := startFleet(t, fleetOptions{sites: []string{"{gateway: 3, robot: 30}"}, robotClass: fastRobotClass, discardsLog: true, seedOffset: seedOffset})
	f.Run(2 * time.Second)
	endAt := f.Now() + 4*time.Second
	if noticeRate > 0 {
		f.publishPeriodically(f.findLeader("s00"), time.Second/time.Duration(noticeRate), endAt, protocol.Publish{Sender: "s00/notices", Priority: message.Normal})
	}
	f.shareProcessor(datagramCost, f.listNodes("s00-gateway"))
	var longest time.Duration
	for f.Now() < endAt {
		publishedAt := f.Now()
		id := f.publishMessage(protocol.Publish{Priority: message.Safety})
		// Frequent queries would take the processor from the closure.
		f.waitUntil(time.Minute, "the closure is complete", func() bool {
			f.Run(20 * time.Millisecond)
			return f.getStatus(id).Outcome == protocol.OutcomeComplete
		})
		longest = max(longest, f.Now()-publishedAt)
		f.Run(200 * time.Millisecond)
	}
	if longest > limit {
		return fmt.Errorf("a closure took %v, expected at most %v", longest, limit)
	}
	return nil
}

// The closures take about a third of the processor. About half of the seeds show the bug.
func TestClosuresStayTimelyWhenAnOverloadOfNormalPublishesBegins(t *testing.T) {
	t.Parallel()
	var symptom error
	for seedOffset := uint64(0); seedOffset < 8 && symptom == nil; seedOffset++ {
		requireNoError(t, findLateClosure(t, seedOffset, 300*time.Microsecond, 0, 500*time.Millisecond))
		symptom = findLateClosure(t, seedOffset, 300*time.Microsecond, 2000, 500*time.Millisecond)
	}
	knownbug.ExpectFailure(t, "K39", symptom)
}

// The closures take about 60% of the processor, so the usual rate of broadcasts exhausts it.
func TestClosuresTakeAtMostTwoSecondsOnGatewaysWithoutSpareCPUTime(t *testing.T) {
	t.Parallel()
	requireNoError(t, findLateClosure(t, 0, 600*time.Microsecond, 150, isolationLimit))
}
