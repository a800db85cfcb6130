package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestRecoveryIsRecordedWithItsCallerIfAnotherSurvivorLeads(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.nodes[2].cutPower()
	c.runFor(time.Second)
	c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00")})
	c.runFor(time.Second)
	c.nodes[0].cutPower()
	c.nodes[2].startReplica()
	c.runFor(5 * time.Second)
	planned := c.recoverSite(c.nodes[1:]...)
	expected := fmt.Sprintf("recovery admin history %s with voters s00-gateway-1 s00-gateway-2, from index %d of history %s, without s00-gateway-0",
		planned.History, planned.Base.Position.Index, planned.Base.History)
	ledgertest.ExpectEqual(t, "events", []string{expected}, c.exportAudit(c.nodes[1:], audit.KindRecovery))
}

func TestExportWithoutTheLedgerEndsWithAGapForAnyPeriod(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	c.mustCall(&protocol.Request{Operation: ledgertest.NewPublish("site=s00")})
	c.runFor(time.Second)
	var gaps []audit.Gap
	merge := audit.Merge{
		Voters: []string{c.nodes[0].name}, Filter: audit.Filter{Until: 1},
		Fetch: func(voter string, query audit.Query) (*audit.Page, error) {
			return c.mustCall(&protocol.Request{Operation: &protocol.AuditQuery{Voter: voter, Query: query}}).Audit, nil
		},
		HandleEvents: func([]audit.Event) error { return nil },
		HandleGap:    func(gap audit.Gap) error { gaps = append(gaps, gap); return nil },
	}
	if err := merge.Run(); err != nil || len(gaps) != 1 || gaps[0].Since == 0 {
		t.Errorf("the gaps are %+v and the error is %v, expected one gap after the last event", gaps, err)
	}
}
