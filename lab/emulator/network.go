// Package emulator gives lab nodes the links and disks that a scenario describes,
// and monitors promise P3 on what is offered to each link.
//
// The model (Network, Transit, Monitor) is pure: time and randomness are
// parameters, and its state is plain structs without pointers. A simulator keeps
// them on the heap. Real processes share them through one mapped file per
// machine (SharedState), and apply them with Transport and Disk.
package emulator

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/kernwick/kernwick/lab/scenario"
)

// Network is the state of every emulated link, indexed as the scenario's sites and nodes are.
type Network struct {
	WAN   scenario.WAN
	Sites []SiteState
	Nodes []NodeState
}

// SiteState holds the queues that the nodes of a site share.
type SiteState struct {
	// RadioBytesPerSecond caps both directions together. Zero means no cap.
	RadioBytesPerSecond uint64
	// IsPartitioned cuts the site off from the WAN.
	IsPartitioned atomic.Bool

	radio, egress, ingress queue
}

// Profile is the immutable description of a node's link and disk.
type Profile struct {
	Site           uint32
	MTU            uint32
	BytesPerSecond uint64
	BufferBytes    uint64
	Latency        time.Duration
	Jitter         time.Duration
	Fsync          time.Duration
	Loss           float64
	IsRelay        bool
	IsGateway      bool
	IsOnRadio      bool
}

// Faults holds the faults that are active on a node.
type Faults struct {
	IsIsolated        atomic.Bool
	IsCutFromGateways atomic.Bool
	IsDiskFull        atomic.Bool
	// ThrottleBytesPerSecond caps each direction of the link. Zero means no throttle.
	ThrottleBytesPerSecond atomic.Uint64
	// ClockOffset is added to the wall clock, in nanoseconds.
	ClockOffset atomic.Int64
}

// Set replaces the faults with the combined effect of active: the lowest throttle and the sum of the clock offsets.
func (f *Faults) Set(active []*scenario.Fault) {
	var isIsolated, isCutFromGateways, isDiskFull bool
	var throttle uint64
	var clockOffset time.Duration
	for _, fault := range active {
		switch fault.Action {
		case scenario.ActionIsolate:
			isIsolated = true
		case scenario.ActionCutGateways:
			isCutFromGateways = true
		case scenario.ActionDiskFull:
			isDiskFull = true
		case scenario.ActionThrottle:
			throttle = min(cmp.Or(throttle, fault.BytesPerSecond), fault.BytesPerSecond)
		case scenario.ActionClockSkew:
			clockOffset += fault.Offset
		}
	}
	f.IsIsolated.Store(isIsolated)
	f.IsCutFromGateways.Store(isCutFromGateways)
	f.IsDiskFull.Store(isDiskFull)
	f.ThrottleBytesPerSecond.Store(throttle)
	f.ClockOffset.Store(int64(clockOffset))
}

// NodeState is one node's link.
type NodeState struct {
	Profile
	Faults  Faults
	Monitor Monitor

	uplink, downlink queue
}

// NewNetwork returns the idle network of a scenario, on the heap.
func NewNetwork(spec *scenario.Scenario) *Network {
	network := &Network{Sites: make([]SiteState, len(spec.Sites)), Nodes: make([]NodeState, len(spec.Nodes))}
	network.applyScenario(spec)
	return network
}

func (n *Network) applyScenario(spec *scenario.Scenario) {
	n.WAN = spec.WAN
	for index := range spec.Sites {
		n.Sites[index].RadioBytesPerSecond = spec.Sites[index].RadioBytesPerSecond
	}
	for index := range spec.Nodes {
		node := &spec.Nodes[index]
		class := node.Class
		n.Nodes[index].Profile = Profile{
			Site: uint32(node.SiteIndex), MTU: uint32(class.MTU),
			BytesPerSecond: class.BytesPerSecond, BufferBytes: class.BufferBytes,
			Latency: class.Latency, Jitter: class.Jitter, Fsync: class.Fsync, Loss: class.Loss,
			IsRelay: class.IsRelay || node.IsGateway(), IsGateway: node.IsGateway(), IsOnRadio: node.IsRobot(),
		}
	}
}

// getLinkRate returns the real rate of the link in bytes per second.
func (s *NodeState) getLinkRate() uint64 {
	if throttle := s.Faults.ThrottleBytesPerSecond.Load(); throttle != 0 {
		return min(throttle, s.BytesPerSecond)
	}
	return s.BytesPerSecond
}

// computeDuration returns the time that byteCount bytes take at bytesPerSecond.
func computeDuration(byteCount, bytesPerSecond uint64) time.Duration {
	return time.Duration(float64(byteCount) * float64(time.Second) / float64(bytesPerSecond))
}
