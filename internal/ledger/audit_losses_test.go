package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
)

func TestLeadersNeverShareAnAuditPosition(t *testing.T) {
	deposed, _ := newUpgradedFixture(t)
	successor, _ := newUpgradedFixture(t)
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
	c.nodes[2].submitRequest(&Request{Caller: "admin", Operation: &Recover{Survivors: []string{c.nodes[1].name}}})
	expectEqual(t, "events", []string{"recovery admin s00-gateway-1 s00-gateway-2"}, c.exportAudit(c.nodes[1:], audit.KindRecovery))
}
