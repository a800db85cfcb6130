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
)

func newJSONHandler[T any](getValue func() T) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(getValue()) }
}

func (b *browser) submitSearch(inputID, text string) {
	b.Helper()
	b.runActions(chromedp.WaitVisible("#"+inputID), chromedp.Evaluate[chromedp.Void](
		fmt.Sprintf(`{ const input = document.getElementById(%q); input.value = %q; input.form.requestSubmit(); }`, inputID, text)))
}

// checkWidths saves a screenshot for a desktop and for a phone, and requires that neither scrolls sideways.
func (b *browser) checkWidths(screenshotName string) {
	b.Helper()
	for _, width := range []int64{390, 1280} {
		b.runActions(chromedp.EmulateViewport(width, 800))
		b.waitUntil(fmt.Sprintf("innerWidth === %d && document.documentElement.scrollWidth <= innerWidth", width))
		b.saveScreenshot(fmt.Sprint(screenshotName, "-", width))
	}
	b.waitForCount("#injected", 0)
}

func buildReport() client.MemberReport {
	return client.MemberReport{
		Member: client.Member{
			Name: "s07-robot-0017", Site: "s07", Class: "robot", Zones: []string{"z01"}, Labels: map[string]string{"team": markup},
			Connection: client.Connected, Relay: "s07-gateway-0002", LastSeenAt: time.Now(), Version: "0.4.0",
		},
		Link:  &client.Link{Responsive: true, RoundTripMillis: 48.25, SentPackets: 400, LostPackets: 30, LossPeriodMillis: 45_000, BytesPerSecond: 25_000},
		Lease: client.Lease{State: client.LeaseGranted, AgeMillis: 200}, CertificateExpiresAt: time.Now().Add(10*24*time.Hour + time.Hour),
		Artifacts: []client.MemberArtifact{{Artifact: "s00/map", ArtifactPeer: client.ArtifactPeer{State: client.ArtifactFailed, Has: "v41", Assigned: "v42", Detail: markup}}},
		Pending: client.PendingMessages{Senders: []client.PendingSender{{
			Sender: "s00/maps", MinCount: 2000, MaxCount: 90_000, Next: "8", Messages: []client.PendingMessage{
				{
					ID: mockID, Sequence: 7, Priority: "bulk", Subject: markup, AcceptedAt: time.Now(), Cause: client.CauseTransferring,
					Progress: &client.PayloadProgress{DoneBytes: 1 << 20, TotalBytes: 4 << 20},
				},
				{ID: "other", Sequence: 8, Priority: "bulk", Size: 100, AcceptedAt: time.Now(), Cause: client.CauseBlocked, BlockedBy: mockID},
			},
		}}},
	}
}

func TestNameOfARobotInTheMessageSearchOpensItsPage(t *testing.T) {
	var isUnknown atomic.Bool
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{
		"/v1/members/s07-robot-0017": newJSONHandler(func() client.Member { return buildReport().Member }),
		"/v1/members/s07-robot-0017/report": newJSONHandler(func() client.MemberReport {
			report := buildReport()
			if isUnknown.Load() {
				report.Link, report.LinkUnknown, report.CertificateExpiresAt = nil, "relay s07-gateway-0002 did not answer", time.Time{}
				report.Pending = client.PendingMessages{Senders: []client.PendingSender{}, UnknownSites: []string{"s41"}}
			}
			return report
		}),
	})
	b.submitSearch("message-search", "closures")
	b.waitForText("#message-scope", "s00/closures")
	b.submitSearch("message-search", "s07-robot-0017")
	b.waitForText("#zone-scope", "s07")
	for _, text := range []string{"s07-gateway-0002", "48.3 ms", "7.5% of 400 packets", "200.0 kbit/s", "granted, age 0.2 s", "0.4.0", "in 10 days", markup} {
		b.waitForText("#member-facts", text)
	}
	for _, text := range []string{"1.00 MiB of 4.00 MiB", "Waiting for an earlier message (#7)", "2,000 to 90,000 in all", markup} {
		b.waitForText("#member-pending", text)
	}
	b.waitForText("#member-artifacts", markup)
	b.checkWidths("member")
	b.waitUntil(`member.offsetTop < document.getElementById("zones-panel").offsetTop`)
	b.submitSearch("member-search", "s07-robot-0017")
	b.waitUntil(`document.getElementById("member-search").value === ""`)

	isUnknown.Store(true)
	b.waitForText("#member-pending-unknown", "s41")
	b.waitForText("#member-link-note", "did not answer")
	b.waitUntil(`!/No message is pending|48\.3|10 days/.test(member.innerText)`)
}

func TestSiteTileCountsClosedAndBlockedZones(t *testing.T) {
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{"/v1/sites": newJSONHandler(func() client.SiteList {
		list := buildSites()
		list.Sites[3].ClosedZones, list.Sites[3].BlockedZones = []string{"z01", "z02"}, []string{"z02"}
		return list
	})})
	b.waitForText("#sites a:nth-child(4)", "s03 2 closed 1 blocked")
	b.waitForCount("#sites small", 2)
}

func TestArtifactShowsVersionsBySiteAndItsRollout(t *testing.T) {
	counts := client.ArtifactCounts{Total: 375, Current: 370, Pending: 3, Failed: 2}
	b := openMockWith(t, "#site=s00", map[string]http.HandlerFunc{
		"/v1/sites/s00/artifacts": newJSONHandler(func() client.ArtifactList {
			return client.ArtifactList{Artifacts: []client.Artifact{{Name: "s00/map", Devices: counts}}}
		}),
		"/v1/sites/s00/artifacts/map/peers": newJSONHandler(func() client.ArtifactStatus {
			return client.ArtifactStatus{Artifact: "s00/map", Devices: counts, Sites: []client.ArtifactSite{
				{Site: "s00", State: client.SiteSynchronized, Devices: counts, Versions: []client.VersionCount{{Version: "v41", Held: 5}, {Version: "v42", Held: 370, Assigned: 375}}},
				{Site: "s41", State: client.SiteUnknown, Detail: markup},
			}}
		}),
		"/v1/sites/s00/rollouts": newJSONHandler(func() client.RolloutList {
			return client.RolloutList{Rollouts: []client.Rollout{{
				ID: "r1", RolloutRequest: client.RolloutRequest{Artifact: "s00/map", Version: "v42", To: "class=robot"}, State: client.RolloutFailed,
				Detail: markup, Wave: 1, StartedAt: time.Now(),
				Progress: []client.Wave{{Selector: "site=s00", Devices: client.WaveCounts{Total: 375, Current: 370, Failed: 2, Offline: 3}}, {}},
			}}}
		}),
	})
	b.waitForText("#artifacts", "Rollout of v42: failed, wave 1 of 2")
	b.runActions(chromedp.Evaluate[chromedp.Void](`document.querySelector("#artifacts a").click()`))
	b.waitForText("#artifact-sites tr:first-child", "v41 × 5, v42 × 370")
	b.waitForText("#artifact-sites tr:last-child td:nth-child(2)", "unknown")
	b.waitForText("#artifact-summary", "1 of 2 sites unknown")
	b.waitForText("#rollouts", "370 of 375 current, 2 failed, 3 offline")
	b.waitForText("#rollouts", markup)
	b.waitForText("#artifact-missing", "kernwick artifacts status s00/map --missing")
	b.checkWidths("artifact")
}

func TestMessageListsTheFailuresOfApplications(t *testing.T) {
	b := openMockWith(t, "#site=s00&message="+mockID, map[string]http.HandlerFunc{
		"/v1/messages/{id}": newJSONHandler(func() client.Status {
			return client.Status{ID: mockID, Sender: "s00/maps", FailedResults: 3, Sites: map[string]client.SiteCounts{"s00": {}}}
		}),
		"/v1/messages/{id}/peers": func(writer http.ResponseWriter, request *http.Request) {
			page := client.PeerPage{Peers: []client.Peer{}}
			if request.URL.Query().Has("has_result") {
				page.Peers = []client.Peer{
					{Name: "s00-robot-0001", Site: "s00", Result: &client.Result{Code: "E17", Detail: markup}},
					{Name: "s00-robot-0002", Site: "s00", Result: &client.Result{Code: "E18", DetailOmitted: true}},
				}
			}
			_ = json.NewEncoder(writer).Encode(page)
		},
	})
	b.waitForText("#results", markup)
	b.waitForText("#results", "Only the audit log")
	b.waitForText("#results-count", "2 of 3 shown")
	b.checkWidths("results")
}
