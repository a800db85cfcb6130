package fsm

import (
	"fmt"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger/ledgertest"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

func newClose(holder string) *protocol.CloseZone {
	return &protocol.CloseZone{Zone: "z0", Holder: holder}
}

func (f *fixture) getClosureID(holder string) string {
	for _, closure := range f.Zones.FindZone("z0").Closures {
		if closure.Holder == holder {
			return closure.ID
		}
	}
	return ""
}

func (f *fixture) closeAndRelease(holder string) {
	f.mustSubmit(&protocol.Request{Operation: newClose(holder)})
	f.mustSubmit(&protocol.Request{Operation: &protocol.ReleaseZone{Zone: "z0", Holder: holder, ClosureID: f.getClosureID(holder)}})
}

// evictZoneChanges submits rejected releases, by the holder that getHolder returns for each number.
func (f *fixture) evictZoneChanges(getHolder func(number uint64) string) {
	for number := range uint64(MaxNonceCount + 1) {
		f.submitRequest(&protocol.Request{Nonce: 100 + number, Operation: &protocol.ReleaseZone{Zone: "z0", Holder: getHolder(number)}})
	}
	f.restoreFromSnapshot()
}

func TestCloseConflictsOnlyWithItsHoldersLaterRelease(t *testing.T) {
	f, _ := newLapsingFixture(t)
	issued := f.takeTicket()
	f.closeAndRelease("other")
	f.mustSubmit(&protocol.Request{Nonce: 1, Ticket: issued, Operation: newClose("door")})
	f.mustSubmit(&protocol.Request{Nonce: 2, Ticket: issued, Operation: newClose("door")})
	f.closeAndRelease("door")
	f.restoreFromSnapshot()
	err := f.submitRequest(&protocol.Request{Nonce: 3, Ticket: issued, Operation: newClose("door")}).Err
	ledgertest.ExpectError(t, err, protocol.PreconditionFailed, protocol.TicketParameter)
	f.mustSubmit(&protocol.Request{Nonce: 3, Ticket: f.takeTicket(), Operation: newClose("door")})
}

func TestChangesOfOtherHoldersOutdateNoTicketAndEvictNoLatestClose(t *testing.T) {
	f, _ := newLapsingFixture(t)
	replaced := &protocol.Request{Nonce: 1, Ticket: f.takeTicket(), Operation: newClose("door")}
	f.mustSubmit(replaced)
	unticketed := &protocol.Request{Nonce: 2, Operation: newClose("door")}
	f.mustSubmit(unticketed)
	closureID, issued := f.getClosureID("door"), f.takeTicket()
	f.evictZoneChanges(func(uint64) string { return "other" })
	ledgertest.ExpectError(t, f.submitRequest(replaced).Err, protocol.Gone, protocol.TicketParameter)
	f.mustSubmit(unticketed)
	ledgertest.ExpectEqual(t, "closure after the copies", closureID, f.getClosureID("door"))
	f.mustSubmit(&protocol.Request{Nonce: 3, Ticket: issued, Operation: newClose("door")})
}

func TestForgottenReleaseStillRefusesAnEarlierClose(t *testing.T) {
	f, _ := newLapsingFixture(t)
	delayed := &protocol.Request{Nonce: 1, Ticket: f.takeTicket(), Operation: newClose("door")}
	f.closeAndRelease("door")
	f.evictZoneChanges(func(number uint64) string { return fmt.Sprint("holder-", number) })
	if count := len(f.Nonces.resources.Records); count > maxResourceCount {
		t.Errorf("the table has %d records, expected at most %d", count, maxResourceCount)
	}
	ledgertest.ExpectError(t, f.submitRequest(delayed).Err, protocol.Gone, protocol.TicketParameter)
}

func TestRemovalOfAnUnknownNameRefusesNoEnrollmentOfAnother(t *testing.T) {
	f, _ := newLapsingFixture(t)
	issued := f.takeTicket()
	f.submitRequest(&protocol.Request{Operation: &protocol.Remove{Name: "removed", IsNameUnknown: true}})
	err := f.submitRequest(&protocol.Request{Ticket: issued, Operation: &protocol.Enroll{Name: "removed", Class: "robot"}}).Err
	ledgertest.ExpectError(t, err, protocol.PreconditionFailed, protocol.TicketParameter)
	f.mustSubmit(&protocol.Request{Ticket: issued, Operation: &protocol.Enroll{Name: "other", Class: "robot"}})
}
