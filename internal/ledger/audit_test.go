package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// exportAudit merges the logs of voters through the leader. It describes each event of kinds, and each gap.
func (c *testCluster) exportAudit(voters []*testNode, kinds ...audit.Kind) (lines []string) {
	c.t.Helper()
	merge := audit.Merge{
		Head: &c.mustCall(&protocol.Request{Operation: &protocol.HealthQuery{}}).Health.AuditHead, Filter: audit.Filter{Kinds: kinds},
		Fetch: func(voter string, query audit.Query) (*audit.Page, error) {
			return c.mustCall(&protocol.Request{Operation: &protocol.AuditQuery{Voter: voter, Query: query}}).Audit, nil
		},
		HandleEvents: func(events []audit.Event) error {
			for _, event := range events {
				lines = append(lines, describeEvent(&event))
			}
			return nil
		},
		HandleGap: func(audit.Gap) error { lines = append(lines, "gap"); return nil },
	}
	for _, voter := range voters {
		merge.Voters = append(merge.Voters, voter.name)
	}
	if err := merge.Run(); err != nil {
		c.t.Fatal(err)
	}
	return lines
}

func describeEvent(event *audit.Event) string {
	text := fmt.Sprintln(event.Kind, event.Caller, event.State, event.Detail, slices.Collect(event.Members.All()), event.Zones)
	if decision := event.Decision; decision != nil {
		text += fmt.Sprintf("clear=%t blockers=%d", decision.IsClear, len(decision.Blockers))
	}
	return strings.Join(strings.Fields(strings.ReplaceAll(text, "[]", "")), " ")
}

func (c *testCluster) listRunningNodes() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n.replica == nil })
}

func TestEveryVoterDerivesTheSameAuditEvents(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	initialCount := len(c.exportAudit(c.nodes))
	c.confirmDelivery(c.mustCall(&protocol.Request{Caller: "maps", Operation: ledgertest.NewPublish("site=s00", func(p *protocol.Publish) { p.Sender = "s00/maps" })}).Status.ID, ledgertest.Robot0)
	closure := &protocol.Request{Caller: "door", Nonce: 1, Operation: ledgertest.NewClosure("z0")}
	id := c.mustCall(closure).Status.ID
	c.mustCall(closure)
	c.confirmDelivery(id, ledgertest.Robot0, ledgertest.Robot1)
	c.runFor(time.Second)
	c.mustCall(&protocol.Request{Operation: &protocol.Register{Member: ledgertest.Robot0, Nonce: 2, Expected: ledgertest.FirstStart}})
	c.waitForKey(ledgertest.Robot0)
	leader := c.waitForLeader()
	leader.replica.MergeFacts(leader.getTime(), "s00", []receipt.Fact{ledgertest.NewFact(id, receipt.Applied, 2, ledgertest.Robot0)}, true)
	c.runFor(time.Second)
	c.mustCall(&protocol.Request{Caller: "feed", Operation: &protocol.SetPositions{Positions: map[string][]string{"s00-robot-0": {"z0"}, "s00-robot-1": {"z1", "z0"}}}})
	c.mustCall(&protocol.Request{Caller: "admin", Operation: &protocol.Immobilize{Name: "s00-robot-2", Reason: "parked", Duration: time.Hour}})
	c.mustCall(&protocol.Request{Caller: "door", Operation: &protocol.ClearanceQuery{ID: id, Zone: "z0"}})
	c.callLeader(&protocol.Request{Caller: "admin", Operation: &protocol.Remove{Name: "unknown"}})
	c.mustCall(&protocol.Request{Caller: "admin", Operation: &protocol.Remove{Name: "s00-robot-3"}})
	for range 2 {
		c.mustCall(&protocol.Request{Caller: "admin", Operation: &protocol.Expire{ID: id}})
	}
	c.confirmDelivery(id, ledgertest.Robot2)
	c.runFor(time.Second)
	expected := []string{
		"publish maps", "publish door", "receipt delivered [4 5]", "register [4]", "receipt reconfirmed [4]", "receipt applied [4]",
		"position feed [5] [z0 z1]", "immobilize admin parked [6]", "clearance door [4 5 6] [z0] clear=true blockers=0",
		"receipt refused removed [7]", "outcome failed", "remove admin [7]", "expire admin", "receipt refused expired [6]", "outcome failed", "receipt late [6]",
	}
	for _, voter := range c.nodes {
		ledgertest.ExpectEqual(t, "events of "+voter.name, expected, c.exportAudit([]*testNode{voter})[initialCount:])
	}
}

func TestClearAnswerIsRecordedEvenIfTheLeaderIsLostAtOnce(t *testing.T) {
	for _, isWatch := range []bool{false, true} {
		c := newTestCluster(t, protocol.Limits{})
		id := c.mustCall(&protocol.Request{Operation: ledgertest.NewClosure("z0")}).Status.ID
		c.confirmDelivery(id, ledgertest.AllRobots...)
		c.runFor(time.Second)
		leader, isAnswered := c.waitForLeader(), false
		leader.replica.Submit(leader.getTime(), &protocol.Request{Caller: "door", Operation: &protocol.ClearanceQuery{ID: id, Zone: "z0", Watch: isWatch}}, func(response *protocol.Response) {
			isAnswered, leader.isIsolated = response.Clearance.Clear, true
		})
		leader.deadline = 0
		c.waitUntil("the zone is clear", func() bool { return isAnswered })
		leader.cutPower()
		ledgertest.ExpectEqual(t, "decisions", []string{"clearance door [4 6] [z0] clear=true blockers=0"}, c.exportAudit(c.listRunningNodes(), audit.KindClearance))
	}
}

func TestWatchRecordsChangesAndNoHeartbeats(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	id := c.mustCall(&protocol.Request{Operation: ledgertest.NewClosure("z0")}).Status.ID
	c.runFor(3 * time.Second) // The robots outside the zone no longer block.
	c.callLeader(&protocol.Request{Operation: &protocol.ClearanceQuery{ID: id, Zone: "z0", Watch: true}})
	for _, change := range []func(){
		func() { c.confirmDelivery(id, ledgertest.Robot0, ledgertest.Robot1) },
		func() { c.confirmDelivery(id, ledgertest.Robot2) },
		func() {
			c.mustCall(&protocol.Request{Operation: &protocol.SetPositions{Positions: map[string][]string{"s00-robot-0": {"z1"}, "s00-robot-1": {"z0"}}}})
		},
		func() { c.mustCall(&protocol.Request{Operation: ledgertest.NewClosure("z0")}) },
	} {
		change()
		c.runFor(3 * time.Second)
	}
	ledgertest.ExpectEqual(t, "decisions", []string{
		"clearance [4 6] [z0] clear=false blockers=2", "clearance [4 6] [z0] clear=false blockers=1", "clearance [4 6] [z0] clear=true blockers=0",
		"clearance [5 6] [z0] clear=true blockers=0", "clearance [5 6] [z0] clear=false blockers=0",
	}, c.exportAudit(c.nodes, audit.KindClearance))
}

func TestAuditLogSurvivesAWipedVoterAndAPowerCutAfterASnapshot(t *testing.T) {
	const publishCount = 800
	c := newTestCluster(t, protocol.Limits{})
	wiped := c.nodes[(slices.Index(c.nodes, c.waitForLeader())+1)%3]
	wiped.cutPower()
	wiped.disk = store.NewMemFS()
	payload := bytes.Repeat([]byte{1}, protocol.MaxInlinePayload)
	publish := ledgertest.NewPublish("class=robot", func(p *protocol.Publish) {
		p.Payload, p.Size, p.Digest = payload, protocol.MaxInlinePayload, message.ComputeDigest(payload)
	})
	for range publishCount {
		c.mustCall(&protocol.Request{Operation: publish})
	}
	c.restartAll(time.Second)
	c.recoverIfRequired()
	c.waitForLeader()
	c.runFor(10 * time.Second)
	ledgertest.ExpectEqual(t, "merged log", slices.Repeat([]string{"publish"}, publishCount), c.exportAudit(append([]*testNode{wiped}, c.nodes...), audit.KindPublish))
	ledgertest.ExpectEqual(t, "log of the wiped voter", slices.Repeat([]string{"publish"}, publishCount), c.exportAudit([]*testNode{wiped}, audit.KindPublish))
	ledgertest.ExpectEqual(t, "missing events", 0, wiped.replica.countMissingAuditEvents())
}

func TestStartAndRecoveryAreRecordedWithTheirCaller(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.nodes[0].cutPower()
	c.nodes[1].cutPower()
	c.runFor(5 * time.Second)
	planned := c.recoverSite(c.nodes[2])
	started := "start admin history " + planned.Base.History.String() + " with voters s00-gateway-0 s00-gateway-1 s00-gateway-2"
	ledgertest.ExpectEqual(t, "events", []string{"epoch", started, "epoch", "recovery admin " + fsm.DescribeCharter(planned), "history_lost"},
		c.exportAudit(c.nodes[2:], audit.KindEpoch, audit.KindStart, audit.KindRecovery, audit.KindHistoryLost))
}
