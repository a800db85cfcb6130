package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// payloadShare is the part of a rate that is left after packet headers, control frames and the standby relay's share.
const payloadShare = 0.8

// arrival is a message that is ready to be sent into a target site.
type arrival struct {
	siteSummary
	at time.Duration
	// latency is the time that its payload and its receipts spend between the sender's ledger and the relays of the site.
	latency  time.Duration
	isRemote bool
	// wanBulkTime is how long it has waited for bulk messages on the WAN, itself included.
	wanBulkTime time.Duration
}

// listArrivals returns the messages to site, ordered by the time at which their sender's order, the quorums and the routes let them leave.
func (c *Checker) listArrivals(site int) (arrivals []arrival) {
	for sender, history := range c.senders {
		origin, remaining := c.plan.Senders[sender].Site, history.bySite[site]
		if len(remaining) == 0 {
			continue
		}
		commitTime, wanRoundTrip := c.computeCommitTime(origin), c.computeWANRoundTrip(origin, site)
		var acceptedAt, readyAt time.Duration
		for _, sent := range history.attempted {
			committedAt := c.skipIntervals(sent.publish.At, c.health.outages[origin]) + commitTime
			needsTargetLedger := sent.publish.Zone != scenario.AnyZone && sent.publish.Site != origin
			if needsTargetLedger {
				committedAt += c.computeWANRoundTrip(origin, sent.publish.Site) + c.computeCommitTime(sent.publish.Site)
			}
			acceptedAt = max(acceptedAt, committedAt)
			if len(remaining) == 0 || remaining[0].summary != sent {
				// Only the site's ledger can tell that a message to one of its zones has no target.
				if needsTargetLedger && sent.publish.Site == site && sent.id != "" {
					readyAt = c.skipIntervals(max(readyAt, acceptedAt), c.health.outages[site])
				}
				continue
			}
			readyAt = max(readyAt, acceptedAt)
			if origin != site {
				obstacles := slices.Concat(c.health.partitions[origin], c.health.partitions[site])
				if needsTargetLedger {
					obstacles = append(obstacles, c.health.outages[site]...)
				}
				readyAt = c.skipIntervals(readyAt, obstacles) + c.computeFanOutTime(sent.publish)
			}
			arrivals = append(arrivals, arrival{siteSummary: remaining[0], at: readyAt, latency: wanRoundTrip + commitTime, isRemote: origin != site})
			remaining = remaining[1:]
		}
	}
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return arrivals
}

// skipIntervals returns the first instant from at on that is in none of obstacles, or the end of the run.
func (c *Checker) skipIntervals(at time.Duration, obstacles intervals) time.Duration {
	for at < c.timeline.End {
		index := slices.IndexFunc(obstacles, Interval{at, at}.Overlaps)
		if index < 0 {
			break
		}
		at = min(obstacles[index].End, c.timeline.End) + 1
	}
	return at
}

// computeCommitTime returns the time of one request to the ledger of site: a round trip to its leader, one to its slowest voter, and a sync.
func (c *Checker) computeCommitTime(site int) (commitTime time.Duration) {
	voters := c.timeline.Voters[site]
	for _, change := range c.timeline.VoterChanges {
		if change.Site == site {
			voters = slices.Concat(voters, change.Voters)
		}
	}
	for _, index := range voters {
		voter := &c.scenario.Nodes[index]
		roundTrip := c.computeRoundTrip(voter.Class)
		if voter.SiteIndex != site {
			roundTrip += 2 * c.scenario.WAN.Latency
		}
		commitTime = max(commitTime, 2*roundTrip+c.computeSyncTime(voter.Class))
	}
	return commitTime
}

// computeRoundTrip returns the mean round trip time between a node of class and a gateway of its site.
func (c *Checker) computeRoundTrip(class *scenario.Class) time.Duration {
	gateway := c.scenario.FindClass(scenario.GatewayClass)
	return 2*(class.Latency+gateway.Latency+c.scenario.NoiseLatency) + class.Jitter + gateway.Jitter
}

func (c *Checker) computeSyncTime(class *scenario.Class) time.Duration {
	return class.Fsync + c.scenario.NoiseSyncTime
}

func (c *Checker) computeWANRoundTrip(fromSite, toSite int) time.Duration {
	if fromSite == toSite {
		return 0
	}
	return 2 * (c.scenario.WAN.Latency + c.scenario.NoiseLatency)
}

// computeFanOutTime returns how long the sender's WAN uplink carries the copies of publish for all target sites but one.
func (c *Checker) computeFanOutTime(publish *scenario.Publish) time.Duration {
	if publish.Site != scenario.AnySite {
		return 0
	}
	return time.Duration(float64(len(c.scenario.Sites)-2) * float64(publish.Size) / c.computeWANRate() * float64(time.Second))
}

func (c *Checker) computeWANRate() float64 {
	return computePayloadRate(c.scenario.WAN.BytesPerSecond, c.scenario.WAN.Loss)
}

// computePayloadRate returns the payload bytes per second of a link. A bytesPerSecond of 0 means no cap.
func computePayloadRate(bytesPerSecond uint64, loss float64) float64 {
	if bytesPerSecond == 0 {
		return math.Inf(1)
	}
	return float64(bytesPerSecond) * (1 - loss) * payloadShare
}

// computeLinkRate returns the payload bytes per second of the link of node at one instant, which is 0 during most faults.
func (c *Checker) computeLinkRate(node *scenario.Node, at time.Duration) float64 {
	bytesPerSecond := node.Class.BytesPerSecond
	// P3 allows one buffer per round trip.
	if roundTrip := c.computeRoundTrip(node.Class); roundTrip > 0 {
		bytesPerSecond = min(bytesPerSecond, uint64(float64(node.Class.BufferBytes)/roundTrip.Seconds()))
	}
	for _, fault := range c.health.nodeFaults[node.Index] {
		switch {
		case !fault.Overlaps(Interval{at, at}):
		case fault.Action != scenario.ActionThrottle || fault.BytesPerSecond == 0:
			return 0
		default:
			bytesPerSecond = min(bytesPerSecond, fault.BytesPerSecond)
		}
	}
	return computePayloadRate(bytesPerSecond, node.Class.Loss)
}

// computeReceiveRate is computeLinkRate less the bursts of loss, which drop only the datagrams to a node.
func (c *Checker) computeReceiveRate(node *scenario.Node, at time.Duration) float64 {
	rate := c.computeLinkRate(node, at)
	if outageTime := c.scenario.NoiseOutageTime; outageTime > 0 && at < c.scenario.Duration {
		return 1 / (1/rate + outageTime.Seconds()/float64(node.Class.MTU))
	}
	return rate
}

// computeRelayRate returns the payload bytes per second that the relays of site, and those of other sites, can send to its nodes.
func (c *Checker) computeRelayRate(site int, at time.Duration) (rate float64) {
	nodes := c.scenario.ListSiteNodes(site)
	for index := range nodes {
		if nodes[index].Class.IsRelay {
			rate += c.computeLinkRate(&nodes[index], at)
		}
	}
	if len(c.scenario.Sites) > 1 && !c.health.partitions[site].overlaps(Interval{at, at}) {
		return max(rate, c.computeWANRate())
	}
	return rate
}
