package load

import "slices"

// Share is the part of a run that one machine drives. The zero value is the whole run.
type Share struct {
	// IsRemoteSite is by site. Another machine drives the senders, moves and removals of such a site.
	IsRemoteSite []bool
	// IsRemoteNode is by node. Another machine applies the faults of such a node.
	IsRemoteNode []bool
}

// HasSite reports whether this machine drives site.
func (s *Share) HasSite(site int) bool { return s.IsRemoteSite == nil || !s.IsRemoteSite[site] }

// HasNode reports whether node runs on this machine.
func (s *Share) HasNode(node int) bool { return s.IsRemoteNode == nil || !s.IsRemoteNode[node] }

// selectLocalNodes returns a new list of those of nodes that run on this machine.
func (s *Share) selectLocalNodes(nodes []int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return !s.HasNode(node) })
}

// Barrier names a point of a run that every machine must reach before any goes on.
type Barrier string

// The barriers, in order.
const (
	BarrierDrained  Barrier = "drained"
	BarrierReviewed Barrier = "reviewed"
)
