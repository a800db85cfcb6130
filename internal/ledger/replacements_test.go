package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestVoterWithoutAQuorumListsFormerMembers(t *testing.T) {
	for _, isImported := range []bool{true, false} {
		c := newTestCluster(t, protocol.Limits{})
		survivor := c.waitForLeader()
		c.runFor(time.Second)
		next := survivor.replica.state.FindSite("s01").GetRoster().CloneNextVersion()
		next.Members[ledgertest.Robot0].Name, next.Members[ledgertest.Robot0].PublicKey[9] = "successor", 1
		if isImported {
			survivor.replica.ImportRoster(survivor.getTime(), next)
			c.runFor(time.Second)
		}
		for _, node := range c.nodes {
			if node != survivor {
				node.cutPower()
			}
		}
		c.runFor(5 * time.Second)
		survivor.replica.ImportRoster(survivor.getTime(), next)
		log := survivor.submitRequest(&protocol.Request{Operation: &protocol.AuditQuery{Voter: survivor.name, IncludeReplacements: true}})
		c.runFor(time.Second)
		health := log.getLast().Health
		if health == nil || len(health.Replacements) != 1 {
			t.Fatalf("health is %+v with isImported %t, expected one replacement", health, isImported)
		}
		ledgertest.ExpectEqual(t, "former name", "s01-robot-0", health.Replacements[0].Names[ledgertest.Robot0])
	}
}
