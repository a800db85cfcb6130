package credit

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

func TestRevocationKeepsTheFlightLimitTheGapsAndTheReorderedData(t *testing.T) {
	const gapBytes, reorderedBytes = 16_000, 2_000
	budget := NewLeafBudget(testStart, 64<<10, testRate/2)
	primary := openSender(budget, RelayWeight)
	budget.EnableFlightLimit(primary.account)
	budget.SetPreferred(primary.account, true)
	now := testStart.Add(ReclaimDelay)
	confirmGrantsUntilStable(budget, now, primary)
	now = now.Add(100 * time.Millisecond)
	budget.RecordData(now, primary.account, steadyWindow, true, 30*time.Millisecond)
	confirmGrantsUntilStable(budget, now, primary)
	grant := primary.account.Grant()
	if grant.FlightLimit == 0 || grant.GetFullWindowLease() >= FullWindowLease {
		t.Fatalf("the busy grant is %+v, expected a flight limit and a shorter lease", grant)
	}

	budget.RecordGap(now, primary.account, 0, 1, gapBytes)
	budget.SetReorderedBytes(primary.account, reorderedBytes)
	budget.SetSilent(primary.account, true)
	budget.Advance(now.Add(100 * time.Millisecond))
	expected := grant.FlightLimit + flightSignalBytes + reorderedBytes + gapBytes
	if actual := budget.heldBytes + budget.reorderAllowances.bytes; actual != expected {
		t.Errorf("the revoked link holds %d bytes, expected %d", actual, expected)
	}
	if actual, expected := budget.GetHandoverDeadline(primary.account), now.Add(grant.GetFullWindowLease()+datagram.MaxLifetime); actual != expected {
		t.Errorf("the handover times out at %v, expected %v", actual, expected)
	}
}
