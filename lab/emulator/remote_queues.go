package emulator

import (
	"net/netip"
	"sort"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// divideRadios gives this machine the share of each site's radio that it has of the site's robots.
// The radio's stages run on the robot's machine, so the sum over all machines never exceeds the rate.
func (s *SharedState) divideRadios() {
	localCounts, totalCounts := make([]uint64, len(s.Sites)), make([]uint64, len(s.Sites))
	for index := range s.Nodes {
		node := &s.Nodes[index]
		if !node.IsOnRadio {
			continue
		}
		totalCounts[node.Site]++
		if int(s.Statuses[index].machine) == s.Machine {
			localCounts[node.Site]++
		}
	}
	for index := range s.Sites {
		if site := &s.Sites[index]; site.RadioBytesPerSecond > 0 && localCounts[index] > 0 {
			site.RadioBytesPerSecond = max(1, site.RadioBytesPerSecond*localCounts[index]/totalCounts[index])
		}
	}
}

// A gateway reports its usage of a WAN queue when that reaches wanUsageStep of the queue's time, or maxUsageBytes.
const (
	maxUsageBytes = 1 << 20
)

// wanUsage counts what a gateway has passed through the WAN queues of its site and not yet reported. Each machine
// has a replica of those queues, and adds the usage that the site's gateways on other machines report.
type wanUsage struct {
	// peers has the addresses of those gateways.
	peers []netip.AddrPort
	// Transport.mutex protects egressBytes, and ingressBytes belongs to the goroutine that calls Receive.
	egressBytes, ingressBytes uint32
}

func (t *Transport) listWANPeers() (peers []netip.AddrPort) {
	nodes, self := t.state.Nodes, &t.state.Nodes[t.index]
	if !self.IsGateway || t.state.WAN.BytesPerSecond == 0 {
		return nil
	}
	first := sort.Search(len(nodes), func(index int) bool { return nodes[index].Site >= self.Site })
	for index := first; index < len(nodes) && nodes[index].Site == self.Site; index++ {
		if nodes[index].IsGateway && t.isRemote(uint32(index)) {
			peers = append(peers, t.state.Statuses[index].getAddress())
		}
	}
	return peers
}

// countWANUsage counts a datagram that has passed the stage of the queue that kind names.
func (t *Transport) countWANUsage(transit *Transit, kind remoteKind) {
	if len(t.wanUsage.peers) == 0 || t.state.Nodes[transit.From].Site == t.state.Nodes[transit.To].Site {
		return
	}
	byteCount := &t.wanUsage.egressBytes
	if kind == kindIngressUsage {
		byteCount = &t.wanUsage.ingressBytes
	}
	*byteCount += transit.Size
	if computeDuration(uint64(*byteCount), t.state.WAN.BytesPerSecond) < wanUsageStep && *byteCount < maxUsageBytes {
		return
	}
	now := ReadClock()
	data := t.appendRemoteTrailer(nil, now, &Transit{Size: *byteCount, At: now, OfferedAt: now}, kind)
	notices := make([]datagram.Datagram, len(t.wanUsage.peers))
	for index, peer := range t.wanUsage.peers {
		notices[index] = datagram.Datagram{Address: peer, Data: data}
	}
	t.inner.Send(notices)
	*byteCount = 0
}

// applyWANUsage adds a notice to this machine's replica of the queue, unless another local gateway has done so.
func (t *Transport) applyWANUsage(usage *Transit, trailer *remoteTrailer) {
	site, sender := &t.state.Sites[t.state.Nodes[usage.From].Site], &t.state.Statuses[usage.From]
	replica, latestSentAt := &site.egress, &sender.egressUsageSentAt
	if trailer.kind == kindIngressUsage {
		replica, latestSentAt = &site.ingress, &sender.ingressUsageSentAt
	}
	if storeMax(latestSentAt, int64(trailer.sentAt)) {
		replica.admitTransit(usage.At, usage, computeDuration(uint64(usage.Size), t.state.WAN.BytesPerSecond), monotonic.Never)
	}
}
