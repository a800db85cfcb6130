package client

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

var respondWithLedgerTimes = respondWith(http.StatusPreconditionRequired, `{"detail": "repeat", "ledger_times": "s00=T"}`)

func TestReadingOfTheLedgersTimeResolvesNoCopyAtAnotherGateway(t *testing.T) {
	firstCopy, markArrived := context.WithCancel(t.Context())
	defer markArrived()
	client := startGateways(t, func(writer http.ResponseWriter, request *http.Request) {
		markArrived()
		staySilent(writer, request)
	}, func(writer http.ResponseWriter, request *http.Request) {
		<-firstCopy.Done()
		if request.Header.Get(LedgerTimesHeader) == NoLedgerTimes {
			respondWithLedgerTimes(writer, request)
		} else {
			respondWith(http.StatusConflict, `{"detail": "not final"}`)(writer, request)
		}
	})
	if _, err := client.RemoveMember(t.Context(), "r0"); !errors.Is(err, ErrOutcomeUnknown) || GetStatusCode(err) != http.StatusConflict {
		t.Errorf("error is %v, expected ErrOutcomeUnknown with status 409", err)
	}
}

func TestUnresolvedCallWithoutAReadingDoesNotBlockItsScopeDuringAnUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case ctx.Err() == nil:
				staySilent(writer, request)
			case request.URL.Query().Has(cancelParameter):
				respondWith(http.StatusConflict, `{"detail": "not upgraded", "parameter": "cancel"}`)(writer, request)
			case request.Header.Get(LedgerTimesHeader) == NoLedgerTimes:
				respondWithLedgerTimes(writer, request)
			default:
				respondWith(http.StatusOK, `{}`)(writer, request)
			}
		})
		if _, err := client.RemoveMember(ctx, "r0"); !errors.Is(err, ErrOutcomeUnknown) {
			t.Fatalf("error is %v, expected ErrOutcomeUnknown", err)
		}
		if _, err := client.RemoveMember(t.Context(), "r0"); err != nil {
			t.Error(err)
		}
	})
}

func TestChangeThatIsAlwaysOvertakenEndsWithTheLedgersRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get(LedgerTimesHeader) == NoLedgerTimes {
				respondWithLedgerTimes(writer, request)
			} else {
				respondWith(http.StatusPreconditionFailed, `{"detail": "overtaken", "final": true, "call_time": 1}`)(writer, request)
			}
		})
		if _, err := client.RemoveMember(t.Context(), "r0"); GetStatusCode(err) != http.StatusPreconditionFailed || errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("error is %v, expected a definite one with status 412", err)
		}
	})
}
