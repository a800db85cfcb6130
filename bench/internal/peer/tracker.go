package peer

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kernwick/kernwick/bench/internal/device"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/report"
	"github.com/kernwick/kernwick/lab/scenario"
)

// tracker turns the devices' cumulative receipts into the time at which each device confirmed each message.
type tracker struct {
	streams []*stream
	// completed is closed when no delivery is pending.
	completed chan struct{}

	mutex sync.Mutex
	// confirmationTimes is by stream, by the node index of each target, and by message.
	confirmationTimes []map[uint32][]time.Duration
	pendingCount      int
}

func newTracker(streams []*stream, nodes []scenario.Node) *tracker {
	t := &tracker{streams: streams, completed: make(chan struct{})}
	for _, s := range streams {
		byNode := map[uint32][]time.Duration{}
		for index := range nodes {
			if s.hasTarget(&nodes[index]) {
				byNode[uint32(index)] = make([]time.Duration, 0, len(s.publishes))
			}
		}
		t.confirmationTimes = append(t.confirmationTimes, byNode)
		t.pendingCount += len(byNode) * len(s.publishes)
	}
	return t
}

// recordReceipt takes now as the time since the start of the plan.
func (t *tracker) recordReceipt(now time.Duration, receipt device.Receipt) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if int(receipt.StreamIndex) >= len(t.streams) {
		return fmt.Errorf("receipt %+v names an unknown stream", receipt)
	}
	byNode := t.confirmationTimes[receipt.StreamIndex]
	times, isTarget := byNode[receipt.NodeIndex]
	if !isTarget || int(receipt.MessageCount) > len(t.streams[receipt.StreamIndex].publishes) {
		return fmt.Errorf("receipt %+v names an unknown target or message", receipt)
	}
	for len(times) < int(receipt.MessageCount) {
		times = append(times, now)
		t.pendingCount--
		if t.pendingCount == 0 {
			close(t.completed)
		}
	}
	byNode[receipt.NodeIndex] = times
	return nil
}

// buildReport passes the receipts to the lab's checker, so that required sets, health and quantiles are those of a Kernwick run.
// Only the latencies and counts of the report apply to a broker.
func (t *tracker) buildReport(spec *scenario.Scenario, plan *scenario.Plan, faults []checker.Fault, end time.Duration) *report.Report {
	timeline := &checker.Timeline{Voters: make([][]int, len(spec.Sites)), Faults: faults, End: end}
	runChecker := checker.New(spec, plan, timeline)
	for index, confirmations := range t.listConfirmations(len(plan.Publishes), end) {
		at := plan.Publishes[index].At
		record := checker.Message{Publish: index, ID: strconv.Itoa(index), SentAt: at, AnsweredAt: at}
		slices.SortFunc(confirmations, func(a, b confirmation) int { return cmp.Compare(a.at, b.at) })
		for _, next := range confirmations {
			group := checker.Group{State: checker.StateDelivered}
			group.Members.Add(memberset.Index(next.nodeIndex))
			record.Observations = append(record.Observations, checker.Observation{
				Interval: checker.Interval{Start: at, End: next.at}, Request: 1, Groups: []checker.Group{group},
			})
		}
		runChecker.CheckMessage(&record)
	}
	return report.Build(&report.Run{Scenario: spec, Plan: plan, Timeline: timeline, Checker: runChecker})
}

type confirmation struct {
	nodeIndex uint32
	at        time.Duration
}

// listConfirmations returns those until end, by index into Plan.Publishes. It omits the warm-up.
func (t *tracker) listConfirmations(publishCount int, end time.Duration) [][]confirmation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	byPublish := make([][]confirmation, publishCount)
	for streamIndex, s := range t.streams {
		for nodeIndex, times := range t.confirmationTimes[streamIndex] {
			for position, at := range times {
				if publish := &s.publishes[position]; publish.At >= 0 && at <= end {
					byPublish[publish.Index] = append(byPublish[publish.Index], confirmation{nodeIndex, at})
				}
			}
		}
	}
	return byPublish
}
