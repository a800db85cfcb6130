package fsm

import (
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/charter"
	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

func (f *fixture) enrollSpare(name string, key byte) memberset.Index {
	f.mustSubmit(&protocol.Request{Operation: &protocol.Enroll{Name: name, Class: "robot", PublicKey: identity.PublicKey{key}}})
	index, _ := f.Own.Index.FindLatest(name)
	return index
}

func TestImportKeepsAParkingAndTheSparesOfACompleteExport(t *testing.T) {
	for _, known := range []charter.Continuity{charter.ContinuityComplete, charter.ContinuityUnknown} {
		f := newFixture(t)
		f.mustSubmit(&protocol.Request{Caller: "operator", Operation: &protocol.Park{Name: ledgertest.Robot0Name, Reason: "repair"}})
		spare, expected := f.enrollSpare("spare", 1), f.DescribeParking(ledgertest.Robot0)
		imported := NewImporter(f.getStateConfig(), &f.limits)
		for _, record := range readAllRecords(t, f.writeExport()) {
			if err := imported.AddRecord(record); err != nil {
				t.Fatal(err)
			}
		}
		imported.BeginHold(known, "test")
		ledgertest.ExpectEqual(t, "parking", expected, imported.DescribeParking(ledgertest.Robot0))
		ledgertest.ExpectEqual(t, "spare is parked", known == charter.ContinuityComplete, imported.IsParked(spare))
		ledgertest.ExpectEqual(t, "permit of a robot that has run", permit.Revoked, imported.Members.States[ledgertest.Robot1].Permit.State)
	}
}

func TestRobotThatIsEnrolledInAHoldMayHaveHadALease(t *testing.T) {
	f := newFixture(t)
	f.BeginHold(charter.ContinuityUnknown, "test")
	ledgertest.ExpectEqual(t, "is parked", false, f.IsParked(f.enrollSpare("lost", 1)))
}
