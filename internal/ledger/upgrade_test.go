package ledger

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (c *testCluster) getHealth() *Health {
	return c.mustCall(&Request{Operation: &HealthQuery{}}).Health
}

func TestUpgradeWaitsForEveryVoterAndCombinesTheirSettings(t *testing.T) {
	c := startTestCluster(t, Limits{}, roster.Settings{})
	c.mustCall(&Request{Operation: &Enroll{Name: "s00-agv", Class: "agv", Zones: []string{"empty"}}})
	c.mustCall(&Request{Operation: &SetPositions{TTL: new(time.Duration(0))}})
	query := &ClearanceQuery{ID: c.mustCall(&Request{Operation: newClosure("empty")}).Status.ID, Zone: "empty"}
	change := &Request{Caller: "admin", Operation: &SetSettings{Settings: roster.Settings{RobotClasses: []string{"robot"}}}}
	for index, limits := range []Limits{{RobotClasses: []string{"agv"}}, {History: time.Hour}, {}} {
		expectError(t, c.callLeader(change).getLast().Err, Conflict, "")
		c.nodes[index].cutPower()
		c.limits, c.nodes[index].dropsAnnouncements = limits, false
		c.nodes[index].startReplica()
		c.runFor(2 * time.Second)
	}
	expectEqual(t, "settings", roster.Settings{RobotClasses: []string{"agv", "robot"}, History: time.Hour, PositionsNeverLapse: true}, c.getHealth().Settings)
	for range 4 {
		c.expectClearance(query, "agv:not_targeted")
		leader := c.waitForLeader()
		leader.cutPower()
		c.waitForLeader()
		leader.startReplica()
		c.runFor(time.Second)
	}

	change.Operation.(*SetSettings).IfRosterVersion = c.getHealth().RosterVersion
	c.mustCall(change)
	expectError(t, c.callLeader(change).getLast().Err, Conflict, "roster_version")
	c.expectClearance(query, "clear")
	expectEqual(t, "events", []string{
		"settings robot_classes=agv,robot history=1h0m0s positions_lapse=false", "settings admin robot_classes=robot history=15m0s positions_lapse=false",
	}, c.exportAudit(c.nodes, audit.KindSettings))
}

func TestEarlierReleaseTakesNoPartInAnUpgradedLedger(t *testing.T) {
	c := newTestCluster(t, Limits{})
	downgraded := c.waitForLeader()
	downgraded.cutPower()
	c.waitForLeader()
	downgraded.isEarlierRelease = true
	downgraded.startReplica()
	c.mustCall(&Request{Operation: newClosure("z0")})
	c.runFor(5 * time.Second)
	expectEqual(t, "messages on the downgraded voter", 0, downgraded.replica.state.LastNumber)
	c.mustCall(&Request{Operation: newClosure("z1")})
}

func TestPositionsFromBeforeTheUpgradeLapse(t *testing.T) {
	for ttl, statedTTL := range map[time.Duration]*time.Duration{DefaultPositionTTL: nil, time.Second: new(time.Second)} {
		f, query := newClearFixture(t)
		f.mustSubmit(&Request{Operation: &SetPositions{TTL: statedTTL}})
		f.applyFirstSettings(0) // The revised rules end these positions at once.
		// In the last round, a new source has the first release's ttl under the revised rules.
		for round := range 3 {
			f.elapsed += ttl - 1
			f.expectClearance(query, "clear")
			f.elapsed++
			f.expectClearance(query, allLapsed)
			if round == 1 {
				f.stampAndApply(&command{Revision: rulesRevised})
			}
			f.mustSubmit(newReport(fmt.Sprint("feed-", round), getInitialPositions()))
		}
	}
}

// newGoldenFixture returns the state in testdata/settings.snapshot, which later versions must read.
func newGoldenFixture(t *testing.T) *fixture {
	f, _ := newUpgradedFixture(t)
	f.mustSubmit(&Request{Caller: "other", Operation: &SetPositions{
		Positions: map[string][]string{"s00-robot-1": {"z0"}}, SourceSequence: new(uint64(5)), TTL: new(time.Minute),
	}})
	f.mustSubmit(&Request{Operation: &Remove{Name: "s00-robot-3", IsOffSite: true}})
	for _, start := range []receipt.Start{{Member: robot0, Incarnation: 1}, {Member: robot2, Incarnation: 1}} {
		f.mustSubmit(&Request{Operation: &Register{Member: start.Member, Nonce: 2, Expected: 1}})
		f.stampAndApply(&command{Duplicate: &duplicateChange{Start: start, RegisteredAt: f.Stamp.Upper, Evidence: &duplicate{IsProven: true}}})
	}
	f.stampAndApply(&command{Duplicate: &duplicateChange{Start: receipt.Start{Member: robot2, Incarnation: 1}, RegisteredAt: f.Stamp.Upper}})
	return f
}

func TestStoredSnapshotKeepsSettingsSourcesAndDuplicates(t *testing.T) {
	expected := newGoldenFixture(t)
	data, err := os.ReadFile("testdata/settings.snapshot")
	if err != nil {
		t.Fatal(err)
	}
	decoded, err := newFixture(t).decodeSnapshot(data, &snapshotView{})
	if err != nil {
		t.Fatal(err)
	}
	restored := decoded.finishRestore()
	expectEqual(t, "settings", expected.getSettings(), restored.getSettings())
	expectEqual(t, "timeline", expected.Timeline, restored.Timeline)
	for name, source := range expected.PositionSources {
		source.TTLStatedAt, source.TTLIssuedAt = 0, 0 // The snapshot predates these fields.
		expected.PositionSources[name] = source
	}
	expectEqual(t, "sources", expected.PositionSources, restored.PositionSources)
	for _, robot := range allRobots {
		member := &expected.members.states[robot]
		member.ActiveAt, member.MinCallTime, member.ChangedAt, member.Report.NamedAt, member.HasUnrevisedStart = 0, 0, 0, 0, false // The snapshot predates these fields.
		member.Report.LacksSequence = false
		expectEqual(t, fmt.Sprint("member ", robot), expected.members.states[robot], restored.members.states[robot])
	}
}
