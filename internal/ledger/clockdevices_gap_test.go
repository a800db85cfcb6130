package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestJumpOfTheOnlyDeviceClockDeclaresOneGapAndAddsNoTime(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	query := c.publishConfirmedClosure()
	leader := c.waitForLeader()
	var since protocol.Time
	var lead time.Duration
	submitSample := func() {
		sample := protocol.ClockSample{Member: ledgertest.Robot0, Incarnation: 1, Token: uint64(time.Duration(c.now.Add(lead)) / time.Microsecond)}
		report := &protocol.StartReport{Samples: []protocol.ClockSample{sample}, SampledSince: since}
		since = leader.submitRequest(&protocol.Request{Operation: report}).getLast().Time
	}
	runReports := func() {
		for range 20 {
			submitSample()
			c.runFor(protocol.StartReportInterval)
		}
	}
	runReports()
	immobilize := &protocol.Immobilize{Name: "s00-robot-1", Reason: "test", Duration: time.Hour}
	c.mustCall(&protocol.Request{Operation: immobilize})
	runReports()
	c.expectClearance(query, "clear")
	before, beforeAt := leader.replica.readTime(leader.getTime()), c.now

	inFlight := leader.submitRequest(&protocol.Request{Operation: immobilize})
	lead = time.Minute
	submitSample()
	clearance, _, _ := leader.replica.evaluateClearance(leader.getTime(), query)
	ledgertest.ExpectEqual(t, "cause before the gap is committed", protocol.CausePositionsStale, clearance.Cause)
	c.waitUntil("the request with the previous ClockID is answered", func() bool { return len(inFlight.responses) > 0 })
	ledgertest.ExpectEqual(t, "error", nil, inFlight.getLast().Err)
	c.runFor(protocol.StartReportInterval)
	timeline := leader.replica.state.Timeline
	runReports()

	ledgertest.ExpectEqual(t, "is the timeline new", true, timeline != before.Timeline)
	ledgertest.ExpectEqual(t, "elapsed ledger time", c.now.Sub(beforeAt), time.Duration(leader.replica.clock.GetUpper(leader.getTime())-before.Upper))
	for _, node := range c.nodes {
		ledgertest.ExpectEqual(t, "timeline of "+node.name, timeline, node.replica.state.Timeline)
		ledgertest.ExpectEqual(t, "immobilization on "+node.name, nil, node.replica.state.Members.States[ledgertest.Robot1].Immobilization)
	}
	ledgertest.ExpectEqual(t, "leader", leader.name, c.waitForLeader().name)
}

func TestTimeThatTheDevicesRevealReachesTheFollowersAtOnce(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.publishConfirmedClosure()
	leader := c.waitForLeader()
	var since protocol.Time
	for _, lead := range append(make([]time.Duration, 20), time.Minute) {
		c.runFor(protocol.StartReportInterval)
		token := uint64(time.Duration(c.now.Add(lead)) / time.Microsecond)
		samples := []protocol.ClockSample{{Member: ledgertest.Robot0, Incarnation: 1, Token: token}, {Member: ledgertest.Robot2, Incarnation: 1, Token: token}}
		since = leader.submitRequest(&protocol.Request{Operation: &protocol.StartReport{Samples: samples, SampledSince: since}}).getLast().Time
	}
	c.runFor(protocol.StartReportInterval)
	for _, node := range c.nodes {
		if lag := time.Duration(since.Upper - node.replica.state.Stamp.Upper); lag > 0 {
			t.Errorf("the last stamp on %s is %v behind the revealed time", node.name, lag)
		}
	}
}
