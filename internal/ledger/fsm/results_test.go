package fsm

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// reportResult reports a failure of the first target of the message id, with its fingerprint plus fingerprintOffset.
func (f *fixture) reportResult(id message.ID, fingerprintOffset uint32) {
	f.t.Helper()
	d, _ := f.mustFind(id).FindDelivery(f.Own)
	for member := range d.Record.Targets.All() {
		outcome := f.stampAndApply(&Command{Results: &protocol.ReportResults{
			Site: f.SiteName, Results: []receipt.MergedResult{{Result: receipt.Result{ID: id, Code: "E1"}, Members: memberset.Of(member)}},
			Fingerprints: map[memberset.Index]uint32{member: f.Own.GetRoster().GetMember(member).GetFingerprint() + fingerprintOffset},
		}})
		if outcome.Err != nil {
			f.t.Fatalf("report the result: %v", outcome.Err)
		}
		return
	}
}

func TestResultLastsThroughSnapshotsUntilThePurge(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		f := newFixture(t)
		id := f.mustPublish(ledgertest.NewPublish("class=robot"))
		if f.advanceTime(1); isArchived {
			f.archiveAll(4)
		}
		if f.reportResult(id, 1); f.mustGetStatus(id).ResultCount != 0 {
			t.Errorf("isArchived=%v: the result of another key with the same index counts", isArchived)
		}
		f.reportResult(id, 0)
		f.reloadSnapshot()
		if count := f.mustGetStatus(id).ResultCount; count != 1 {
			t.Errorf("isArchived=%v: the restored message has %d results, expected 1", isArchived, count)
		}
		f.mustSubmit(&protocol.Request{Operation: &protocol.Expire{ID: id}})
		f.stampAndApply(&Command{PurgeBefore: f.Stamp.Lower + 1})
		if bytes := f.Results.CountBytes(); bytes != 0 {
			t.Errorf("isArchived=%v: results take %d bytes after the purge", isArchived, bytes)
		}
	}
}
