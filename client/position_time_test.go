package client

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestConstantHighLatencyCausesOneClockReadingPerReport(t *testing.T) {
	var now, readingCount atomic.Int64
	client := startGateways(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(CallIDHeader) == "" {
			readingCount.Add(1)
		}
		now.Add(int64(2 * maxClockRoundTrip))
		respondWith(http.StatusOK, `{"ledger_time":"AAAAAAAAAAEAAAEAAAAAAA"}`)(writer, request)
	})
	client.readClock = func() monotonic.Time { return monotonic.Time(now.Load()) }
	for index, expected := range []int64{2, 1, 1} {
		if err := client.SetPositions(t.Context(), "s00", Positions{}); err != nil {
			t.Fatal(err)
		}
		if actual := readingCount.Swap(0); actual != expected {
			t.Errorf("report %d read the ledger's time %d times, expected %d", index, actual, expected)
		}
	}
}
