package link

import (
	"net/netip"
	"time"

	"github.com/kernwick/kernwick/internal/model/identity"
)

// maxBaselineCount bounds the leaves whose last link a relay remembers.
const maxBaselineCount = 1 << 13

// baseline is the round-trip time with empty queues on a leaf's last link.
type baseline struct {
	address netip.Addr
	rtt     time.Duration
}

// baselines is by leaf name. Leaves that return together open their links on a congested radio. Each would take the
// queue for part of its path, and the last to connect would starve the first. journal/catch-up.md has the measurements.
type baselines map[string]baseline

// saveBaseline is called when an established link closes.
func (l *Link) saveBaseline() {
	if l.Peer().Role != identity.Leaf {
		return
	}
	saved := l.endpoint.baselines
	if len(saved) >= maxBaselineCount {
		clear(saved)
	}
	saved[l.peer.name] = baseline{address: l.path.address.Addr(), rtt: l.rtt.Base()}
}

// restoreBaseline is called when a link is established.
func (l *Link) restoreBaseline() {
	saved, found := l.endpoint.baselines[l.peer.name]
	if found && saved.address == l.path.address.Addr() {
		l.rtt.InheritBase(saved.rtt)
	}
	delete(l.endpoint.baselines, l.peer.name)
}
