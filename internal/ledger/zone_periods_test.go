package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// The allocation count is a measure of the leader's work that does not depend on the machine's load.
func TestWatchesAreNotEvaluatedForEachClearPeriod(t *testing.T) {
	testtier.SkipUnlessLong(t)
	const zoneCount, maxEvaluationCount = 200, 30
	for _, isList := range []bool{true, false} {
		t.Run(fmt.Sprintf("isList=%t", isList), func(t *testing.T) {
			c := newZoneCluster(t, stateReader)
			var zones []string
			for index := range zoneCount {
				zones = append(zones, fmt.Sprintf("y%03d", index))
			}
			c.mustCall(&protocol.Request{Operation: &protocol.DeclareZones{Zones: zones}})
			for _, name := range zones {
				c.mustCall(&protocol.Request{Operation: &protocol.CloseZone{Zone: name, Holder: "door"}})
			}
			c.runFor(5 * time.Second)
			positions := map[string][]string{"s00-robot-0": {"z0"}, "s00-robot-1": {"z0"}, "s00-robot-2": {"z0"}, "s00-robot-3": {"z0"}}
			// Every zone becomes clear with the report, and stops being clear when it lapses.
			reportAndLapse := func() {
				c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: positions, TTL: time.Second}})
				c.runFor(2 * time.Second)
			}
			allocationsWithoutWatch := testing.AllocsPerRun(1, reportAndLapse)
			var stream *responseLog
			if isList {
				stream = c.callLeader(&protocol.Request{Operation: &protocol.ZonesQuery{Watch: true}})
			} else {
				for _, name := range zones {
					stream = c.callLeader(&protocol.Request{Operation: &protocol.ClearanceQuery{Zone: name, Watch: true}})
				}
			}
			watchAllocations := testing.AllocsPerRun(1, reportAndLapse) - allocationsWithoutWatch
			leader := c.waitForLeader()
			evaluationAllocations := testing.AllocsPerRun(1, func() {
				for _, name := range zones {
					_, _, _ = leader.replica.evaluateClearance(leader.getTime(), &protocol.ClearanceQuery{Zone: name})
				}
			})
			if evaluationCount := watchAllocations / evaluationAllocations; evaluationCount > maxEvaluationCount {
				t.Errorf("the watches allocated as much as %.0f evaluations of all %d zones, expected at most %d", evaluationCount, zoneCount, maxEvaluationCount)
			}
			clearEvents := slices.DeleteFunc(slices.Clone(stream.responses), func(response *protocol.Response) bool {
				clearance := response.Clearance
				if isList {
					clearance = &response.Zones.Zones[zoneCount]
				}
				return !clearance.Clear || clearance.IsHeartbeat
			})
			ledgertest.ExpectEqual(t, "clear events, one for each report", 2, len(clearEvents))
		})
	}
}

func TestClearPeriodAtTheAppliedLevelStartsWhenTheDoorIsTold(t *testing.T) {
	c := newZoneCluster(t, stateReader)
	appliedQuery := &protocol.ClearanceQuery{Zone: "z0", Level: protocol.LevelApplied}
	expectEventCounts := func(description string, startCount, endCount int) {
		t.Helper()
		c.runFor(time.Second)
		ledgertest.ExpectEqual(t, "starts and ends "+description, []int{startCount, endCount},
			[]int{len(c.exportAudit(c.nodes, audit.KindZoneClear)), len(c.exportAudit(c.nodes, audit.KindZoneClearEnd))})
	}
	id := c.closeZone("door", "")
	c.confirmOutsideZone(stateSender)
	c.confirmLatestMessage(stateSender, 1, ledgertest.Robot0, ledgertest.Robot2)
	c.runFor(5 * time.Second)
	c.expectClearance(appliedQuery, "robot-0:not_applied robot-2:not_applied")
	expectEventCounts("before any robot has applied the state", 1, 0)
	for _, robot := range []memberset.Index{ledgertest.Robot0, ledgertest.Robot2} {
		c.mergeFact(ledgertest.NewFact(c.findLatestMessage(stateSender, robot).GetID(), receipt.Applied, 1, robot))
	}
	c.expectClearance(appliedQuery, "clear")
	expectEventCounts("after the door was told", 2, 0)
	c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{"s00-robot-1": {"z0"}}}})
	expectEventCounts("after a robot has entered that has not applied the state", 2, 1)
	c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{"s00-robot-1": {"z1"}}}})
	expectEventCounts("after it has left", 3, 1)
	c.mustCall(newRelease("door", id, ""))
	expectEventCounts("after the release", 3, 3)
}
