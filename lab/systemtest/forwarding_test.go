package systemtest

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	forwardedSiteCount = 12
	forwardedBytes     = 4 << 20
	// forwardingTime is what two copies take on an uplink of 20 Mbit/s, with a margin. The origin alone needs 18 s.
	forwardingTime = 5 * time.Second
)

// startForwardingFleet returns sites that have only gateways. s00 is the origin, and its links to the others are up.
func startForwardingFleet(t *testing.T, wanRate string) *testFleet {
	f := startFleet(t, fleetOptions{sites: slices.Repeat([]string{"{gateway: 3}"}, forwardedSiteCount), wanRate: wanRate, discardsLog: true})
	f.requireConfirmedWithin(settleTimeout, protocol.Publish{Sender: "s00/notices", To: "class=gateway"})
	f.Run(3 * time.Second) // Until then, a gateway grants only a part of its buffer.
	return f
}

func (f *testFleet) publishPatch(to string) message.ID {
	return f.publishMessage(protocol.Publish{Sender: "s00/maps", To: to, Priority: message.Bulk, Size: forwardedBytes})
}

func (f *testFleet) countWANBytes(site string) (count uint64) {
	for _, gateway := range f.listNodes(site + "-gateway") {
		count += f.GetCounters(gateway).WANPayloadBytes
	}
	return count
}

// countSentBytes returns a map that counts the bytes that each site sends to others from now on.
func (f *testFleet) countSentBytes() map[string]int {
	counts := map[string]int{}
	f.SetFilter(func(from, to *scenario.Node, data []byte) bool {
		if from.Site != to.Site {
			counts[from.Site] += len(data)
		}
		return true
	})
	return counts
}

// listForwarders returns the sites other than s00 that have sent a part of the patch, the one that has sent the most first.
func listForwarders(sentBytes map[string]int) (sites []string) {
	for site, count := range sentBytes {
		if site != "s00" && count > forwardedBytes/16 {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	slices.SortStableFunc(sites, func(a, b string) int { return sentBytes[b] - sentBytes[a] })
	return sites
}

func (f *testFleet) listGatewaysOutside(sites ...string) []string {
	return slices.DeleteFunc(f.listNodes(""), func(name string) bool { return slices.Contains(sites, name[:3]) })
}

func TestTargetSitesForwardALargePayloadAndNoOtherSiteGetsIt(t *testing.T) {
	t.Parallel()
	f := startForwardingFleet(t, "20Mbit")
	sentBytes := f.countSentBytes()
	f.waitUntilComplete(forwardingTime, f.publishPatch("site notin (s01,s07)"))
	for site, count := range sentBytes {
		if count > forwardedBytes*5/2 {
			t.Errorf("%s sent %d bytes, expected about two copies of %d", site, count, forwardedBytes)
		}
		var pulledBytes uint64
		for _, gateway := range f.listNodes(site) {
			pulledBytes += f.GetCounters(gateway).SentWANPayloadBytes
		}
		if pulledBytes > uint64(count) || pulledBytes+forwardedBytes/4 < uint64(count) {
			t.Errorf("%s counts %d payload bytes for other sites, and sent them %d bytes", site, pulledBytes, count)
		}
		limit := uint64(forwardedBytes * 101 / 100)
		if site == "s01" || site == "s07" {
			limit = forwardedBytes / 1000
		}
		if actual := f.countWANBytes(site); actual > limit {
			t.Errorf("%d payload bytes entered %s, expected at most %d", actual, site, limit)
		}
	}
}

func TestFailedForwarderDelaysNoOtherSite(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]scenario.Fault{
		"killed":    {Action: scenario.ActionKill},
		"paused":    {Action: scenario.ActionPause},
		"throttled": {Action: scenario.ActionThrottle, BytesPerSecond: 250_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startForwardingFleet(t, "20Mbit")
			sentBytes := f.countSentBytes()
			id := f.publishPatch("class=gateway")
			f.Run(time.Second)
			failed := listForwarders(sentBytes)[0]
			undo := f.Apply(fault, f.listNodes(failed)...)
			f.waitUntilDelivered(forwardingTime, id, f.listGatewaysOutside(failed)...)
			undo()
			f.waitUntilComplete(2*settleTimeout, id)
		})
	}
}

func TestSlowSitesDelayNoOtherSite(t *testing.T) {
	t.Parallel()
	f := startForwardingFleet(t, "20Mbit")
	slowSites := []string{"s01", "s02", "s03", "s04", "s05", "s06"}
	f.Apply(scenario.Fault{Action: scenario.ActionThrottle, BytesPerSecond: 250_000}, excludeNames(f.listNodes(""), f.listGatewaysOutside(slowSites...)...)...)
	f.waitUntilDelivered(forwardingTime+isolationLimit, f.publishPatch("class=gateway"), f.listGatewaysOutside(slowSites...)...)
}

// filterBetweenTargetSites applies isPassed to the datagrams between two sites other than s00.
func (f *testFleet) filterBetweenTargetSites(isPassed func(from *scenario.Node, size int) bool) {
	f.SetFilter(func(from, to *scenario.Node, data []byte) bool {
		return from.Site == to.Site || from.Site == "s00" || to.Site == "s00" || isPassed(from, len(data))
	})
}

func TestFastOriginServesSitesWhoseUplinksAreSlow(t *testing.T) {
	t.Parallel()
	const bytesPerSecond = 125_000
	f := startForwardingFleet(t, "200Mbit")
	idleAt := map[string]time.Duration{}
	f.filterBetweenTargetSites(func(from *scenario.Node, size int) bool {
		site := from.Site
		if idleAt[site] > f.Now()+50*time.Millisecond {
			return false
		}
		idleAt[site] = max(idleAt[site], f.Now()) + time.Duration(size)*time.Second/bytesPerSecond
		return true
	})
	f.waitUntilComplete(forwardingTime, f.publishPatch("class=gateway"))
}

func TestPayloadReachesSitesThatReachOnlyTheOrigin(t *testing.T) {
	t.Parallel()
	f := startForwardingFleet(t, "200Mbit")
	f.filterBetweenTargetSites(func(*scenario.Node, int) bool { return false })
	f.waitUntilComplete(forwardingTime, f.publishPatch("class=gateway"))
}

func TestForwardingSurvivesTheLossOfTheOriginsLeader(t *testing.T) {
	t.Parallel()
	f := startForwardingFleet(t, "20Mbit")
	id := f.publishPatch("class=gateway")
	f.Run(time.Second)
	leader := f.findLeader("s00")
	f.injectFault(scenario.ActionKill, leader)
	f.waitUntilDelivered(forwardingTime+isolationLimit, id, excludeNames(f.listNodes(""), leader)...)
}

func TestConcurrentPayloadsAreForwardedAtTheSameRate(t *testing.T) {
	t.Parallel()
	const count = 8
	f := startForwardingFleet(t, "20Mbit")
	template := protocol.Publish{Sender: "s00/maps", To: "class=gateway", Priority: message.Bulk, Size: 1 << 20}
	f.publishMany(count-1, template)
	f.waitUntilComplete(2*forwardingTime+isolationLimit, f.publishMessage(template))
}

func TestSitesKeepTheirTreeWhileTheOriginsUplinkIsCongested(t *testing.T) {
	t.Parallel()
	f := startForwardingFleet(t, "20Mbit")
	id := f.publishPatch("class=gateway")
	f.Run(time.Second)
	// Only small datagrams leave the origin, so its links stay up and no site gets a byte.
	f.SetFilter(func(from, to *scenario.Node, data []byte) bool {
		return from.Site != "s00" || to.Site == "s00" || len(data) < 300
	})
	f.Run(4 * time.Second)
	f.SetFilter(nil)
	f.waitUntilComplete(2*forwardingTime, id)
}
