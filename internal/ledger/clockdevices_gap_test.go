package ledger

import (
	"testing"
	"time"
)

func TestJumpOfTheOnlyDeviceClockDeclaresOneGapAndAddsNoTime(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	leader := c.waitForLeader()
	var since Time
	var lead time.Duration
	submitSample := func() {
		sample := ClockSample{Member: robot0, Incarnation: 1, Token: uint64(time.Duration(c.now.Add(lead)) / time.Microsecond)}
		report := &StartReport{Samples: []ClockSample{sample}, SampledSince: since}
		since = leader.submitRequest(&Request{Operation: report}).getLast().Time
	}
	runReports := func() {
		for range 20 {
			submitSample()
			c.runFor(StartReportInterval)
		}
	}
	runReports()
	immobilize := &Immobilize{Name: "s00-robot-1", Reason: "test", Duration: time.Hour}
	c.mustCall(&Request{Operation: immobilize})
	runReports()
	c.expectClearance(query, "clear")
	before, beforeAt := leader.replica.readTime(leader.getTime()), c.now

	inFlight := leader.submitRequest(&Request{Operation: immobilize})
	lead = time.Minute
	submitSample()
	clearance, _, _ := leader.replica.evaluateClearance(leader.getTime(), query)
	expectEqual(t, "cause before the gap is committed", CausePositionsStale, clearance.Cause)
	c.waitUntil("the request with the previous ClockID is answered", func() bool { return len(inFlight.responses) > 0 })
	expectEqual(t, "error", nil, inFlight.getLast().Err)
	c.runFor(StartReportInterval)
	timeline := leader.replica.state.Timeline
	runReports()

	expectEqual(t, "is the timeline new", true, timeline != before.Timeline)
	expectEqual(t, "elapsed ledger time", c.now.Sub(beforeAt), time.Duration(leader.replica.clock.getUpper(leader.getTime())-before.Upper))
	for _, node := range c.nodes {
		expectEqual(t, "timeline of "+node.name, timeline, node.replica.state.Timeline)
		expectEqual(t, "immobilization on "+node.name, nil, node.replica.state.members.states[robot1].Immobilization)
	}
	expectEqual(t, "leader", leader.name, c.waitForLeader().name)
}

func TestTimeThatTheDevicesRevealReachesTheFollowersAtOnce(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.publishConfirmedClosure()
	leader := c.waitForLeader()
	var since Time
	for _, lead := range append(make([]time.Duration, 20), time.Minute) {
		c.runFor(StartReportInterval)
		token := uint64(time.Duration(c.now.Add(lead)) / time.Microsecond)
		samples := []ClockSample{{Member: robot0, Incarnation: 1, Token: token}, {Member: robot2, Incarnation: 1, Token: token}}
		since = leader.submitRequest(&Request{Operation: &StartReport{Samples: samples, SampledSince: since}}).getLast().Time
	}
	c.runFor(StartReportInterval)
	for _, node := range c.nodes {
		if lag := time.Duration(since.Upper - node.replica.state.Stamp.Upper); lag > 0 {
			t.Errorf("the last stamp on %s is %v behind the revealed time", node.name, lag)
		}
	}
}
