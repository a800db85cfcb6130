package e2e

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"

	"github.com/kernwick/kernwick/client"
)

// BenchmarkZones times the zone requests through a gateway that does not lead, in a site of 375 robots.
// No device runs, so every robot of a closed zone blocks: the largest answers.
func BenchmarkZones(b *testing.B) {
	const zonePath, holderFlags = "/v1/sites/s00/zones/z03", " s00/z03 --holder door"
	f, ctx := startBenchmarkFleet(b, 1, 0), b.Context()
	_, follower := f.findRoles()
	f.selectGateway(follower)
	f.runCommandLine("kernwick sites settings s00 --class robot --zone-state --positions-never-lapse")
	closure := client.Closure{Site: "s00", Zone: "z03", Holder: "door"}
	measure := func(name, method string, prepare func() operation) {
		b.Run(name, func(b *testing.B) { f.measureRequests(b, method, prepare) })
	}
	for _, size := range []int{0, client.MaxZonePayloadBytes} {
		measure(fmt.Sprintf("close-%dB", size), http.MethodPut, func() operation {
			sized, commandLine := closure, "zones close --wait 0"+holderFlags
			if size > 0 {
				sized.Payload, commandLine = make([]byte, size), commandLine+" --payload payload"
			}
			return operation{target: zonePath + "/closures/door", commandLine: commandLine, body: sized.Payload, call: func() error { return getError(f.api.CloseZone(ctx, sized)) }}
		})
	}
	measure("release", http.MethodDelete, func() operation {
		result, err := f.api.CloseZone(ctx, closure)
		f.requireSuccess(err)
		release := client.Release{Site: closure.Site, Zone: closure.Zone, Holder: closure.Holder, ClosureID: result.ClosureID}
		return operation{
			target: zonePath + "/closures/door?closure_id=" + result.ClosureID, commandLine: "zones release --closure-id " + result.ClosureID + holderFlags,
			call: func() error { return f.api.ReleaseZone(ctx, release) },
		}
	})
	for _, holderCount := range []int{0, 64} {
		for index := range holderCount * benchmarkZoneCount {
			f.requireSuccess(getError(f.api.CloseZone(ctx, client.Closure{Site: "s00", Zone: formatZone(index % benchmarkZoneCount), Holder: rand.Text()})))
		}
		measure(fmt.Sprintf("clearance-%d-holders", holderCount), http.MethodGet, func() operation {
			return operation{target: zonePath + "/clearance", commandLine: "zones clearance s00/z03", call: func() error { return getError(f.api.GetZoneClearance(ctx, "s00", "z03", "")) }}
		})
		measure(fmt.Sprintf("list-%d-holders", holderCount*benchmarkZoneCount), http.MethodGet, func() operation {
			return operation{target: "/v1/sites/s00/zones", commandLine: "zones list s00", call: func() error { return getError(f.api.ListZones(ctx, "s00", "")) }}
		})
	}
}
