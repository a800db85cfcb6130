package fsm

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/keylock"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func TestLeadersNeverShareAnAuditPosition(t *testing.T) {
	deposed, _ := newLapsingFixture(t)
	successor, _ := newLapsingFixture(t)
	successor.History.ElectionCount++
	deposed.mustPublish(ledgertest.NewPublish("site=s00"))
	successor.mustPublish(ledgertest.NewPublish("site=s00"))
	if deposed.AuditHead == successor.AuditHead {
		t.Errorf("both leaders have recorded a publish at %v", deposed.AuditHead)
	}
}

func TestFilterThatOmitsTheMarkerOfALossGetsAGap(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.advanceTime(time.Hour)
	lastTime := audit.ConvertTime(f.Stamp.Wall.ToTime())
	f.recoverHistory(0)
	f.advanceTime(time.Hour)
	f.stampAndApply(&Command{Epoch: 1 << 30})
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

func TestWithdrawnEnrollmentKeepsItsNameInTheAuditLog(t *testing.T) {
	f, _ := newLapsingFixture(t)
	f.Members.States[ledgertest.Robot0].Lock = keylock.Lock{}
	event := f.submitRequest(&protocol.Request{Operation: &protocol.Remove{Name: "s00-robot-0", IsWithdrawal: true}}).Event
	if event == nil || event.Members.Len() != 1 || event.Detail != "enrollment of s00-robot-0 withdrawn" {
		t.Errorf("the event is %+v, expected the member's index and name", event)
	}
	ledgertest.ExpectEqual(t, "former name", "s00-robot-0", f.ListAuditReplacements()[0].Names[ledgertest.Robot0])
}
