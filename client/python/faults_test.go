package python

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testcheck"
)

// A client whose calls must all succeed has longTimeout. One with shortTimeout needs only two exchanges on loopback within it.
const longTimeout, shortTimeout = time.Minute, 3 * time.Second

const successBody = `{"id": "m", "sequence": 1, "outcome": "pending", "threshold_count": 1, "closure_id": "own", "ticket": "t", "clear": false,
	"targets": {"total": 1, "delivered": 0, "pending": 1, "refused": 0}, "required": {"total": 1, "delivered": 0, "pending": 1, "refused": 0}}`

// change is one copy of a request that is no GET.
type change struct {
	method, callID, key string
	isCancellation      bool
}

// changeLog has the changes that the gateways of a test have got.
type changeLog struct {
	mutex   sync.Mutex
	changes []change
}

// listCalls returns the changes without their repetitions, in order of their first arrival.
func (l *changeLog) listCalls() (calls []change) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, arrived := range l.changes {
		if !slices.Contains(calls, arrived) {
			calls = append(calls, arrived)
		}
	}
	return calls
}

// startGateway returns the address of a gateway that leaves changes and streams to handle.
func (l *changeLog) startGateway(t *testing.T, handle http.HandlerFunc) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Kernwick-Answer-To", request.Header.Get("Kernwick-Request-Id"))
		if request.Method != http.MethodGet {
			l.mutex.Lock()
			l.changes = append(l.changes, change{
				request.Method, request.Header.Get(client.CallIDHeader), request.Header.Get("Idempotency-Key"), request.URL.Query().Has("cancel"),
			})
			l.mutex.Unlock()
		} else if !strings.HasSuffix(request.URL.Path, "/events") {
			writer.Header().Set(client.TicketHeader, "s00~old")
			succeed(writer, request)
			return
		}
		handle(writer, request)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL
}

// bindRefusingAddress returns the address of a socket that never listens. The listener with which
// testlock.ReserveAddress probes a port can outlive that call in a forked process, and accept a connection.
func bindRefusingAddress(t *testing.T) string {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(descriptor) })
	syscall.CloseOnExec(descriptor)
	testcheck.RequireNoError(t, syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, err := syscall.Getsockname(descriptor)
	testcheck.RequireNoError(t, err)
	return fmt.Sprintf("127.0.0.1:%d", address.(*syscall.SockaddrInet4).Port)
}

func succeed(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, successBody) }

func pause(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func reject(status int, isFinal bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", client.ProblemContentType)
		writer.WriteHeader(status)
		fmt.Fprintf(writer, `{"status": %d, "detail": "scripted", "final": %t}`, status, isFinal)
	}
}

func rejectBehindProxy(status int) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(client.ProxiedHeader, "true")
		reject(status, false)(writer, request)
	}
}

func answerAsProxy(status int) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Del("Kernwick-Answer-To")
		writer.WriteHeader(status)
		fmt.Fprint(writer, successBody)
	}
}

func truncateAnswer(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Length", "1000")
	fmt.Fprint(writer, "{")
}

// switchHandler returns a handler that runs first until the test calls advance, and then second.
func switchHandler(first, second http.HandlerFunc) (handler http.HandlerFunc, advance func()) {
	var isAdvanced atomic.Bool
	return func(writer http.ResponseWriter, request *http.Request) {
		if isAdvanced.Load() {
			second(writer, request)
		} else {
			first(writer, request)
		}
	}, func() { isAdvanced.Store(true) }
}

func TestChangeFailsOverAsOneCall(t *testing.T) {
	for name, fault := range map[string]http.HandlerFunc{
		"paused": pause, "503": reject(503, false), "maintenance page": answerAsProxy(200), "truncated answer": truncateAnswer,
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachClient(t, func(t *testing.T, start starter) {
				var faulty, healthy changeLog
				start(longTimeout, bindRefusingAddress(t), faulty.startGateway(t, fault), healthy.startGateway(t, succeed)).expectOutcome(t, done, "publish", "a")
				calls := healthy.listCalls()
				if len(calls) != 1 || calls[0].callID == "" || calls[0].key != "a" || slices.ContainsFunc(faulty.listCalls(), func(c change) bool { return c != calls[0] }) {
					t.Errorf("the healthy gateway got %+v and the faulty one %+v, expected copies of one call", calls, faulty.listCalls())
				}
			})
		})
	}
}

// closeThroughGateways runs a close with a refusing address and one gateway for each handler, and reports whether one of those has got a copy.
func closeThroughGateways(t *testing.T, start starter, timeout time.Duration, handlers []http.HandlerFunc) (actual outcome, isReceived bool) {
	addresses, logs := []string{bindRefusingAddress(t)}, make([]*changeLog, len(handlers))
	for index, handler := range handlers {
		logs[index] = new(changeLog)
		addresses = append(addresses, logs[index].startGateway(t, handler))
	}
	actual = start(timeout, addresses...)("close", "")
	return actual, slices.ContainsFunc(logs, func(log *changeLog) bool { return len(log.listCalls()) > 0 })
}

func TestOutcomeOfAChangeWithoutASuccess(t *testing.T) {
	for name, test := range map[string]struct {
		handlers []http.HandlerFunc
		expected outcome
	}{
		"refused connection":                  {nil, unavailable},
		"rejection":                           {[]http.HandlerFunc{reject(403, false)}, rejected},
		"overload":                            {[]http.HandlerFunc{reject(429, false)}, rejected},
		"silence":                             {[]http.HandlerFunc{pause}, unknown},
		"rejection of a proxy's copy":         {[]http.HandlerFunc{rejectBehindProxy(401)}, unknown},
		"missing permission behind a proxy":   {[]http.HandlerFunc{rejectBehindProxy(403)}, rejected},
		"rejection by a proxy":                {[]http.HandlerFunc{answerAsProxy(400)}, unknown},
		"rejection after a silent copy":       {[]http.HandlerFunc{pause, reject(403, false)}, unknown},
		"final rejection after a silent copy": {[]http.HandlerFunc{pause, reject(422, true)}, rejected},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachClient(t, func(t *testing.T, start starter) {
				timeout := shortTimeout
				if test.expected == rejected && name != "overload" {
					timeout = longTimeout
				}
				actual, isReceived := closeThroughGateways(t, start, timeout, test.handlers)
				// A stall of the machine can use up the timeout before any copy is sent. Only then is unavailable correct, and the close is repeated.
				for ; actual == unavailable && test.expected != unavailable && !isReceived && timeout < longTimeout; timeout *= 2 {
					actual, isReceived = closeThroughGateways(t, start, 2*timeout, test.handlers)
				}
				// A copy that is still open at the timeout makes any outcome unknown.
				if actual != test.expected && (name != "overload" || actual != unknown) {
					t.Errorf("the close ends as %q, expected %q", actual, test.expected)
				}
			})
		})
	}
}

func TestUnknownChangeIsCancelledBeforeTheNextOfItsScope(t *testing.T) {
	for first, second := range map[[2]string][2]string{{"publish", "a"}: {"publish", "b"}, {"release", "own"}: {"close", ""}} {
		t.Run(first[0], func(t *testing.T) {
			runWithEachClient(t, func(t *testing.T, start starter) {
				var log changeLog
				handler, advance := switchHandler(reject(503, false), succeed)
				run := start(shortTimeout, log.startGateway(t, handler))
				run.expectOutcome(t, unknown, first[0], first[1])
				run.expectOutcome(t, unavailable, second[0], second[1])
				if calls := log.listCalls(); slices.ContainsFunc(calls, func(c change) bool { return c.callID != calls[0].callID }) {
					t.Fatalf("a change was sent before the cancellation was answered: %+v", calls)
				}
				advance()
				run.expectOutcome(t, done, second[0], second[1])
				calls := log.listCalls()
				if len(calls) != 3 || !calls[1].isCancellation || calls[1].callID != calls[0].callID || calls[2].callID == calls[0].callID || calls[2].isCancellation {
					t.Errorf("the calls are %+v, expected the first, its cancellation and the second", calls)
				}
			})
		})
	}
}

func TestRepeatedReleaseLearnsTheOutcomeOfTheUnknownOne(t *testing.T) {
	runWithEachClient(t, func(t *testing.T, start starter) {
		var log changeLog
		handler, advance := switchHandler(reject(503, false), succeed)
		run := start(shortTimeout, log.startGateway(t, handler))
		run.expectOutcome(t, unknown, "release", "own")
		advance()
		run.expectOutcome(t, done, "release", "own")
		if calls := log.listCalls(); len(calls) != 1 {
			t.Errorf("the calls are %+v, expected one", calls)
		}
	})
}

// The second call cancels the first, which may have taken effect before.
func TestOutcomeStaysUnknownAfterACancellation(t *testing.T) {
	for first, second := range map[[2]string][2]string{{"publish", "a"}: {"publish", "b"}, {"release", "own"}: {"close", ""}} {
		t.Run(first[0], func(t *testing.T) {
			runWithEachClient(t, func(t *testing.T, start starter) {
				var log changeLog
				var handler atomic.Pointer[http.HandlerFunc]
				run := start(shortTimeout, log.startGateway(t, func(writer http.ResponseWriter, request *http.Request) { (*handler.Load())(writer, request) }))
				for _, step := range []struct {
					handler  http.HandlerFunc
					command  [2]string
					expected outcome
				}{
					{reject(503, false), first, unknown}, {succeed, second, done},
					{reject(401, false), first, unknown}, {reject(401, false), first, unknown},
					{reject(412, true), first, rejected}, {reject(401, false), first, rejected},
				} {
					handler.Store(&step.handler)
					run.expectOutcome(t, step.expected, step.command[0], step.command[1])
				}
				if calls := log.listCalls(); first[0] == "release" && len(calls) != 4 {
					t.Errorf("the calls are %+v, expected the release, its cancellation, the close, and one release with a new ID", calls)
				}
			})
		})
	}
}

func TestChangeHasATicketAndRenewsIt(t *testing.T) {
	for _, command := range []string{"publish", "close", "release"} {
		t.Run(command, func(t *testing.T) {
			runWithEachClient(t, func(t *testing.T, start starter) {
				var log changeLog
				start(longTimeout, log.startGateway(t, func(writer http.ResponseWriter, request *http.Request) {
					switch ticket := request.Header.Get(client.TicketHeader); ticket {
					case "s00~new":
						succeed(writer, request)
					case "s00~old":
						writer.Header().Set("Content-Type", client.ProblemContentType)
						writer.WriteHeader(http.StatusPreconditionFailed)
						fmt.Fprint(writer, `{"detail": "scripted", "parameter": "Kernwick-Ticket", "final": true, "ticket": "s00~new"}`)
					default:
						t.Errorf("the %s has the ticket %q", command, ticket)
						succeed(writer, request)
					}
				})).expectOutcome(t, done, command, "a")
			})
		})
	}
}

// clearEvent describes the events of a stream, each of which says that the zone is clear for 1 s.
type clearEvent struct {
	closureID string
	history   int
	// delay is the time for which each event waits on its way, and lead what the gateway's clock adds to elapsed_ms.
	delay, lead time.Duration
}

// serveEvents streams eventCount events, and comments while the first is delayed.
func (e clearEvent) serveEvents(eventCount int) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		receivedAt := time.Now()
		writer.Header().Set("Content-Type", "text/event-stream")
		for index := 0; request.Context().Err() == nil; index++ {
			elapsed := time.Since(receivedAt) - e.delay
			switch {
			case elapsed < 0:
				index--
				fmt.Fprint(writer, ":\n\n")
			case index < eventCount:
				fmt.Fprintf(writer, "event: heartbeat\ndata: {\"clear\": true, \"total\": 1, \"blocking\": [], \"holders\": [{\"name\": \"door\", \"closure_id\": %q}], "+
					"\"history\": \"s00=%d\", \"valid_for_ms\": 1000, \"elapsed_ms\": %d}\n\n", e.closureID, e.history, (elapsed + e.lead).Milliseconds())
			default:
				return
			}
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(100 * time.Millisecond)
		}
	}
}

var validEvent = clearEvent{closureID: "own", history: 2}

func TestWatchFailsOverToAGatewayThatRenewsIt(t *testing.T) {
	for name, fault := range map[string]http.HandlerFunc{
		"paused": pause, "503": reject(503, false), "maintenance page": answerAsProxy(200),
		"delayed events": clearEvent{closureID: "own", history: 2, delay: 1200 * time.Millisecond}.serveEvents(1000),
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachClient(t, func(t *testing.T, start starter) {
				var log changeLog
				start(longTimeout, log.startGateway(t, fault), log.startGateway(t, validEvent.serveEvents(1000))).expectOutcome(t, zoneClear, "watch", "own")
			})
		})
	}
}

func TestWatchIsNeverClearOnEventsThatDoNotCount(t *testing.T) {
	for name, event := range map[string]clearEvent{
		"delayed":            {closureID: "own", history: 2, delay: 1050 * time.Millisecond},
		"stopped own clock":  {closureID: "own", history: 2, lead: time.Hour},
		"another closure":    {closureID: "other", history: 2},
		"superseded history": {closureID: "own", history: 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachClient(t, func(t *testing.T, start starter) {
				var streamCount atomic.Int32
				run := start(longTimeout, new(changeLog).startGateway(t, func(writer http.ResponseWriter, request *http.Request) {
					switch {
					case request.Method != http.MethodGet:
						writer.Header().Set("Kernwick-History", "s00=2")
						succeed(writer, request)
					case streamCount.Add(1) <= 3:
						event.serveEvents(3)(writer, request)
					default:
						reject(401, false)(writer, request)
					}
				}))
				run.expectOutcome(t, done, "close", "")
				run.expectOutcome(t, rejected, "watch", "own")
			})
		})
	}
}
