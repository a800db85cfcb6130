package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

func TestVoterWithoutAQuorumNamesNoUnverifiedMemberInUnappliedEvents(t *testing.T) {
	c := newTestCluster(t, protocol.Limits{})
	survivor := c.waitForLeader()
	c.runFor(time.Second)
	for _, node := range c.nodes {
		if node != survivor {
			node.cutPower()
		}
	}
	c.runFor(5 * time.Second)
	next := survivor.replica.state.FindSite("s01").GetRoster().CloneNextVersion()
	addedIndex, added := memberset.Index(len(next.Members)), next.Members[ledgertest.Robot0]
	added.Name, added.PublicKey[9] = "added", 2
	next.Members = append(next.Members, added)
	next.Members[ledgertest.Robot0].Name, next.Members[ledgertest.Robot0].PublicKey[0] = "successor", 0xee
	survivor.replica.ImportRoster(survivor.getTime(), next)
	log := survivor.submitRequest(&protocol.Request{Operation: &protocol.AuditQuery{Voter: survivor.name, IncludeReplacements: true}})
	c.runFor(time.Second)
	unappliedNames := map[memberset.Index]string{}
	for _, replacement := range log.getLast().Health.Replacements {
		if replacement.AuditHead.After(survivor.replica.state.AuditHead) {
			unappliedNames = replacement.Names
			break
		}
	}
	expected := map[memberset.Index]string{ledgertest.Robot0: fmt.Sprintf("s01#%d", ledgertest.Robot0), addedIndex: fmt.Sprintf("s01#%d", addedIndex)}
	ledgertest.ExpectEqual(t, "names in unapplied events", expected, unappliedNames)
}
