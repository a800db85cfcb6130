package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

func TestClearanceLapsesByTheClockThatCountsSuspendAndIsSilentOnlyLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startGateways(t, sendThenStaySilent("event: clearance\ndata: {\"clear\": true, \"valid_for_ms\": 100}\n\n"))
		client.routes[0].streamTransport.HTTP2 = nil
		var now atomic.Int64
		client.readClock = func() monotonic.Time { return monotonic.Time(now.Load()) }
		var causes []string
		for clearance, err := range client.WatchClearance(t.Context(), "m1", "z01", LevelDelivered) {
			if err != nil {
				t.Fatal(err)
			}
			causes = append(causes, clearance.Cause)
			if clearance.Cause == CauseSilence {
				break
			}
			now.Add(int64(300 * time.Millisecond))
		}
		if expected := []string{"", CauseLapsed, CauseSilence}; !slices.Equal(causes, expected) {
			t.Errorf("causes are %q, expected %q", causes, expected)
		}
	})
}

func TestClearanceLapsesOnceAnEventShowsThatThisClockStoodStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isClockStopped := make(chan struct{})
		var streamCount atomic.Int32
		client := startGateways(t, func(w http.ResponseWriter, r *http.Request) {
			if streamCount.Add(1) == 1 {
				_, _ = io.WriteString(w, "event: clearance\ndata: {\"clear\": true, \"valid_for_ms\": 1000}\n\n")
				_ = http.NewResponseController(w).Flush()
				<-isClockStopped
			}
			sendThenStaySilent("event: clearance\ndata: {\"clear\": true, \"valid_for_ms\": 1000, \"elapsed_ms\": 60000}\n\n")(w, r)
		})
		client.readClock = func() monotonic.Time { return 1 }
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var answers []bool
		for clearance, err := range client.WatchClearance(ctx, "m1", "z01", LevelDelivered) {
			if err != nil {
				break
			}
			if answers = append(answers, clearance.Clear); !clearance.Clear {
				break
			}
			close(isClockStopped)
		}
		if expected := []bool{true, false}; !slices.Equal(answers, expected) {
			t.Errorf("the zone is clear in the answers %v, expected %v", answers, expected)
		}
	})
}

func TestEventFromATimeThatThisClockMissedIsDiscarded(t *testing.T) {
	rules := validityRules[Clearance]{eventNames: []string{EventClearance}, getPeriod: func(*Clearance) (int64, int64) { return 250, 1000 }}
	decode := rules.newDecoder(func() monotonic.Time { return 1 }, 1)
	if _, _, err := decode(EventClearance, []byte(`{"clear": true}`)); !errors.Is(err, errStreamDelayed) {
		t.Errorf("error is %v, expected errStreamDelayed", err)
	}
}
