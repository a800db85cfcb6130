package credit

import (
	"testing"
	"time"
)

func TestBlockedLeafGrowsWhileASilentUpstreamAndItsSuccessorHoldTheSurplus(t *testing.T) {
	budget, now := NewRelayBudget(testStart, 256<<10, testRate), testStart.Add(ReclaimDelay)
	silent, successor, leaf := openSender(budget, LocalGatewayWeight), openSender(budget, RemoteGatewayWeight), openSender(budget, LeafWeight)
	confirmGrantsUntilStable(budget, now, silent, successor, leaf)
	defaultWindow := leaf.account.Grant().Window
	for _, blocked := range []*sender{silent, successor, leaf} {
		now = now.Add(2 * blockedPeriod)
		for range 2 {
			now = now.Add(time.Millisecond)
			budget.ReportBlocked(now, blocked.account)
		}
		confirmGrantsUntilStable(budget, now, blocked)
	}
	if window := leaf.account.Grant().Window; window < 4*defaultWindow {
		t.Errorf("the leaf's window is %d, expected at least 4 times its default of %d", window, defaultWindow)
	}
}
