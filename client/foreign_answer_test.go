package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/base/testtier"
)

// respondAsProxy removes the mark that the test's server has added.
func respondAsProxy(statusCode int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Del(AnswerToHeader)
		writer.Header().Set("Content-Type", "application/json")
		respondWith(statusCode, body)(writer, request)
	}
}

// makeArgument returns the zero value of argumentType, but with a valid name in each string, which the client does not send otherwise.
func makeArgument(argumentType reflect.Type) reflect.Value {
	argument := reflect.New(argumentType).Elem()
	if argumentType == reflect.TypeFor[string]() {
		argument.SetString("s00/name")
	} else if argumentType.Kind() == reflect.Struct {
		for _, name := range []string{"ID", "Site", "Zone", "Holder", "Name", "Artifact", "Version"} {
			if field := argument.FieldByName(name); field.Kind() == reflect.String {
				field.SetString("s00/name")
			}
		}
	}
	return argument
}

// callMethod returns the error of a method that takes a context. For a sequence, that is its last error.
func callMethod(ctx context.Context, method reflect.Value) (err error) {
	arguments := []reflect.Value{reflect.ValueOf(ctx)}
	for index := 1; index < method.Type().NumIn(); index++ {
		arguments = append(arguments, makeArgument(method.Type().In(index)))
	}
	results := method.Call(arguments)
	last := results[len(results)-1]
	if last.Kind() != reflect.Func {
		err, _ = reflect.TypeAssert[error](last)
		return err
	}
	for _, value := range last.Seq2() {
		err, _ = reflect.TypeAssert[error](value)
	}
	return err
}

func TestNoMethodTakesAForeignAnswerForAResultOrARejection(t *testing.T) {
	testtier.SkipUnlessLong(t)
	const body = `{"clear": true, "outcome": "complete", "detail": "no", "final": true, "kind": "end"}`
	for method := range reflect.TypeFor[*Client]().Methods() {
		if method.Type.NumIn() < 2 || method.Type.In(1) != reflect.TypeFor[context.Context]() {
			continue
		}
		for _, statusCode := range []int{200, 202, 302, 400, 401, 404, 409, 410, 412, 413, 500} {
			t.Run(fmt.Sprint(method.Name, statusCode), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					client := startVirtualGateways(t, respondAsProxy(statusCode, body))
					err := callMethod(t.Context(), reflect.ValueOf(client).Method(method.Index))
					foreign, isForeign := errors.AsType[*ForeignAnswerError](err)
					if !isForeign || foreign.StatusCode != statusCode || GetStatusCode(err) != 0 {
						t.Errorf("error is %v, expected a ForeignAnswerError and no Problem", err)
					}
				})
			})
		}
	}
}

func TestChangeThatAProxyRejectsHasAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startVirtualGateways(t, respondAsProxy(http.StatusPreconditionFailed, `{"detail": "no", "final": true}`))
		if err := client.ReleaseZone(t.Context(), Release{Site: "s00", Zone: "z01", Holder: "door", ClosureID: "c1"}); !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("error is %v, expected ErrOutcomeUnknown", err)
		}
	})
}

func TestCachedAnswerOfAGatewayDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cachedID atomic.Pointer[string]
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			cachedID.CompareAndSwap(nil, new(request.Header.Get(RequestIDHeader)))
			writer.Header().Set(AnswerToHeader, *cachedID.Load())
			fmt.Fprint(writer, `{"clear": true}`)
		})
		for _, shouldSucceed := range []bool{true, false} {
			if _, err := client.GetZoneClearance(t.Context(), "s00", "z01", ""); (err == nil) != shouldSucceed {
				t.Errorf("error is %v, expected success=%t", err, shouldSucceed)
			}
		}
	})
}

func TestOpenStreamOutlastsAMaintenancePage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			switch elapsed := time.Since(startedAt); {
			case elapsed == 0:
				time.Sleep(time.Millisecond)
				fmt.Fprint(writer, "event: status\ndata: {\"id\": \"before\"}\n\n")
			case elapsed < time.Minute:
				respondAsProxy(http.StatusOK, "event: end\ndata: {}\n\n")(writer, request)
			default:
				sendThenStaySilent("event: status\ndata: {\"id\": \"after\"}\n\n")(writer, request)
			}
		})
		next, stop := iter.Pull2(client.WatchStatus(t.Context(), "m1", ""))
		defer stop()
		for _, expected := range []string{"before", "after"} {
			if status, err, isOpen := next(); !isOpen || err != nil || status.ID != expected {
				t.Fatalf("status is %+v with error %v, expected ID %q", status, err, expected)
			}
		}
	})
}

func TestCloseThatAProxyWouldRefuseForItsSizeDoesNotBlockItsHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if len(request.RequestURI) > 8<<10 || request.ContentLength > MaxZonePayloadBytes {
				respondAsProxy(http.StatusRequestEntityTooLarge, "")(writer, request)
				return
			}
			fmt.Fprint(writer, `{}`)
		})
		for _, oversized := range []Closure{
			{Site: "s00", Zone: "z01", Holder: "door", Reason: string(make([]byte, 3<<10))},
			{Site: "s00", Zone: "z01", Holder: "door", Payload: make([]byte, MaxZonePayloadBytes+1)},
		} {
			if _, err := client.CloseZone(t.Context(), oversized); !isFinal(err) || err == nil {
				t.Errorf("error is %v, expected a final rejection", err)
			}
		}
		if _, err := client.CloseZone(t.Context(), Closure{Site: "s00", Zone: "z01", Holder: "door"}); err != nil {
			t.Errorf("the next close failed: %v", err)
		}
	})
}

func TestZoneChangeThatAProxyMightRefuseForItsSizeIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := withLastingTicket(startVirtualGateways(t, respondAsProxy(http.StatusRequestURITooLong, "")))
		text := strings.Repeat("x", 9000)
		for parameter, release := range map[string]Release{"closure_id": {ClosureID: text}, "Content-Type": {ClosureID: "c1", ContentType: text}} {
			release.Site, release.Zone, release.Holder = "s00", "z01", "door"
			err := client.ReleaseZone(t.Context(), release)
			if problem, found := errors.AsType[*Problem](err); !found || problem.Parameter != parameter || errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("error is %.200v, expected a rejection of %s", err, parameter)
			}
		}
	})
}
