package client

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestChangeThatWaitsForACancellationKeepsTheTimeOfItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		calledAt, _ := ctx.Deadline()
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			switch actual := ParseCallTime(request.Header.Get(CallIDHeader)); {
			case ctx.Err() == nil:
				staySilent(writer, request)
			case request.URL.Query().Has(cancelParameter):
				time.Sleep(100 * time.Millisecond)
			case actual != uint64(calledAt.UnixMilli()):
				t.Errorf("the call time is %d, expected %d", actual, calledAt.UnixMilli())
			}
			respondWith(http.StatusOK, `{}`)(writer, request)
		})
		if _, err := client.ImmobilizeMember(ctx, "r0", Immobilization{Reason: "first"}); !errors.Is(err, ErrOutcomeUnknown) {
			t.Fatalf("error is %v, expected ErrOutcomeUnknown", err)
		}
		if _, err := client.ImmobilizeMember(t.Context(), "r0", Immobilization{Reason: "second"}); err != nil {
			t.Fatal(err)
		}
	})
}

func TestTooOldCallIsRepeatedWithTheLedgersTimeUnlessItMayHaveTakenEffect(t *testing.T) {
	client := startGateways(t, func(writer http.ResponseWriter, request *http.Request) {
		if ParseCallTime(request.Header.Get(CallIDHeader)) == 9e12 {
			respondWith(http.StatusNotFound, `{"detail": "executed", "final": true}`)(writer, request)
		} else {
			respondWith(http.StatusGone, `{"detail": "too old", "parameter": "Kernwick-Call-Id", "final": true, "call_time": 9000000000000}`)(writer, request)
		}
	})
	if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a"}); GetStatusCode(err) != http.StatusNotFound {
		t.Errorf("error of a new call is %v, expected the 404 of its repetition", err)
	}
	if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a", CallID: newCallIDAt(1)}); !errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("error of an earlier call is %v, expected ErrOutcomeUnknown", err)
	}
}

func TestClientWhoseClockIsBehindIsRefusedOnlyOnceDespiteASecondCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusalCount atomic.Int64
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if ParseCallTime(request.Header.Get(CallIDHeader)) >= 9e12 {
				respondWith(http.StatusAccepted, `{}`)(writer, request)
				return
			}
			refusalCount.Add(1)
			time.Sleep(600 * time.Millisecond)
			respondWith(http.StatusGone, `{"detail": "too old", "parameter": "Kernwick-Call-Id", "final": true, "call_time": 9000000000000}`)(writer, request)
		})
		for index := range 2 {
			_, err := client.Publish(t.Context(), Publication{Sender: "s00/a"})
			if count := refusalCount.Swap(0); err != nil || index == 0 && count < 2 || index == 1 && count > 0 {
				t.Errorf("publish %d has the error %v after %d refused copies", index, err, count)
			}
		}
		time.Sleep(time.Second)
	})
}
