package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// The CPU time of each kind of work (journal/measurements/several-machines.md). Only the ratios matter.
const (
	// remoteDeviceFactor is how much more a device costs its machine if its gateways are on another.
	remoteDeviceFactor = 2
	// bytesPerDelivery is the payload size that costs as much as a further delivery.
	bytesPerDelivery = 4096
)

// siteLoads has the expected CPU time of each site in a run, in nanoseconds. Integers give the same result on every architecture.
type siteLoads struct {
	devices, gateways []int64
	// clients counts the requests of the site's senders.
	clients       []int64
	gatewayCounts []int
}

// listSitesByLoad returns the indexes of the sites, the busiest first.
func (l *siteLoads) listSitesByLoad() []int {
	sites := make([]int, len(l.devices))
	for site := range sites {
		sites[site] = site
	}
	slices.SortStableFunc(sites, func(a, b int) int { return cmp.Compare(l.devices[b]+l.gateways[b], l.devices[a]+l.gateways[a]) })
	return sites
}

// estimateSiteLoads applies the costs to the scenario's plan.
func estimateSiteLoads(spec *scenario.Scenario) siteLoads {
	siteCount, seconds := len(spec.Sites), max(1, int64(spec.Duration/time.Second))
	loads := siteLoads{make([]int64, siteCount), make([]int64, siteCount), make([]int64, siteCount), make([]int, siteCount)}
	// byteCounts has what one node of a class gets, with bytesPerDelivery added for each message.
	type audience struct {
		class string
		scenario.Destination
	}
	plan, byteCounts := spec.BuildPlan(), map[audience]int64{}
	for _, publish := range slices.Concat(plan.Publishes, plan.Closures) {
		traffic, senderSite := &spec.Traffic[publish.Traffic], plan.Senders[publish.Sender].Site
		loads.clients[senderSite]++
		loads.gateways[senderSite] += int64(gatewayCostPerPublish)
		if traffic.RequiresZone {
			publish.Zone = scenario.AnyZone
		}
		for _, class := range traffic.Classes {
			byteCounts[audience{class, publish.Destination}] += bytesPerDelivery + int64(publish.Size)
		}
	}
	for _, node := range spec.Nodes {
		site := node.SiteIndex
		getByteCount := func(site, zone int) int64 {
			return byteCounts[audience{node.Class.Name, scenario.Destination{Site: site, Zone: zone}}]
		}
		deliveryCount := (getByteCount(scenario.AnySite, scenario.AnyZone) + getByteCount(site, scenario.AnyZone) + getByteCount(site, node.ZoneIndex)) / bytesPerDelivery
		loads.gateways[site] += deliveryCount * int64(gatewayCostPerDelivery)
		if node.IsGateway() {
			loads.gateways[site] += seconds * int64(idleGatewayCostPerSecond)
			loads.gatewayCounts[site]++
		} else {
			loads.devices[site] += seconds*int64(idleDeviceCostPerSecond) + deliveryCount*int64(deviceCostPerDelivery)
		}
	}
	return loads
}
