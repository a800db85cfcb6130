package ledger

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// runStarts reports for duration, as a relay does, that the given incarnations of robot0 run and confirm the closure of query.
func (c *testCluster) runStarts(query *ClearanceQuery, duration time.Duration, incarnations ...receipt.Incarnation) {
	var report SightingPeriod
	for _, incarnation := range incarnations {
		report.Starts = append(report.Starts, receipt.Start{Member: robot0, Incarnation: incarnation})
	}
	for range duration / StartReportInterval {
		report.Since = c.mustCall(&Request{Operation: &FeedWitness{Starts: &StartReport{Periods: []SightingPeriod{report}}}}).Time
		leader := c.waitForLeader()
		for _, incarnation := range incarnations {
			leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{newFact(query.ID, receipt.Delivered, incarnation, robot0)}, true)
		}
		c.runFor(StartReportInterval)
	}
}

func (c *testCluster) registerStart(expected receipt.Incarnation) receipt.Incarnation {
	return c.registerStartFrom(netip.AddrPort{}, expected)
}

func (c *testCluster) registerStartFrom(address netip.AddrPort, expected receipt.Incarnation) receipt.Incarnation {
	return c.mustCall(&Request{Operation: &Register{Member: robot0, Nonce: c.random.Uint64(), Expected: expected, Address: address}}).Registered.Incarnation
}

func newDuplicateCluster(t *testing.T) (*testCluster, *ClearanceQuery) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	c.runStarts(query, 2*duplicateTimeout, 1, c.registerStart(1))
	c.expectClearance(query, "robot-0:duplicate")
	expectEqual(t, "duplicates", []string{"s00-robot-0"}, c.getHealth().Duplicates)
	return c, query
}

func TestOriginalCountsAgainOnceItsCopyHasStopped(t *testing.T) {
	c, query := newDuplicateCluster(t)
	c.runFor(2 * duplicateTimeout)
	c.runStarts(query, duplicateTimeout/2, 1)
	c.expectClearance(query, "robot-0:duplicate")
	c.runStarts(query, duplicateTimeout, 1)
	c.expectClearance(query, "clear")
	expectEqual(t, "next incarnation", 3, c.registerStart(1))
	expectEqual(t, "events", []string{"duplicate detected incarnation 1 runs beside incarnation 2 [4]", "duplicate ended only incarnation 1 runs [4]"},
		c.exportAudit(c.nodes, audit.KindDuplicate))
}

func TestCopyThatRestartsWithoutTheOriginalDoesNotCount(t *testing.T) {
	c, query := newDuplicateCluster(t)
	c.runStarts(query, duplicateTimeout, 1, c.registerStart(2))
	c.runStarts(query, 2*duplicateTimeout, c.registerStart(3))
	c.expectClearance(query, "robot-0:duplicate")
}

func TestOriginalIsKnownByItsAddress(t *testing.T) {
	const home, other = "192.0.2.1:61000", "192.0.2.2:61000"
	for name, test := range map[string]struct {
		addresses       []string
		original, clone receipt.Incarnation
	}{
		"the copy registers first after a power cut": {[]string{other, home}, 4, 3},
		"the original registers first":               {[]string{home, other}, 3, 4},
		"the copy has the same static address":       {[]string{home}, 2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, Limits{})
			query := c.publishConfirmedClosure()
			latest := c.registerStartFrom(netip.MustParseAddrPort(home), 1)
			c.runStarts(query, duplicateTimeout, latest)
			for _, address := range test.addresses {
				latest = c.registerStartFrom(netip.MustParseAddrPort(address), latest)
			}
			c.runStarts(query, duplicateTimeout, test.original, test.clone)
			c.runStarts(query, 2*duplicateTimeout, test.clone)
			c.expectClearance(query, "robot-0:duplicate")
			c.runStarts(query, 2*duplicateTimeout, test.original)
			c.expectClearance(query, "clear")
		})
	}
}

func TestCopyStaysKnownAfterBothMachinesRestart(t *testing.T) {
	c, query := newDuplicateCluster(t)
	c.runStarts(query, 2*duplicateTimeout, c.registerStart(2), c.registerStart(3))
	c.runStarts(query, 2*duplicateTimeout, 4)
	c.expectClearance(query, "robot-0:duplicate")
}

func TestPausedCopyIsDetectedAgainWhenItResumes(t *testing.T) {
	c, query := newDuplicateCluster(t)
	c.runStarts(query, 2*duplicateTimeout, 1)
	c.runStarts(query, time.Second, 1, 2)
	c.expectClearance(query, "robot-0:duplicate")
}

func TestOnlyAStartFromThePreviousAddressSkipsTheDetection(t *testing.T) {
	for address, expected := range map[string]string{"192.0.2.1:61000": "clear", "192.0.2.1:61001": "robot-0:restarted", "192.0.2.2:61000": "robot-0:restarted"} {
		c := newTestCluster(t, Limits{})
		query := c.publishConfirmedClosure()
		c.registerStartFrom(netip.MustParseAddrPort("192.0.2.1:61000"), 1)
		c.runStarts(query, duplicateDetectionTime, 2)
		c.registerStartFrom(netip.MustParseAddrPort(address), 2)
		c.runStarts(query, StartReportInterval, 3)
		query.Watch = true
		c.expectClearance(query, expected)
		c.runStarts(query, duplicateDetectionTime, 3)
		c.expectClearance(query, "clear")
	}
}

func TestBriefOverlapEndsWithoutARestart(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	c.registerStart(1)
	c.runFor(StartReportInterval)
	c.runStarts(query, 2*StartReportInterval, 1, 2)
	c.runStarts(query, replacementTimeout-time.Second, 2)
	expectEqual(t, "duplicates", []string{"s00-robot-0"}, c.getHealth().Duplicates)
	c.runStarts(query, 3*time.Second, 2)
	expectEqual(t, "duplicates", nil, c.getHealth().Duplicates)
}

func TestStartThatTheLedgerNeverRegisteredRevealsALostHistory(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	c.restartAll(time.Second)
	c.runStarts(&ClearanceQuery{}, witnessTimeout, 2)
	expectEqual(t, "cause", CauseHalted, c.mustCall(&Request{Operation: query}).Clearance.Cause)
}

func TestCopyClearsNoZoneWhileASilentOriginalReturns(t *testing.T) {
	c := newTestCluster(t, Limits{})
	query := c.publishConfirmedClosure()
	query.Watch = true
	c.runFor(2 * duplicateDetectionTime)
	c.registerStartFrom(netip.MustParseAddrPort("192.0.2.2:61000"), 1)
	c.runStarts(query, duplicateDetectionTime-2*StartReportInterval, 2)
	c.expectClearance(query, "robot-0:restarted")
	c.runStarts(query, 2*StartReportInterval, 1, 2)
	c.expectClearance(query, "robot-0:duplicate")
}

func TestStoredRosterListsADuplicateUntilItEnds(t *testing.T) {
	c, query := newDuplicateCluster(t)
	for _, expected := range []bool{true, false} {
		var stored roster.Roster
		if err := stored.UnmarshalBinary(c.waitForLeader().replica.Roster().Append(nil)); err != nil {
			t.Fatal(err)
		}
		expectEqual(t, "robot-0 is listed", expected, stored.Duplicates.Contains(robot0))
		c.runStarts(query, 2*duplicateTimeout, 1)
	}
}

func TestRestartOfAnUnprovenStartRestartsTheDetection(t *testing.T) {
	c, copyAddress := newTestCluster(t, Limits{}), netip.MustParseAddrPort("192.0.2.2:61000")
	query := c.publishConfirmedClosure()
	query.Watch = true
	c.runStarts(query, duplicateDetectionTime-2*StartReportInterval, c.registerStartFrom(copyAddress, 1))
	c.runStarts(query, duplicateDetectionTime-2*StartReportInterval, c.registerStartFrom(copyAddress, 2))
	c.expectClearance(query, "robot-0:restarted")
	c.runStarts(query, 3*StartReportInterval, 3)
	c.expectClearance(query, "clear")
}

func TestNeitherOfTwoMachinesThatRanAloneEndsTheDuplicate(t *testing.T) {
	const robotAddress, copyAddress = "192.0.2.1:61000", "192.0.2.2:61000"
	for name, test := range map[string]struct {
		addresses    []string
		robot, clone receipt.Incarnation
	}{
		"the robot boots after the copy":                    {[]string{robotAddress, copyAddress, robotAddress}, 4, 3},
		"the copy restarts twice while the robot is silent": {[]string{robotAddress, copyAddress, copyAddress, copyAddress}, 2, 5},
	} {
		t.Run(name, func(t *testing.T) {
			c, latest := newTestCluster(t, Limits{}), receipt.Incarnation(1)
			query := c.publishConfirmedClosure()
			for _, address := range test.addresses {
				latest = c.registerStartFrom(netip.MustParseAddrPort(address), latest)
				c.runStarts(query, duplicateTimeout, latest)
			}
			c.runStarts(query, duplicateTimeout, test.robot, test.clone)
			for _, remaining := range []receipt.Incarnation{test.clone, test.robot} {
				c.runStarts(query, 2*duplicateTimeout, remaining)
				c.expectClearance(query, "robot-0:duplicate")
			}
		})
	}
}

func TestRobotThatChangedItsAddressAndBackIsStillTheOriginal(t *testing.T) {
	c, latest := newTestCluster(t, Limits{}), receipt.Incarnation(1)
	query := c.publishConfirmedClosure()
	for _, address := range []string{"192.0.2.1:61000", "192.0.2.2:61000", "192.0.2.1:61000"} {
		latest = c.registerStartFrom(netip.MustParseAddrPort(address), latest)
		c.runStarts(query, duplicateTimeout, latest)
	}
	c.runStarts(query, duplicateTimeout, latest, c.registerStartFrom(netip.MustParseAddrPort("192.0.2.3:61000"), latest))
	c.expectClearance(query, "robot-0:duplicate")
	c.runStarts(query, 2*duplicateTimeout, latest)
	c.expectClearance(query, "clear")
}

func TestDelayedPacketFromBeforeARestartIsNoDuplicate(t *testing.T) {
	c, address := newTestCluster(t, Limits{}), netip.MustParseAddrPort("192.0.2.1:61000")
	c.publishConfirmedClosure()
	c.registerStartFrom(address, 1)
	report := SightingPeriod{Starts: []receipt.Start{{Member: robot0, Incarnation: 1, Address: address}}}
	for _, expected := range [][]string{nil, nil, {"s00-robot-0"}} {
		c.runFor(datagram.MaxLifetime * 3 / 4)
		report.Since = c.mustCall(&Request{Operation: &FeedWitness{Starts: &StartReport{Periods: []SightingPeriod{report}}}}).Time
		c.runFor(StartReportInterval)
		expectEqual(t, "duplicates", expected, c.getHealth().Duplicates)
	}
}

// After a loss of history, the original runs with an incarnation whose registration the ledger lacks.
func TestOriginalWithALostRegistrationEndsItsDuplicate(t *testing.T) {
	home, other := netip.MustParseAddrPort("192.0.2.1:61000"), netip.MustParseAddrPort("192.0.2.2:61000")
	f := newFixture(t)
	member := &memberState{Incarnation: 7, Address: home, Original: original{Address: home, Incarnation: 5}}
	for _, address := range []netip.AddrPort{home, other} {
		f.trackOriginal(member, member.Incarnation+1, address)
		member.Incarnation++
	}
	start := receipt.Start{Incarnation: 8, Address: home, HasSuccessor: true}
	expectEqual(t, "evidence", duplicate{IsProven: true}, member.addEvidence(start, 0))
	for start, expected := range map[receipt.Start]bool{
		start: true, {Incarnation: 9, Address: other}: false, {Incarnation: 10, Address: home}: true, {Incarnation: 10, Address: other}: false,
	} {
		expectEqual(t, fmt.Sprint("start ", start, " is the original"), expected, member.isOriginal(start))
	}
}
