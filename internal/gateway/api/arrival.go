package api

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/base/boottime"
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger"
)

const (
	stallTickInterval = 50 * time.Millisecond
	// stallTickCount is the number of ticks within which a running server reads each request that has reached its socket.
	stallTickCount = 4
	// maxUnstalledAge is the longest time that stallTickCount ticks take without a stall.
	maxUnstalledAge = 2 * stallTickCount * stallTickInterval
)

// stallMonitor bounds the time that a request has waited while the process did not run.
type stallMonitor struct {
	mutex sync.Mutex
	// ticks has the last times at which the process ran, the oldest first.
	ticks [stallTickCount]monotonic.Time
	// sockets has the listener and the open connections.
	sockets map[*socketBacklog]struct{}
}

func (m *stallMonitor) recordTicks(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(stallTickInterval) {
		runtime.Gosched() // A goroutine that a timer wakes would run ahead of the handlers that wait for a processor.
		m.recordTick(boottime.Now())
	}
}

func (m *stallMonitor) recordTick(now monotonic.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stalledAt := m.findRecentStall(now)
	for socket := range m.sockets {
		socket.recordTick(now, stalledAt)
	}
	copy(m.ticks[:], m.ticks[1:])
	m.ticks[stallTickCount-1] = now
}

// getEarliestArrival returns the earliest time at which a request whose handler starts at now may have arrived. ctx is that of the request.
func (m *stallMonitor) getEarliestArrival(ctx context.Context, now monotonic.Time) monotonic.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if socket, isMonitored := ctx.Value(socketBacklogKey{}).(*socketBacklog); isMonitored && socket.stalledAt != 0 {
		return socket.stalledAt
	}
	return cmp.Or(m.findRecentStall(now), now)
}

// findRecentStall returns a time before the start of a stall within the last ticks, or 0.
func (m *stallMonitor) findRecentStall(now monotonic.Time) monotonic.Time {
	for _, tickAt := range m.ticks {
		if tickAt != 0 && now.Sub(tickAt) > maxUnstalledAge {
			return tickAt
		}
	}
	return 0
}

// callLedgerAsOfArrival is callLedger for a statement whose validity must count from its arrival at the latest, however
// long it waits in this gateway or on its way to the leader. It first reads the ledger's time.
func (x *exchange) callLedgerAsOfArrival(site string, request *ledger.Request) (*ledger.Response, error) {
	times, err := x.requireLedgerTimes(site)
	if err != nil {
		return nil, err
	}
	request.CallReading = times.bySite[site]
	if _, isImmobilization := request.Operation.(*ledger.Immobilize); isImmobilization {
		request.IssuedAt = request.CallReading.Add(-times.callAge)
	}
	response, err := x.callLedger(site, &ledger.Request{Operation: &ledger.Ping{}}, ledgerTimeout)
	if err != nil {
		return nil, err
	}
	request.ArrivalSpan = boottime.Since(x.arrivedAt)
	request.ArrivedAt = response.Time.Add(-request.ArrivalSpan)
	request.IssuedAt = cmp.Or(request.IssuedAt, request.ArrivedAt.AsEstimate())
	return x.callLedger(site, request, ledgerTimeout)
}
