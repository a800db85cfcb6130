package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/base/testlock"
)

func TestPublishIsRepeatedAfterAnAnswerThatEndsWithItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startGateways(t,
			func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
					fmt.Fprintf(connection, "HTTP/1.1 202 Accepted\r\n%s: %s\r\nContent-Type: application/json\r\nConnection: close\r\n\r\n{\"id\":",
						AnswerToHeader, request.Header.Get(RequestIDHeader))
					_ = connection.Close()
				} else {
					t.Error(err)
				}
			},
			respondWith(http.StatusAccepted, `{"id": "m1"}`))
		if status, err := client.Publish(t.Context(), Publication{Sender: "s00/a"}); err != nil || status.ID != "m1" {
			t.Errorf("Publish returned %+v and %v, expected the answer of the second gateway", status, err)
		}
	})
}

func TestNameThatAPathWouldLoseIsRejectedWithoutARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, ctx := startVirtualGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != healthPath {
				t.Errorf("the client has sent %s %s", request.Method, request.RequestURI)
			}
			fmt.Fprint(writer, `{}`)
		}), t.Context()
		for _, name := range []string{"", ".", ".."} {
			_, closeErr := client.CloseZone(ctx, Closure{Site: "s00", Zone: name, Holder: "door"})
			_, approveErr := client.ApproveMember(ctx, name)
			_, recoverErr := client.RecoverSiteWithReport(ctx, name)
			for prefix, err := range map[string]error{"sites/s00/zones": closeErr, "members": approveErr, "sites": recoverErr} {
				expected := fmt.Sprintf("the name %q after /v1/%s/ is invalid", name, prefix)
				if err == nil || !strings.HasPrefix(err.Error(), expected) || errors.Is(err, ErrOutcomeUnknown) {
					t.Errorf("error is %v, expected %s", err, expected)
				}
			}
		}
	})
}

func TestPublishFailsOverWithOneKeyAndRemembersTheGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := make(chan string, 100)
		client := startGateways(t,
			func(writer http.ResponseWriter, request *http.Request) {
				keys <- request.Header.Get("Idempotency-Key")
				staySilent(writer, request)
			},
			respondWith(http.StatusServiceUnavailable, "no quorum"),
			func(writer http.ResponseWriter, request *http.Request) {
				if first := <-keys; first == "" || first != request.Header.Get("Idempotency-Key") {
					t.Errorf("keys %q and %q must be equal and not empty", first, request.Header.Get("Idempotency-Key"))
				}
				respondWith(http.StatusAccepted, `{"id": "m1"}`)(writer, request)
			})
		status, err := client.Publish(t.Context(), Publication{Sender: "s00/a"})
		if preferredIndex := client.policy.PlanRequest(0, 0, 0).Order[0]; err != nil || status.ID != "m1" || preferredIndex != 2 {
			t.Errorf("status is %+v with error %v from gateway %d, expected m1 from gateway 2", status, err, preferredIndex)
		}
	})
}

func TestClientLeavesAGatewayThatAnswersSlowlyButBeforeTheFailoverDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int32
		client := startGateways(t,
			func(writer http.ResponseWriter, request *http.Request) {
				if requestCount.Add(1) > 1 {
					staySilent(writer, request)
					return
				}
				time.Sleep(50 * time.Millisecond)
				respondWith(http.StatusAccepted, `{"id": "slow"}`)(writer, request)
			},
			respondWith(http.StatusAccepted, `{"id": "fast"}`))
		client.failoverDelay = time.Hour
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for _, expected := range []string{"slow", "fast", "fast"} {
			if status, err := client.Publish(ctx, Publication{Sender: "s00/a"}); err != nil || status.ID != expected {
				t.Fatalf("status is %+v with error %v, expected ID %s", status, err, expected)
			}
		}
	})
}

func TestAnUnknownPublishIsCancelledBeforeTheSendersNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var accepted []string
		ctx, cancel := context.WithCancel(t.Context())
		client := startGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if ctx.Err() == nil {
				cancel()
				staySilent(writer, request)
				return
			}
			body, _ := io.ReadAll(request.Body)
			if request.URL.Query().Has(cancelParameter) && strings.HasSuffix(string(body), fmt.Sprintf("%x", sha256.Sum256([]byte("reopen")))) {
				body = []byte("cancel reopen")
			}
			mutex.Lock()
			defer mutex.Unlock()
			accepted = append(accepted, string(body))
			respondWith(http.StatusAccepted, `{}`)(writer, request)
		})
		payload := []byte("reopen")
		if _, err := client.Publish(ctx, Publication{Sender: "s00/a", Payload: payload}); !errors.Is(err, ErrOutcomeUnknown) {
			t.Fatalf("error is %v, expected ErrOutcomeUnknown", err)
		}
		clear(payload)
		for _, next := range []Publication{{Sender: "s00/b", Payload: []byte("other")}, {Sender: "s00/a", Payload: []byte("close")}, {Sender: "s00/a", Payload: []byte("last")}} {
			if _, err := client.Publish(t.Context(), next); err != nil {
				t.Fatal(err)
			}
		}
		if expected := []string{"other", "cancel reopen", "close", "last"}; !slices.Equal(accepted, expected) {
			t.Errorf("order is %q, expected %q", accepted, expected)
		}
	})
}

func TestARejectionIsDefiniteAndNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int32
		client := startGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			respondWith(http.StatusInsufficientStorage, `{"detail": "full", "parameter": "retention"}`)(writer, request)
		})
		_, err := client.Publish(t.Context(), Publication{Sender: "s00/a"})
		if problem, _ := errors.AsType[*Problem](err); problem == nil || problem.Parameter != "retention" || errors.Is(err, ErrOutcomeUnknown) || requestCount.Load() != 1 {
			t.Errorf("error is %v after %d requests, expected the problem after 1", err, requestCount.Load())
		}
	})
}

func TestRefusedConnectionsAreADefiniteFailure(t *testing.T) {
	client, err := New(Config{Addresses: []string{testlock.ReserveAddress(t)}, RetryTimeout: time.Hour})
	if err == nil {
		_, err = client.Publish(t.Context(), Publication{Sender: "s00/a"})
	}
	if !errors.Is(err, ErrUnreachable) || errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("error is %v, expected only ErrUnreachable", err)
	}
}

func TestCopiesOfAMutationShareACallIDThatARetryDoesNot(t *testing.T) {
	// Two addresses have four routes, and each failover delay without an answer adds a copy.
	for _, expectedCopyCount := range []int{2, 3, 4} {
		synctest.Test(t, func(t *testing.T) {
			callIDs := make(chan string, 100)
			handler := func(writer http.ResponseWriter, request *http.Request) {
				callIDs <- request.Header.Get(CallIDHeader)
				if len(callIDs) < expectedCopyCount {
					staySilent(writer, request)
					return
				}
				respondWith(http.StatusUnprocessableEntity, `{"detail": "no targets", "final": true}`)(writer, request)
			}
			client := startGateways(t, handler, handler)
			var previousID string
			for range 2 {
				_, err := client.Publish(t.Context(), Publication{Sender: "s00/a", IdempotencyKey: "key"})
				if GetStatusCode(err) != http.StatusUnprocessableEntity || errors.Is(err, ErrOutcomeUnknown) {
					t.Fatalf("error is %v, expected a final rejection", err)
				}
				time.Sleep(time.Minute) // No copy may follow the answer.
				var actual []string
				for len(callIDs) > 0 {
					actual = append(actual, <-callIDs)
				}
				if actual[0] == "" || actual[0] == previousID || !slices.Equal(actual, slices.Repeat(actual[:1], expectedCopyCount)) {
					t.Fatalf("call IDs are %q, expected %d equal ones that differ from %q", actual, expectedCopyCount, previousID)
				}
				previousID = actual[0]
			}
		})
	}
}

func TestARefusedTokenDoesNotResolveAnEarlierCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startGateways(t, staySilent, respondWith(http.StatusUnauthorized, `{"detail": "expired"}`))
		if _, err := client.Publish(t.Context(), Publication{Sender: "s00/a"}); !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("error is %v, expected ErrOutcomeUnknown", err)
		}
	})
}

func TestAStreamResumesThroughTheNextGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasStreamed atomic.Bool
		client := startGateways(t,
			sendThenStaySilent(":\n\nevent: future\ndata: 1\n\nevent: progress\ndata: {\"pending\": 1}\n\nevent: progress\ndata: {\"pen"),
			func(writer http.ResponseWriter, request *http.Request) {
				if !hasStreamed.Load() {
					writer.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				sendThenStaySilent("event: progress\ndata: {\"pending\": 0}\n\nevent: end\ndata: {}\n\n")(writer, request)
			})
		var pendingCounts []int
		for event, err := range client.WatchPeers(t.Context(), "m1", WatchOptions{}) {
			hasStreamed.Store(true)
			if err != nil {
				t.Fatal(err)
			}
			pendingCounts = append(pendingCounts, event.Progress.Pending)
		}
		if actual := slices.Compact(pendingCounts); !slices.Equal(actual, []int{1, 0}) {
			t.Errorf("pending counts are %v, expected [1 0]", actual)
		}
	})
}

func TestCommentsDoNotRenewAClearance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			fmt.Fprint(writer, "event: clearance\ndata: {\"clear\": true, \"valid_for_ms\": 500}\n\n")
			for ; request.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				fmt.Fprint(writer, ":\n\n")
				_ = http.NewResponseController(writer).Flush()
			}
		})
		for clearance, err := range client.WatchClearance(t.Context(), "m1", "z01", LevelDelivered) {
			if err != nil {
				t.Fatal(err)
			} else if !clearance.Clear && clearance.Cause == CauseSilence {
				return
			}
		}
		t.Error("the watch ended without reporting silence")
	})
}

func TestDelayedEventsDoNotClearAZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int32
		client := startGateways(t, func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) > 1 {
				fmt.Fprint(writer, "event: clearance\ndata: {\"cause\": \"superseded\"}\n\nevent: end\ndata: {}\n\n")
				return
			}
			_ = http.NewResponseController(writer).Flush()
			for range 20 {
				time.Sleep(300 * time.Millisecond)
				fmt.Fprint(writer, "event: heartbeat\ndata: {\"clear\": true, \"valid_for_ms\": 250, \"elapsed_ms\": 10}\n\n")
				if http.NewResponseController(writer).Flush() != nil || request.Context().Err() != nil {
					return
				}
			}
		})
		for clearance, err := range client.WatchClearance(t.Context(), "m1", "z01", LevelDelivered) {
			if err != nil || clearance.Clear {
				t.Fatalf("clearance is %+v with error %v, expected that an event which expired in transit does not clear the zone", clearance, err)
			}
		}
	})
}

func TestPlainHTTPIsOnlyForLoopback(t *testing.T) {
	for address, expected := range map[string]string{
		"127.0.0.1:80": "http://127.0.0.1:80", "http://[::1]:80/": "http://[::1]:80", "gateway.example:80": "https://gateway.example:80",
		"http://192.0.2.1:80": "", "ftp://127.0.0.1": "", "": "",
	} {
		if actual, err := parseAddress(address); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("parseAddress(%q) is %q with error %v, expected %q", address, actual, err, expected)
		}
	}
}

func TestClientImportsOnlyTheStandardLibrary(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}").Output()
	const module = "github.com/kernwick/kernwick/"
	expected := []string{module + "client", module + "internal/base/boottime", module + "internal/base/hedge", module + "internal/base/monotonic"}
	if imports := slices.Sorted(strings.FieldsSeq(string(output))); err != nil || !slices.Equal(imports, expected) {
		t.Errorf("packages outside the standard library are %v with error %v, expected %v", imports, err, expected)
	}
}

func FuzzParseEvents(f *testing.F) {
	f.Add("event: peers\ndata: {}\n\n:\n\n")
	f.Fuzz(func(t *testing.T, text string) {
		if err := parseEvents(strings.NewReader(text), func(string, []byte) error { return nil }); err == nil {
			t.Error("a stream without an end event must be an error")
		}
	})
}
