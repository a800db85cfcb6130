package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
)

func TestLeadersNeverShareAnAuditPosition(t *testing.T) {
	deposed, _ := newLapsingFixture(t)
	successor, _ := newLapsingFixture(t)
	successor.History.ElectionCount++
	deposed.mustPublish(newPublish("site=s00"))
	successor.mustPublish(newPublish("site=s00"))
	if deposed.AuditHead == successor.AuditHead {
		t.Errorf("both leaders have recorded a publish at %v", deposed.AuditHead)
	}
}

func TestRecoveryIsRecordedWithItsCallerIfAnotherSurvivorLeads(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.nodes[2].cutPower()
	c.runFor(time.Second)
	c.mustCall(&Request{Operation: newPublish("site=s00")})
	c.runFor(time.Second)
	c.nodes[0].cutPower()
	c.nodes[2].startReplica()
	c.runFor(5 * time.Second)
	planned := c.recoverSite(c.nodes[1:]...)
	expected := fmt.Sprintf("recovery admin history %s with voters s00-gateway-1 s00-gateway-2, from index %d of history %s, without s00-gateway-0",
		planned.History, planned.Base.Position.Index, planned.Base.History)
	expectEqual(t, "events", []string{expected}, c.exportAudit(c.nodes[1:], audit.KindRecovery))
}

func TestFilterThatOmitsTheMarkerOfALossGetsAGap(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.advanceTime(time.Hour)
	lastTime := audit.ConvertTime(f.Stamp.Wall.toTime())
	f.recoverHistory(0)
	f.advanceTime(time.Hour)
	f.stampAndApply(&command{Epoch: 1 << 30})
	for _, test := range []struct {
		filter   audit.Filter
		gapCount int
	}{
		{audit.Filter{}, 0}, {audit.Filter{Until: lastTime - 1}, 0}, {audit.Filter{Until: lastTime + 1}, 1},
		{audit.Filter{Kinds: []audit.Kind{audit.KindPublish}}, 1}, {audit.Filter{Message: audit.MessageID{Sender: "s00/later", Epoch: f.Epoch}}, 0},
	} {
		if gapCount := countListedLosses(t, f.Losses, test.filter)[0]; gapCount != test.gapCount {
			t.Errorf("filter %+v gets %d gaps, expected %d", test.filter, gapCount, test.gapCount)
		}
	}
}

func TestExportWithoutTheLedgerEndsWithAGapForAnyPeriod(t *testing.T) {
	c := newTestCluster(t, Limits{})
	c.mustCall(&Request{Operation: newPublish("site=s00")})
	c.runFor(time.Second)
	var gaps []audit.Gap
	merge := audit.Merge{
		Voters: []string{c.nodes[0].name}, Filter: audit.Filter{Until: 1},
		Fetch: func(voter string, query audit.Query) (*audit.Page, error) {
			return c.mustCall(&Request{Operation: &AuditQuery{Voter: voter, Query: query}}).Audit, nil
		},
		HandleEvents: func([]audit.Event) error { return nil },
		HandleGap:    func(gap audit.Gap) error { gaps = append(gaps, gap); return nil },
	}
	if err := merge.Run(); err != nil || len(gaps) != 1 || gaps[0].Since == 0 {
		t.Errorf("the gaps are %+v and the error is %v, expected one gap after the last event", gaps, err)
	}
}

func TestWithdrawnEnrollmentKeepsItsNameInTheAuditLog(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.members.states[robot0].Lock.Latest = 0
	event := f.submitRequest(&Request{Operation: &Remove{Name: "s00-robot-0", IsWithdrawal: true}}).event
	if event == nil || event.Members.Len() != 1 || event.Detail != "enrollment of s00-robot-0 withdrawn" {
		t.Errorf("the event is %+v, expected the member's index and name", event)
	}
	expectEqual(t, "former name", "s00-robot-0", f.listAuditReplacements()[0].Names[robot0])
}
