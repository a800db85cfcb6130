package api

import (
	"cmp"
	"context"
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
}

func (m *stallMonitor) recordTicks(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(stallTickInterval) {
		m.recordTick(boottime.Now())
	}
}

func (m *stallMonitor) recordTick(now monotonic.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copy(m.ticks[:], m.ticks[1:])
	m.ticks[stallTickCount-1] = now
}

// getEarliestArrival returns the earliest time at which a request whose handler starts at now may have arrived.
func (m *stallMonitor) getEarliestArrival(now monotonic.Time) monotonic.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, tickAt := range m.ticks {
		if tickAt != 0 && now.Sub(tickAt) > maxUnstalledAge {
			return tickAt
		}
	}
	return now
}

// callLedgerAsOfArrival is callLedger for a statement whose validity must count from its arrival at the latest, however
// long it waits in this gateway or on its way to the leader. It first reads the ledger's time.
func (x *exchange) callLedgerAsOfArrival(site string, request *ledger.Request) (*ledger.Response, error) {
	response, err := x.callLedger(site, &ledger.Request{Operation: &ledger.Ping{}}, ledgerTimeout)
	if err != nil {
		return nil, err
	}
	request.ArrivedAt = response.Time.Add(-boottime.Since(x.arrivedAt))
	request.IssuedAt = cmp.Or(request.IssuedAt, request.ArrivedAt)
	return x.callLedger(site, request, ledgerTimeout)
}
