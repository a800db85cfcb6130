package dashboard_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kernwick/kernwick/client"
)

func TestLiveRegionKeepsNoVerdictOfAnEndedStream(t *testing.T) {
	var isDown atomic.Bool
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{zoneEventsPath: func(writer http.ResponseWriter, request *http.Request) {
		if isDown.Load() {
			http.Error(writer, `{"status": 503, "detail": "run kernwick sites recover s00 --accept-data-loss"}`, http.StatusServiceUnavailable)
			return
		}
		newZoneStream(func() client.Clearance { return client.Clearance{Zone: "z01", Clear: true} })(writer, request)
	}})
	const announcement = `document.getElementById("zone-changes").textContent`
	b.waitUntil(announcement + ` === "z01: CLOSED, CLEAR."`)
	isDown.Store(true)
	b.runActions(chromedp.Evaluate[chromedp.Void](`void (location.hash = "site=s01")`))
	b.waitForText("#zones-note", "An administrator sees the cause")
	b.waitUntil("!" + announcement + `.includes("CLEAR")`)
}

func TestTextsStateOnlyWhatTheGatewayReports(t *testing.T) {
	b := openMockWith(t, "#site=s00&member=r1", map[string]http.HandlerFunc{
		"/v1/sites": newJSONHandler(func() client.SiteList {
			return client.SiteList{Sites: []client.Site{{Name: "s00", Quorum: true, Voters: []client.Voter{{Name: "g0", Reachable: true, Recovering: true}, {Name: "g1"}}}}}
		}),
		"/v1/messages": newJSONHandler(func() client.MessagePage { return client.MessagePage{Messages: []client.Status{}} }),
		"/v1/members/r1/report": newJSONHandler(func() client.MemberReport {
			report := buildReport()
			report.Member.Site, report.Member.Removed = "s00", true
			report.Member.Immobilized = &client.Override{Caller: "night-shift", Until: time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)}
			return report
		}),
		zoneEventsPath: newZoneStream(func() client.Clearance {
			return client.Clearance{
				Zone: "z01", Blocking: []client.Blocker{{Name: "r1", Cause: "removed"}},
				Parked: []client.Parking{{Name: "r2", Caller: "day-shift"}}, Immobilized: []client.Override{{Name: "r3", Caller: "day-shift"}},
			}
		}),
	})
	for _, expected := range [][2]string{
		{"#site-problems", "may still lack data: g0"}, {"#site-problems", "does not hear: g1"},
		{"#zone-states", "r2 counts because day-shift parked it"}, {"#zone-states", "r3 counts because day-shift declared it immobilized"},
		{"#member-facts", "not declared, so a robot blocks every zone"}, {"#member-facts", "until 2030-01-02 03:04:05 UTC"},
		{"#member-blocks", "It blocks z01"}, {"#messages-note", "listed under that site"},
	} {
		b.waitForText(expected[0], expected[1])
	}
}

func TestFocusFollowsABlockingRobotAndReturnsFromItsPage(t *testing.T) {
	var hasSecondBlocker atomic.Bool
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{zoneEventsPath: newZoneStream(func() client.Clearance {
		blocking := []client.Blocker{{Name: "r1", Cause: "pending"}, {Name: "r2", Cause: "pending"}}
		if !hasSecondBlocker.Load() {
			blocking = blocking[1:]
		}
		return client.Clearance{Zone: "z01", Blocking: blocking}
	})})
	const hasFocus = `document.activeElement.href?.endsWith("r2")`
	b.waitUntil(`(document.querySelector("#zone-states a")?.focus(), ` + hasFocus + `)`)
	hasSecondBlocker.Store(true)
	b.waitUntil(`document.querySelectorAll("#zone-states a").length === 2 && ` + hasFocus)
	b.waitUntil(hasFocus + ` && (document.activeElement.click(), true)`)
	b.waitUntil(`document.activeElement === member`)
	b.runActions(chromedp.Evaluate[chromedp.Void](`history.back()`))
	b.waitUntil(hasFocus)
}

func TestRowOfAMissingDeviceOutlastsAChangeOfItsAge(t *testing.T) {
	b := openMockWith(t, "#site=s00&message="+mockID, map[string]http.HandlerFunc{"/v1/members": newJSONHandler(func() client.MemberList {
		list := buildMembers()
		list.Members[300].LastSeenAt = time.Now().Add(-time.Duration(time.Now().UnixMilli()%97) * time.Second)
		return list
	})})
	b.waitUntil(`window.row?.isConnected ? row.innerText !== rowText :
		void ((window.row = [...missing.rows].find((row) => /0300.*disk is full/s.test(row.innerText))), (window.rowText = row?.innerText))`)
}

func TestBlockedZonesAreShownOnlyForTheBlockingRobot(t *testing.T) {
	b := openMockWith(t, "#site=s00&member=r1", map[string]http.HandlerFunc{zoneEventsPath: newZoneStream(func() client.Clearance {
		return client.Clearance{Zone: "z01", Blocking: []client.Blocker{{Name: "r1", Cause: "pending"}}}
	})})
	b.waitForText("#member-blocks", "It blocks z01")
	b.runActions(chromedp.Evaluate[chromedp.Void](`
		addEventListener("hashchange", () => (window.firstText = document.getElementById("member-blocks").textContent), { once: true });
		void (location.hash = "site=s00&member=r2")`))
	b.waitUntil(`window.firstText === ""`)
	b.runActions(chromedp.Evaluate[chromedp.Void](`void (location.hash = "site=s00&member=s00/r1")`))
	b.waitForText("#member-blocks", "It blocks z01")
	// Each state rewrites the note, so an empty note shows that a state has followed the selection.
	b.runActions(chromedp.Evaluate[chromedp.Void](`
		addEventListener("hashchange", () => (window.note = document.getElementById("zones-note")).append("no state yet"), { once: true });
		void (location.hash = "site=s00&member=s01/r1")`))
	b.waitUntil(`window.note?.textContent === "" && document.getElementById("member-blocks").textContent === ""`)
}

func TestUnknownArtifactIsNotReportedAsAnUnknownMember(t *testing.T) {
	writeNotFound := func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"status": 404, "parameter": "name", "detail": "absent does not exist"}`, http.StatusNotFound)
	}
	b := openMockWith(t, "#site=s00&artifact=s00/absent&member=absent", map[string]http.HandlerFunc{
		"/v1/sites/s00/artifacts/absent/peers": writeNotFound, "/v1/members/absent/report": writeNotFound,
	})
	b.waitForText("#artifact-error", "absent does not exist")
	b.waitForText("#member-error", "No member has this name")
}
