package fsm

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/fsm/messages"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// grantKey gives member's key to its waiting start.
func (f *fixture) grantKey(member memberset.Index) {
	granted := Grant{Member: member, Incarnation: f.Members.States[member].Lock.Start}
	f.stampAndApply(&Command{Locks: &LockChanges{Grants: []Grant{granted}}})
}

func TestFormerLeaseLastsForTheLongestMaxStalenessAlsoInASnapshot(t *testing.T) {
	const maxStaleness = 20 * time.Second
	f := newFixture(t)
	class := roster.ClassSettings{ZoneState: true, StopGuarantee: &roster.StopGuarantee{MaxStaleness: maxStaleness, BrakingTime: time.Second}}
	f.mustSubmit(&protocol.Request{Operation: &protocol.SetSettings{Settings: ledgertest.NewZoneSettings(class)}})
	ledgertest.ExpectEqual(t, "end of the lease before a first start", 0, f.Members.States[ledgertest.Robot0].Permit.ComputeFormerMotionEnd(&f.Commits))
	f.registerNextStartOfRobot0()
	f.advanceTime(5 * time.Second)
	f.grantKey(ledgertest.Robot0)
	f.reloadSnapshot()
	f.stampAndApply(&Command{})
	ledgertest.ExpectEqual(t, "remaining motion", ledgertime.AddClockMargin(maxStaleness+time.Second)-5*time.Second, f.Members.States[ledgertest.Robot0].Permit.ComputeFormerMotionEnd(&f.Commits).Sub(f.AppliedAt))
}

func TestLeaseRecordsStayBoundedWithoutMessages(t *testing.T) {
	f := newFixture(t)
	for range 2 * messages.KeptLeaseRecordCount {
		f.registerNextStartOfRobot0()
		f.grantKey(ledgertest.Robot0)
	}
	f.reloadSnapshot()
	own := f.Own.Feed
	ledgertest.ExpectEqual(t, "the feed is bounded", true, own.Head()-own.Base.PurgedThrough <= 2*messages.KeptLeaseRecordCount)
	ledgertest.ExpectEqual(t, "holders", []receipt.Incarnation{ledgertest.FirstStart + 2*messages.KeptLeaseRecordCount, ledgertest.FirstStart},
		[]receipt.Incarnation{own.Base.Leases.GetTerms(ledgertest.Robot0).Holder, own.Base.Leases.GetTerms(ledgertest.Robot1).Holder})
}
