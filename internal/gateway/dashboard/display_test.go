package dashboard_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/dashboard"
)

// openMockWith opens fragment on a mock gateway whose routes are replaced by those of overrides, evaluates scripts, and signs in.
func openMockWith(t *testing.T, fragment string, overrides map[string]http.HandlerFunc, scripts ...string) *browser {
	b, original, mux := startBrowser(t), (&mockGateway{}).newHandler(), http.NewServeMux()
	mux.Handle("/", original)
	for path, handle := range overrides {
		mux.HandleFunc("GET "+path, handle)
	}
	server := httptest.NewServer(answerAsGateway(mux))
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	b.openPage(server.URL + dashboard.Path + fragment)
	for _, script := range scripts {
		b.runActions(chromedp.Evaluate[chromedp.Void](script))
	}
	b.signIn("token")
	return b
}

func TestPayloadOfAClosureHasNoClearanceOfItsOwn(t *testing.T) {
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{"/v1/messages/{id}": func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(client.Status{ID: mockID, Sender: "s00/kernwick.closures", Subject: "z01", Sites: map[string]client.SiteCounts{"s00": {}}})
	}})
	b.waitForCount("#sites a", 60)
	b.runActions(chromedp.Evaluate[chromedp.Void](fmt.Sprintf(`void (location.hash = "site=s00&message=%s")`, mockID)))
	b.waitForCount("#zones .cell", 633)
	if evaluateExpression[bool](b, "clearance.checkVisibility()") {
		t.Error("the message has a clearance, expected only that of its zone")
	}
}

func TestAnswerOfAProxyIsNotShownAsTheFleetsState(t *testing.T) {
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{"/v1/sites": func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Del(client.AnswerToHeader)
		_ = json.NewEncoder(writer).Encode(buildSites())
	}})
	b.waitForText("#connection", "A proxy has answered")
	b.waitForCount("#sites a", 0)
}

func TestMembersThatANewLeaderHasNotHeardOfAreNotOffline(t *testing.T) {
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{"/v1/sites": func(writer http.ResponseWriter, _ *http.Request) {
		site := client.Site{Name: "s00", Quorum: true, Members: 20, ConnectionUnknown: 20, Voters: []client.Voter{}, Zones: []string{}}
		_ = json.NewEncoder(writer).Encode(client.SiteList{Sites: []client.Site{site}})
	}})
	b.waitForText("#site-summary", "20 not known yet")
	b.waitForCount("#sites a.bad, #sites a.warning", 0)
}

func TestStreamWhoseRequestWasDelayedIsReplaced(t *testing.T) {
	for _, delay := range []time.Duration{700 * time.Millisecond, 800 * time.Millisecond} {
		var requestCount atomic.Int64
		b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{"/v1/sites/{site}/zones/events": func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				time.Sleep(delay)
			}
			(&mockGateway{}).streamZones(writer, request)
		}})
		for deadline := time.Now().Add(20 * time.Second); requestCount.Load() < 2; time.Sleep(client.HeartbeatInterval) {
			if time.Now().After(deadline) {
				t.Fatalf("the page keeps a stream whose request waited for %s", delay)
			}
		}
		b.waitForCount("#zone-states .clear", 1)
	}
}

func TestPollIntervalIncludesTheWaitForAnAnswer(t *testing.T) {
	const answerDelay, pollInterval = 1800 * time.Millisecond, 2 * time.Second
	arrivals := make(chan time.Time, 100)
	openMockWith(t, "#site=s00", map[string]http.HandlerFunc{"/v1/sites": func(writer http.ResponseWriter, _ *http.Request) {
		arrivals <- time.Now()
		time.Sleep(answerDelay)
		_ = json.NewEncoder(writer).Encode(buildSites())
	}})
	shortest, previous := time.Hour, <-arrivals
	for range 3 {
		next := <-arrivals
		shortest, previous = min(shortest, next.Sub(previous)), next
	}
	if shortest >= answerDelay+pollInterval {
		t.Errorf("requests are %s apart, so each answer is stale before the next arrives", shortest)
	}
}

func TestZoneTileExplainsItsBlockersAndKeepsItsElements(t *testing.T) {
	b := openMockWith(t, "#site=s00", nil)
	b.waitForText("#zone-states .not-clear li", "s00-robot-0302 has not confirmed (unreachable, last seen 5 min ago)")
	b.waitUntil(`(window.list = document.querySelector("#zone-states .not-clear ul")) && (window.tile = list.parentElement) && (window.text = tile.innerText)`)
	b.waitUntil(`document.querySelector("#zone-states .not-clear") && document.querySelector("#zone-states .not-clear").innerText !== text`)
	// A lapse on a slow machine replaces the tile for a good reason.
	b.waitUntil(`list.isConnected && list.parentElement.innerText !== text ||
		!list.isConnected && void ((list = document.querySelector("#zone-states .not-clear ul") ?? list), (text = list.parentElement?.innerText))`)
}

func TestSilentSiteShowsNoMessagesOfAnother(t *testing.T) {
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{"/v1/messages": func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("site") != "s00" {
			<-request.Context().Done()
			return
		}
		_ = json.NewEncoder(writer).Encode(client.MessagePage{Messages: []client.Status{{ID: mockID, Sender: "s00/closures"}}})
	}})
	b.waitForCount("#messages a", 1)
	b.runActions(chromedp.Evaluate[chromedp.Void](`void (location.hash = "site=s41")`))
	b.waitForText("#message-scope", "s41")
	if count := evaluateExpression[int](b, "messages.children.length"); count != 0 {
		t.Errorf("site s41 has %d rows, expected none", count)
	}
}

func TestRemovedRobotAndDuplicateMarkTheirSite(t *testing.T) {
	list := buildSites()
	list.Sites[1].RemovedRobots, list.Sites[2].DuplicateIdentities = 1, []string{"s02-robot-0001"}
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{"/v1/sites": func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(list)
	}})
	b.waitForText("#site-problems", "s01: 1 robot removed but not declared off site")
	b.waitForText("#site-problems", "s02: several devices use the credentials of s02-robot-0001")
}

// recordPeerStreamsScript appends a peerStreamCycle to window.cycles for each peer stream. It passes the response to the page together
// with the first state, so the page needs only microtasks to handle both. Those precede the timer, however slow the browser is.
const recordPeerStreamsScript = `{
	const originalFetch = fetch, streamSignals = [];
	let previousStateAt = 0;
	window.cycles = [];
	window.fetch = async (url, options) => {
		if (url.includes("/events")) streamSignals.push(options.signal);
		if (!/messages\/[^/]+\/events/.test(url)) return originalFetch(url, options);
		const pauseMillis = performance.now() - previousStateAt;
		const response = await originalFetch(url, options), reader = response.body.getReader(), chunks = [];
		for (let text = ""; !text.includes("\n\n"); text += new TextDecoder().decode(chunks.at(-1))) chunks.push((await reader.read()).value);
		previousStateAt = performance.now();
		setTimeout(() => cycles.push({ pauseMillis, isClosed: options.signal.aborted, streamCount: streamSignals.filter((signal) => !signal.aborted).length }));
		return new Response(new ReadableStream({
			start: (controller) => chunks.forEach((chunk) => controller.enqueue(chunk)),
			pull: async (controller) => controller.enqueue((await reader.read()).value),
		}), response);
	};
}`

// peerStreamCycle describes the page at the end of the task in which a peer stream has delivered its first state.
type peerStreamCycle struct {
	// PauseMillis is the time from the previous stream's first state to this stream's request.
	PauseMillis float64 `json:"pauseMillis"`
	IsClosed    bool    `json:"isClosed"`
	StreamCount int     `json:"streamCount"`
}

// Over HTTP/1.1 a browser opens at most six connections to a gateway, for all its windows.
func TestTwoWindowsLeaveAConnectionForPolls(t *testing.T) {
	// The page's clock is coarse, so a pause of 500 ms can read slightly less.
	const connectionLimit, windowCount, cycleCount, minPauseMillis = 6, 2, 10, 499
	var streamCount atomic.Int64
	countStream := func(handle http.HandlerFunc) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			streamCount.Add(1)
			defer streamCount.Add(-1)
			handle(writer, request)
		}
	}
	gateway := &mockGateway{}
	b := openMockWith(t, "#site=s00&message="+mockID, map[string]http.HandlerFunc{
		"/v1/sites/{site}/zones/events":      countStream(gateway.streamZones),
		"/v1/messages/{id}/clearance/events": countStream(gateway.streamClearance),
		"/v1/messages/{id}/events": countStream(func(writer http.ResponseWriter, request *http.Request) {
			for request.Context().Err() == nil {
				sendEvent(writer, client.EventProgress, client.Progress{Pending: 1})
				select {
				case <-request.Context().Done():
				case <-time.After(client.HeartbeatInterval):
				}
			}
		}),
	}, recordPeerStreamsScript)
	b.waitForVerdict("clear")
	for index, lastIndex := 0, evaluateExpression[int](b, "cycles.length")+cycleCount; index < lastIndex; index++ {
		b.waitUntil(fmt.Sprintf("cycles[%d]", index))
		cycle := evaluateExpression[peerStreamCycle](b, fmt.Sprintf("cycles[%d]", index))
		if !cycle.IsClosed || cycle.StreamCount*windowCount >= connectionLimit || index > 0 && cycle.PauseMillis < minPauseMillis {
			t.Fatalf("cycle %d is %+v, expected a closed peer stream, at most 2 other streams and a pause of 500 ms", index, cycle)
		}
	}
	apitest.WaitUntil(t, "the gateway has a free connection", func() bool { return streamCount.Load()*windowCount < connectionLimit })
}
