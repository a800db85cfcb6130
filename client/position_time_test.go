package client

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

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

func TestEstimatedAsOfIsNoEarlierThanTheAnswerToThePreviousReport(t *testing.T) {
	const answerDelay = int64(80 * time.Millisecond)
	var now, timeline, answerTime atomic.Int64
	var asOf atomic.Value
	client := startGateways(t, func(writer http.ResponseWriter, request *http.Request) {
		var batch Positions
		if err := json.NewDecoder(request.Body).Decode(&batch); err != nil {
			t.Error(err)
		}
		ledgerTime := now.Add(answerDelay) - answerDelay
		if batch.Source != clockSource {
			asOf.Store(batch.AsOf)
			answerTime.Store(ledgerTime)
			now.Add(-answerDelay / 2) // This answer is faster than that of a reading.
		}
		data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(timeline.Load())), uint64(ledgerTime))
		respondWith(http.StatusOK, fmt.Sprintf(`{"ledger_time":%q}`, base64.RawURLEncoding.EncodeToString(data)))(writer, request)
	})
	client.readClock = func() monotonic.Time { return monotonic.Time(now.Load()) }
	for _, step := range []struct {
		name, site     string
		timeline       int64
		idleTime       time.Duration
		usesAnswerTime bool
	}{
		{"first report", "s00", 1, time.Hour, false},
		{"second report", "s00", 1, 0, true},
		{"third report", "s00", 1, 0, true},
		{"report after an idle time", "s00", 1, time.Second, false},
		{"other timeline", "s00", 2, 0, false},
		{"second report of that timeline", "s00", 2, 0, true},
		{"other site", "s01", 2, 0, false},
	} {
		timeline.Store(step.timeline)
		expected := ledgerReading{uint64(step.timeline), now.Add(int64(step.idleTime)) - answerDelay - 1}
		if step.usesAnswerTime {
			expected.nanoseconds = answerTime.Load() - 1
		}
		if err := client.SetPositions(t.Context(), step.site, Positions{}); err != nil {
			t.Fatal(err)
		}
		if actual, err := parseLedgerReading(asOf.Load().(string)); actual != expected {
			t.Errorf("%s: as_of is %v with error %v, expected %v", step.name, actual, err, expected)
		}
	}
}
