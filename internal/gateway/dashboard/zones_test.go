package dashboard_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/dashboard"
)

func requireReadToken(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") == "Bearer publisher" {
			http.Error(writer, `{"detail": "token lacks the action read"}`, http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	}
}

func (g *mockGateway) streamZones(writer http.ResponseWriter, request *http.Request) {
	holders := []client.Holder{{Name: "door-1", Reason: markup, ClosedAt: time.Now()}}
	states := client.ZoneStates{ValidForMillis: 1000, Zones: []client.ZoneState{
		{Clearance: client.Clearance{Zone: "z00", Clear: true}},
		{Closed: true, Clearance: client.Clearance{Zone: "z01", Clear: true, Total: 31, Holders: holders}},
		{Closed: true, Clearance: client.Clearance{Zone: "z02", Total: 12, Holders: holders, Blocking: []client.Blocker{{Name: "s00-robot-0302", Cause: "pending"}}}},
	}}
	for startedAt := time.Now(); request.Context().Err() == nil && !g.isDelayed.Load(); time.Sleep(client.HeartbeatInterval) {
		states.ElapsedMillis = time.Since(startedAt).Milliseconds()
		sendEvent(writer, client.EventZones, states)
	}
}

func TestPageOpensOnZonesAndOnlyAClosedZoneIsGreen(t *testing.T) {
	b, gateway := startBrowser(t), startMockGateway(t)
	b.openPage(gateway.url + dashboard.Path)
	b.signIn("publisher")
	b.waitForText("#sign-in-error", "read")
	b.signIn("token")
	b.waitForText("#zone-states .not-clear:first-child li", "s00-robot-0302")
	b.waitForText("#zone-states .clear", "door-1")
	b.waitForText("#zone-states .open", "z00")
	b.waitForText("#site-problems", "s50: 630 of 633 members are offline")
	b.saveScreenshot("zones")
	b.runActions(chromedp.EmulateViewport(390, 700))
	b.waitUntil("document.querySelector('#zone-states .not-clear').getBoundingClientRect().bottom < innerHeight")
	// Open zones share a row, so that 15 of them do not push the sites' problems off the screen.
	b.waitUntil("document.querySelector('#zone-states .open').offsetWidth < document.querySelector('#zone-states .clear').offsetWidth / 2")
	b.saveScreenshot("zones-narrow")
	gateway.isDelayed.Store(true)
	b.waitForCount("#zone-states .unknown", 3)
}

func TestMessageListKeepsFocusFilterAndGatewayTime(t *testing.T) {
	b, _ := openMockDashboard(t)
	b.waitForText("#missing", "s00-robot-0303")
	b.runActions(chromedp.EmulateViewport(390, 700), chromedp.Evaluate[chromedp.Void](`
		const readTime = Date.now;
		Date.now = () => readTime() + 36e6;
		window.focusedRow = document.querySelector("#messages a");
		window.rowText = focusedRow.innerText;
		focusedRow.focus({ focusVisible: true });`))
	b.waitUntil("document.activeElement === focusedRow && focusedRow.innerText !== rowText")
	b.waitForText("#messages a", "s ago")
	b.waitForText("#messages-held", "Paused")
	b.waitUntil("[...missing.querySelectorAll('td')].every((cell) => cell.getBoundingClientRect().right <= innerWidth)")
	b.runActions(chromedp.SetValue("#message-search", "s03/maps"), chromedp.Evaluate[chromedp.Void](`document.forms["message-filter"].requestSubmit()`))
	b.waitUntil("location.hash === '#site=s03&sender=s03%2Fmaps'")
	b.runActions(chromedp.Evaluate[chromedp.Void](`document.querySelector("#sites a").click()`))
	b.waitForText("#message-scope", "s00")
}
