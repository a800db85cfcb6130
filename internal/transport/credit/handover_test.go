package credit

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

func TestReplacementOfAFormerPrimarysLinkDoesNotPostponeTheHandover(t *testing.T) {
	const bufferBytes = 64 << 10
	budget, now := NewLeafBudget(testStart, bufferBytes, testRate), testStart.Add(ReclaimDelay)
	primary, standby := openSender(budget, RelayWeight), openSender(budget, RelayWeight)
	budget.SetPreferred(primary.account, true)
	for range 3 {
		now = now.Add(busyHold / 2)
		budget.RecordData(now, primary.account, bufferBytes, true, 30*time.Millisecond)
		confirmGrantsUntilStable(budget, now, primary, standby)
	}
	handoverAt := now.Add(FullWindowReclaimDelay)
	budget.Close(primary.account)
	budget.ReleaseAt(primary.account, handoverAt.Add(datagram.MaxLifetime/2))
	budget.SetPreferred(standby.account, true)
	confirmGrantsUntilStable(budget, handoverAt.Add(-100*time.Millisecond), standby)
	earlyWindow := standby.account.Grant().Window
	confirmGrantsUntilStable(budget, handoverAt, standby)
	if window, expected := standby.account.Grant().Window, budget.getSteadyWindow(); earlyWindow >= expected || window < expected {
		t.Errorf("the window is %d before FullWindowReclaimDelay and %d after it, expected it to reach %d then", earlyWindow, window, expected)
	}
}
