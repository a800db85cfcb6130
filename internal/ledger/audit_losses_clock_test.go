package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
)

func TestLossThatASlowClockDeclaresGivesALaterFilterAGap(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.advanceTime(time.Hour)
	lostAt := audit.ConvertTime(f.Stamp.Wall.toTime().Add(time.Minute))
	f.applyResumption(consensus.Resumption{IsForced: true, Voters: []consensus.Voter{{Name: "s00-gateway-0"}}})
	// The lost history ran for over a minute, of which the survivor's clock shows a second.
	f.advanceTime(time.Second)
	f.stampAndApply(&command{Epoch: 1 << 30})
	expectEqual(t, "loss count", 1, len(f.Losses))
	symptom := errors.New("an export since a lost event has neither history_lost nor a gap")
	merge := audit.Merge{Head: &audit.Position{}, Filter: audit.Filter{Since: lostAt}, Losses: f.Losses, HandleGap: func(audit.Gap) error { symptom = nil; return nil }}
	expectEqual(t, "error", nil, merge.Run())
	knownbug.ExpectFailure(t, "clocks-2", symptom)
}

// listLossGaps returns the gaps with which the losses end an export from since on.
func (c *testCluster) listLossGaps(since audit.Time) (gaps []audit.Gap) {
	losses := c.mustCall(&Request{Operation: &HealthQuery{IncludeReplacements: true}}).Health.Losses
	merge := audit.Merge{Head: &audit.Position{}, Filter: audit.Filter{Since: since}, Losses: losses, HandleGap: func(gap audit.Gap) error {
		gaps = append(gaps, gap)
		return nil
	}}
	expectEqual(c.t, "error of the export", nil, merge.Run())
	return gaps
}

func TestCorrectedClockExtendsTheLossToItsResumption(t *testing.T) {
	// A correct clock puts history_lost after the lost event, so the export needs no gap.
	for wallOffset, expectedGapCount := range map[time.Duration]int{0: 0, -time.Hour: 1} {
		t.Run(wallOffset.String(), func(t *testing.T) {
			c := newTestCluster(t, Limits{})
			c.runFor(5 * time.Second)
			survivor := c.waitForLeader()
			getTime := func() audit.Time { return audit.ConvertTime(survivor.replica.getWallTime().toTime()) }
			survivor.cutPower()
			c.runFor(5 * time.Second)
			c.mustCall(&Request{Operation: newPublish("site=s00")})
			lostAt := audit.ConvertTime(c.waitForLeader().replica.state.Stamp.Wall.toTime())
			for _, node := range c.nodes {
				if node != survivor {
					node.cutPower()
				}
			}
			survivor.wallOffset = wallOffset
			survivor.startReplica()
			c.runFor(5 * time.Second)
			survivor.submitRequest(&Request{Operation: &Recover{}})
			c.runFor(5 * time.Second)
			survivor.wallOffset = 0
			recoveredAt := getTime()
			expectGaps := func(stage string) {
				t.Helper()
				expectEqual(t, "gaps since the lost publish "+stage, expectedGapCount, len(c.listLossGaps(lostAt)))
				expectEqual(t, "gaps since the recovery "+stage, 0, len(c.listLossGaps(recoveredAt)))
			}
			expectGaps("after the correction")
			c.mustCall(&Request{Operation: newPublish("site=s00")})
			for range 2 {
				survivor.cutPower()
				c.runFor(time.Minute)
				survivor.startReplica()
				c.runFor(5 * time.Second)
				expectGaps("after a cold start")
			}
		})
	}
}
