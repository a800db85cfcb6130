package dashboard_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
)

const zoneEventsPath = "/v1/sites/{site}/zones/events"

// recordTilesScript appends the class of each tile that the page inserts to window.tileClasses.
const recordTilesScript = `{
	window.tileClasses = [];
	new MutationObserver((records) => tileClasses.push(...records.flatMap((record) => [...record.addedNodes].map((node) => node.className))))
		.observe(document.getElementById("zone-states"), { childList: true });
}`

func newZoneStream(getZone func() client.Clearance) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		for startedAt := time.Now(); request.Context().Err() == nil; time.Sleep(client.HeartbeatInterval) {
			zones := []client.ZoneState{{Closed: true, Clearance: getZone()}}
			sendEvent(writer, client.EventZones, client.ZoneStates{ValidForMillis: 1000, ElapsedMillis: time.Since(startedAt).Milliseconds(), Zones: zones})
		}
	}
}

func TestSlowLinkShowsASteadyUnknownWithItsCause(t *testing.T) {
	for _, delay := range []time.Duration{700 * time.Millisecond, time.Second} {
		var requestCount atomic.Int64
		b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{zoneEventsPath: func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			time.Sleep(delay)
			(&mockGateway{}).streamZones(writer, request)
		}}, recordTilesScript)
		apitest.WaitUntil(t, "the page has connected three times", func() bool { return requestCount.Load() >= 3 })
		if classes := evaluateExpression[[]string](b, "tileClasses"); len(classes) > 0 {
			t.Errorf("with a delay of %s the page has shown the tiles %q, expected none", delay, classes)
		}
		b.waitForText("#zones-note", "arrive too late")
	}
}

func TestZoneTileShowsEveryHolderAndRobotOrTheirCount(t *testing.T) {
	var robotCount atomic.Int64
	robotCount.Store(5)
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{zoneEventsPath: newZoneStream(func() client.Clearance {
		zone := client.Clearance{Zone: "z01", Cause: "positions_stale"}
		for index := range robotCount.Load() {
			zone.Blocking = append(zone.Blocking, client.Blocker{Name: fmt.Sprint("robot-", index), Cause: "positions_stale"})
		}
		for index := range 4 {
			zone.Holders = append(zone.Holders, client.Holder{Name: fmt.Sprint("door-", index), ClosureID: "c7", ClosedAt: time.Now()})
		}
		return zone
	})})
	b.waitForText("#zone-states li", "robot-0 has a lapsed position")
	b.waitForText("#zone-states", "door-3 (closure c7)")
	b.waitUntil(`(window.lists = [...document.querySelectorAll("#zone-states ul")]).length === 2 && lists.every((list) => list.scrollHeight <= list.clientHeight)`)
	robotCount.Store(30)
	b.waitForText("#zone-states", "30 robots in all")
}

func TestChangedVerdictIsInALiveRegion(t *testing.T) {
	var isClear atomic.Bool
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{zoneEventsPath: newZoneStream(func() client.Clearance {
		return client.Clearance{Zone: "z01", Clear: isClear.Load(), Blocking: []client.Blocker{}}
	})})
	b.waitForCount("#zone-states .not-clear", 1)
	isClear.Store(true)
	b.waitUntil(`document.querySelector("#zone-changes[role=status]")?.textContent === "z01: CLOSED, CLEAR."`)
}

func TestOpeningAMessageShowsItsDetailsAndKeepsTheZoneStream(t *testing.T) {
	const recordAbortScript = `{
		const originalFetch = fetch;
		window.zoneSignals = [];
		window.fetch = (url, options) => (url.includes("/zones/events") && zoneSignals.push(options.signal), originalFetch(url, options));
	}`
	b := openMockWith(t, "#site=s00", nil, recordAbortScript)
	b.runActions(chromedp.EmulateViewport(390, 500))
	b.waitForCount("#messages a", 2)
	// Both listeners run in one task, so no lapse can come between them.
	b.waitUntil(`!zoneSignals.at(-1).aborted`)
	b.runActions(chromedp.Evaluate[chromedp.Void](`{
		addEventListener("hashchange", () => window.countBefore = zoneSignals.length, { capture: true });
		addEventListener("hashchange", () => window.newStreamCount = zoneSignals.length - countBefore);
		const row = document.querySelector("#messages a");
		row.scrollIntoView();
		row.click();
	}`))
	b.waitUntil(`document.activeElement === message`)
	b.waitUntil(`Math.abs(message.getBoundingClientRect().top) < innerHeight && message.getBoundingClientRect().bottom > 0`)
	if count := evaluateExpression[int](b, "newStreamCount"); count != 0 {
		t.Errorf("the selection has started %d zone streams, expected 0", count)
	}
}

func TestFocusFollowsItsMessageAndTypedTextOutlastsAHiddenTab(t *testing.T) {
	var newCount atomic.Int64
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{"/v1/messages": func(writer http.ResponseWriter, _ *http.Request) {
		var page client.MessagePage
		for index := newCount.Load(); index >= 0; index-- {
			page.Messages = append(page.Messages, client.Status{ID: fmt.Sprint("m", index), Sender: "s00/closures"})
		}
		_ = json.NewEncoder(writer).Encode(page)
	}})
	b.waitForCount("#messages a", 1)
	b.runActions(chromedp.SetValue("#message-search", "s00/ma"), chromedp.Evaluate[chromedp.Void](`document.querySelector("#messages a").focus()`))
	newCount.Store(3)
	b.setWindowState("minimized")
	b.waitUntil("document.hidden")
	b.setWindowState("normal")
	b.waitForCount("#messages a", 4)
	b.waitUntil(`document.activeElement.href?.endsWith("message=m0")`)
	if text := evaluateExpression[string](b, `document.getElementById("message-search").value`); text != "s00/ma" {
		t.Errorf("search text = %q, expected what was typed", text)
	}
}
