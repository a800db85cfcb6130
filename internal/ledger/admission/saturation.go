package admission

import (
	"maps"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// Suspend admits no normal or bulk publish for saturationReportLifetime, and shrinks the windows as a late closure does.
func (a *Controller) Suspend(now monotonic.Time) {
	a.suspendedUntil = now.Add(saturationReportLifetime)
}

// ObserveSaturation records that normal messages wait for the CPU of gateway. That needs no closure and no receipt, and cannot come from
// slow devices. It suspends admission if gateway is the leader, or if such gateways serve half of the members. Fewer can move to other gateways.
func (a *Controller) ObserveSaturation(now monotonic.Time, gateway string, isLeader bool) {
	a.saturatedAt[gateway] = now
	maps.DeleteFunc(a.saturatedAt, func(_ string, reportedAt monotonic.Time) bool { return now.Sub(reportedAt) >= saturationMemory })
	connectedCount, saturatedCount := 0, 0
	for index := range a.store.Own.Index.Live().All() {
		if connection, relay := a.getPresence(now, index); connection == protocol.Connected {
			connectedCount++
			if _, isSaturated := a.saturatedAt[relay]; isSaturated {
				saturatedCount++
			}
		}
	}
	if isLeader || 100*saturatedCount >= backlogPendingPercent*connectedCount {
		a.Suspend(now)
	}
}
