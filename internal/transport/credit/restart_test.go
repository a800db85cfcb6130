package credit

import (
	"fmt"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/knownbug"
)

// A grant stays usable for ReclaimDelay, so all runs within that time share the buffer. Runs on empty data directories can be this close.
func TestGrantsOfQuickRestartsFitTheBuffer(t *testing.T) {
	const bufferBytes, restartInterval = 64 << 10, 200 * time.Millisecond
	var senders []*sender
	for elapsed := time.Duration(0); elapsed < FullWindowReclaimDelay; elapsed += restartInterval {
		now := testStart.Add(elapsed)
		budget := NewLeafBudget(now, bufferBytes, testRate)
		primary, standby := openSender(budget, RelayWeight), openSender(budget, RelayWeight)
		budget.SetPreferred(primary.account, true)
		confirmGrantsUntilStable(budget, now, primary, standby)
		senders = append(senders, primary, standby)
	}
	var symptom error
	if window, _ := sumUsableGrants(senders, true); window > bufferBytes {
		symptom = fmt.Errorf("the runs have granted %d bytes of a buffer of %d", window, bufferBytes)
	}
	knownbug.ExpectFailure(t, "K34", symptom)
}

func TestOnlyABusyLeafLeavesNoRoomForARestart(t *testing.T) {
	budget, now := NewLeafBudget(testStart, 64<<10, testRate), testStart.Add(ReclaimDelay)
	primary, standby := openSender(budget, RelayWeight), openSender(budget, RelayWeight)
	budget.SetPreferred(primary.account, true)
	confirmGrantsUntilStable(budget, now, primary, standby)
	if budget.GetRestartDelay() != 0 {
		t.Error("an idle leaf leaves no room for a restart")
	}
	budget.RecordOutage(now, primary.account)
	confirmGrantsUntilStable(budget, now, primary, standby)
	if delay := budget.GetRestartDelay(); delay != FullWindowReclaimDelay {
		t.Errorf("a window of %d bytes delays a restart by %v, expected %v", primary.account.Grant().Window, delay, FullWindowReclaimDelay)
	}
	// The next run leaves the spare shares to this one, which hold the renewal limit of one link and two more links.
	budget.SetSilent(primary.account, true)
	confirmGrantsUntilStable(budget, now.Add(time.Second/10))
	for range 2 {
		if openSender(budget, RelayWeight) == nil {
			t.Fatal("the leaf has no room for another link")
		}
	}
	if delay := budget.GetRestartDelay(); delay != ReclaimDelay {
		t.Errorf("four links delay a restart by %v, expected %v", delay, ReclaimDelay)
	}
}
