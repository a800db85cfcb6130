package link

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
)

// maxBaselineCount bounds the leaves whose last link a relay remembers.
const maxBaselineCount = 1 << 13

// baseline is the round-trip time with empty queues on a leaf's last link.
type baseline struct {
	address netip.Addr
	rtt     recovery.Baseline
}

// baselines is by leaf name. Leaves that return together open their links on a congested radio. Each would take the
// queue for part of its path, and the last to connect would starve the first. journal/decisions/catch-up.md has the measurements.
type baselines map[string]baseline

// saveBaseline is called when an established link closes.
func (b baselines) saveBaseline(c *connection, rtt *recovery.RTT) {
	if c.Peer().Role != identity.Leaf {
		return
	}
	if len(b) >= maxBaselineCount {
		clear(b)
	}
	b[c.Peer().Name] = baseline{address: c.path.address.Addr(), rtt: rtt.GetBaseline()}
}

// restoreBaseline is called when a link is established.
func (b baselines) restoreBaseline(c *connection, rtt *recovery.RTT) {
	saved, found := b[c.Peer().Name]
	if found && saved.address == c.path.address.Addr() {
		rtt.InheritBase(saved.rtt)
	}
	delete(b, c.Peer().Name)
}
