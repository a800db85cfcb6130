package ledger

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/consensus"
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

func TestFilterThatOmitsTheMarkerOfALossGetsAGap(t *testing.T) {
	f, _ := newUpgradedFixture(t)
	f.advanceTime(time.Hour)
	lastTime := audit.ConvertTime(f.Stamp.Wall.toTime())
	f.applyResumption(consensus.Resumption{IsForced: true, Voters: []consensus.Voter{{Name: "s00-gateway-0"}}})
	f.advanceTime(time.Hour)
	f.stampAndApply(&command{Epoch: 1 << 30})
	for _, test := range []struct {
		filter   audit.Filter
		gapCount int
	}{
		{audit.Filter{}, 0}, {audit.Filter{Until: lastTime - 1}, 0}, {audit.Filter{Until: lastTime + 1}, 1},
		{audit.Filter{Kinds: []audit.Kind{audit.KindPublish}}, 1}, {audit.Filter{Message: audit.MessageID{Sender: "s00/later", Epoch: f.Epoch}}, 0},
	} {
		gapCount := 0
		merge := audit.Merge{Head: &audit.Position{}, Filter: test.filter, Losses: f.Losses, HandleGap: func(audit.Gap) error { gapCount++; return nil }}
		if err := merge.Run(); err != nil || gapCount != test.gapCount {
			t.Errorf("filter %+v gets %d gaps and error %v, expected %d gaps", test.filter, gapCount, err, test.gapCount)
		}
	}
}
