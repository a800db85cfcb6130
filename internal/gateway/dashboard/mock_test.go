package dashboard_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/dashboard"
)

const (
	mockID = "s00~closures~1b2kq0c9x4f7m~42"
	markup = `<img id="injected" src="icon.svg"><b id="injected">text</b>`
)

// mockGateway serves 60 sites, and a closure in one with 633 devices.
type mockGateway struct {
	url string
	// isDelayed makes clearance events as old as they would be after waiting in a buffer.
	isDelayed    atomic.Bool
	delayedCount atomic.Int64
}

func serveJSON[T any](mux *http.ServeMux, path string, value T) {
	mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(value) })
}

func sendEvent[T any](writer http.ResponseWriter, name string, value T) {
	data, _ := json.Marshal(value)
	fmt.Fprintf(writer, "event: %s\ndata: %s\n\n", name, data)
	_ = http.NewResponseController(writer).Flush()
}

func buildSites() (list client.SiteList) {
	for i := range 60 {
		name := fmt.Sprintf("s%02d", i)
		list.Sites = append(list.Sites, client.Site{
			Name: name, Quorum: i != 41, Leader: name + "-gateway-0000", Zones: []string{"z01"}, Members: 633, Connected: 629,
			Voters: []client.Voter{{Reachable: true}, {Reachable: true}, {Name: name + "-gateway-0002", Reachable: i != 7}},
		})
	}
	list.Sites[50].Connected = 3
	return list
}

func buildMembers() (list client.MemberList) {
	for i := range 633 {
		list.Members = append(list.Members, client.Member{
			Name: fmt.Sprintf("s00-robot-%04d", i), Index: i, Zones: []string{fmt.Sprintf("z%02d", i%12)},
			Connection: client.Unreachable, LastSeenAt: time.Now().Add(-time.Duration(i) * time.Second),
		})
	}
	return list
}

func (g *mockGateway) newHandler() http.Handler {
	mux := http.NewServeMux()
	dashboard.Register(mux)
	counts := client.Counts{Total: 600, Delivered: 596, Pending: 3, Refused: 1}
	status := client.Status{
		ID: mockID, Sender: "s00/closures", Sequence: 42, Outcome: client.OutcomePending, Priority: "safety", Subject: "z01",
		Targets: counts, Required: counts, Sites: map[string]client.SiteCounts{"s00": {Targets: counts}}, AcceptedAt: time.Now(), ExpiresAt: time.Now(),
	}
	withMarkup := status
	withMarkup.ID, withMarkup.Subject = "other", markup
	serveJSON(mux, "/v1/sites", buildSites())
	mux.HandleFunc("GET /v1/members", func(writer http.ResponseWriter, request *http.Request) {
		list := buildMembers()
		list.Members[303].Removed = true
		if !request.URL.Query().Has("include_removed") {
			list.Members = slices.Delete(list.Members, 303, 304)
		}
		_ = json.NewEncoder(writer).Encode(list)
	})
	serveJSON(mux, "/v1/sites/{site}/artifacts", client.ArtifactList{Artifacts: []client.Artifact{}})
	serveJSON(mux, "/v1/messages", client.MessagePage{Messages: []client.Status{status, withMarkup}})
	serveJSON(mux, "/v1/messages/{id}", status)
	serveJSON(mux, "/v1/messages/{id}/peers", client.PeerPage{Peers: []client.Peer{{Name: "s00-robot-0300", Cause: client.CauseStorageFull}}})
	mux.HandleFunc("GET /v1/messages/{id}/events", func(writer http.ResponseWriter, _ *http.Request) {
		for _, group := range []client.PeerGroup{
			{PeerState: client.PeerState{State: client.StateDelivered}, Ranges: []client.IndexRange{{0, 299}, {304, 599}}},
			{PeerState: client.PeerState{State: client.StatePending}, Ranges: []client.IndexRange{{300, 302}}},
			{PeerState: client.PeerState{State: client.StateRefused, Reason: "version", Detail: markup}, Ranges: []client.IndexRange{{303, 303}}},
		} {
			group.Site = "s00"
			sendEvent(writer, client.EventPeers, group)
		}
		sendEvent(writer, client.EventProgress, client.Progress{})
		sendEvent(writer, client.EventEnd, struct{}{})
	})
	mux.HandleFunc("GET /v1/messages/{id}/clearance/events", g.streamClearance)
	mux.HandleFunc("GET /v1/sites/{site}/zones/events", g.streamZones)
	return requireReadToken(mux)
}

func answerAsGateway(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(client.AnswerToHeader, request.Header.Get(client.RequestIDHeader))
		next.ServeHTTP(writer, request)
	}
}

func startMockGateway(t *testing.T) *mockGateway {
	gateway := &mockGateway{}
	server := httptest.NewUnstartedServer(answerAsGateway(gateway.newHandler()))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	gateway.url = server.URL
	return gateway
}

func (g *mockGateway) streamClearance(writer http.ResponseWriter, request *http.Request) {
	clearance := client.Clearance{
		Clear: true, Total: 53, Blocking: []client.Blocker{}, ValidForMillis: 1000,
		Immobilized: []client.Override{{Name: "s00-robot-0301", Caller: "night-shift", Reason: markup}},
	}
	for startedAt := time.Now(); request.Context().Err() == nil; time.Sleep(client.HeartbeatInterval) {
		clearance.ElapsedMillis = time.Since(startedAt).Milliseconds()
		if g.isDelayed.Load() {
			time.Sleep(1200 * time.Millisecond)
			g.delayedCount.Add(1)
		}
		sendEvent(writer, client.EventHeartbeat, clearance)
	}
}

func openMockDashboard(t *testing.T) (*browser, *mockGateway) {
	b, gateway := startBrowser(t), startMockGateway(t)
	b.openPage(gateway.url + dashboard.Path + "#site=s00&message=" + mockID)
	b.signIn("token")
	b.waitForVerdict("clear")
	return b, gateway
}

func TestFullFleetFitsThePageAndMarkupStaysText(t *testing.T) {
	b, _ := openMockDashboard(t)
	b.waitForCount("#sites a", 60)
	b.waitForCount("#zones .cell", 633)
	b.waitForCount("#zones .delivered", 596)
	b.waitForText("#site-problems li", "s41: no quorum")
	b.waitForText("#missing", "disk is full")
	for _, selector := range []string{"#missing", "#messages", "#verdict-robots"} {
		b.waitForText(selector, markup)
	}
	b.waitForCount("#injected", 0)
	b.waitForCount(".stale", 0)
	b.saveScreenshot("fleet")
	for _, width := range []int64{1280, 400} {
		b.runActions(chromedp.EmulateViewport(width, 860))
		b.waitUntil("document.documentElement.scrollWidth <= innerWidth")
	}
	b.saveScreenshot("narrow")
}

func TestDelayedClearanceEventsNeverShowClear(t *testing.T) {
	b, gateway := openMockDashboard(t)
	gateway.isDelayed.Store(true)
	b.waitForVerdict("unknown")
	b.runActions(chromedp.Evaluate[chromedp.Void](`
		window.verdicts = [];
		new MutationObserver((records) => verdicts.push(...records.map((record) => record.oldValue), clearance.dataset.verdict))
			.observe(clearance, { attributeFilter: ["data-verdict"], attributeOldValue: true });`))
	for gateway.delayedCount.Load() < 3 {
		time.Sleep(client.HeartbeatInterval)
	}
	if verdicts := strings.Fields(evaluateExpression[string](b, "[...new Set(verdicts)].join(' ')")); len(verdicts) != 1 || verdicts[0] != "unknown" {
		t.Errorf("verdicts are %q, expected only unknown", verdicts)
	}
	gateway.isDelayed.Store(false)
	b.waitForVerdict("clear")
}

func TestHiddenTabShowsUnknownAtOnce(t *testing.T) {
	b, _ := openMockDashboard(t)
	b.runActions(chromedp.Evaluate[chromedp.Void](`
		document.addEventListener("visibilitychange", () => window.verdictWhenHidden ??= document.hidden && clearance.dataset.verdict);`))
	b.setWindowState("minimized")
	b.waitUntil("window.verdictWhenHidden === 'unknown'")
	b.setWindowState("normal")
	b.waitForVerdict("clear")
}

func TestFilesHaveAStrictContentSecurityPolicy(t *testing.T) {
	mux, response := http.NewServeMux(), httptest.NewRecorder()
	dashboard.Register(mux)
	mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, dashboard.Path, nil))
	policy := response.Header().Get("Content-Security-Policy")
	if response.Code != http.StatusOK || !strings.HasPrefix(policy, "default-src 'none'") || strings.Contains(policy, "unsafe") {
		t.Errorf("status is %d and policy is %q", response.Code, policy)
	}
}
