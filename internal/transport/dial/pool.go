// Package dial shares outgoing links among the components of a node.
package dial

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/health"
	"github.com/kernwick/kernwick/internal/transport/link"
	"github.com/kernwick/kernwick/internal/transport/link/handshake"
)

// Pool keeps a link to each peer that at least one Set contains.
type Pool struct {
	endpoint        *link.Endpoint
	referenceCounts map[string]int
	isExcluded      func(*link.Link) bool
}

// NewPool returns a pool that dials through endpoint.
func NewPool(endpoint *link.Endpoint) *Pool {
	return &Pool{endpoint: endpoint, referenceCounts: map[string]int{}}
}

// ExcludeLinks keeps Find and FindUsable from returning the links for which isExcluded is true.
func (p *Pool) ExcludeLinks(isExcluded func(*link.Link) bool) { p.isExcluded = isExcluded }

// Find returns the established link to name, or nil.
func (p *Pool) Find(name string) *link.Link {
	found := p.endpoint.Find(name)
	if p.isExcluded != nil && p.isExcluded(found) {
		return nil
	}
	return found
}

// FindUsable returns the link to name if it is established and responsive, or nil.
func (p *Pool) FindUsable(name string) *link.Link {
	if found := p.Find(name); found != nil && found.IsResponsive() {
		return found
	}
	return nil
}

// HasLinkCredit reports whether a dial can succeed now. See link.Endpoint.HasLinkCredit.
func (p *Pool) HasLinkCredit() bool { return p.endpoint.HasLinkCredit() }

// GetFirstRequestTime is link.Endpoint.GetFirstRequestTime.
func (p *Pool) GetFirstRequestTime(now monotonic.Time, name string) monotonic.Time {
	return p.endpoint.GetFirstRequestTime(now, name)
}

// ListIncompatiblePeers is link.Endpoint.ListIncompatiblePeers.
func (p *Pool) ListIncompatiblePeers(now monotonic.Time) []*handshake.ProtocolError {
	return p.endpoint.ListIncompatiblePeers(now)
}

// LocalLag returns the score of this node's own lateness.
func (p *Pool) LocalLag() *health.LocalLag { return p.endpoint.LocalLag() }

// LocalCongestion returns the estimate of the queue on this node's own network link.
func (p *Pool) LocalCongestion() *health.LocalCongestion { return p.endpoint.LocalCongestion() }

// CountPackets returns how many packets all links have sent, and how many of those were declared lost.
func (p *Pool) CountPackets() (sentCount, lostCount uint32) {
	counters := p.endpoint.Counters()
	return uint32(counters.SentDatagrams), uint32(counters.LostPackets)
}

// GetSaturationTime is link.Endpoint.GetSaturationTime.
func (p *Pool) GetSaturationTime(now monotonic.Time) time.Duration {
	return p.endpoint.GetSaturationTime(now)
}

// Target is a peer to dial.
type Target struct {
	Name    string
	Address netip.AddrPort
}

// Set is the peers that one component needs. The zero value is empty.
type Set struct{ targets []Target }

// Update makes targets the content of set. It dials the added peers and
// disconnects those that no set contains any more. It does not retain targets.
func (p *Pool) Update(now monotonic.Time, set *Set, targets []Target) {
	if slices.Equal(set.targets, targets) {
		return
	}
	for _, target := range targets {
		p.referenceCounts[target.Name]++
		p.endpoint.Connect(now, target.Name, target.Address)
	}
	for _, target := range set.targets {
		p.referenceCounts[target.Name]--
		if p.referenceCounts[target.Name] == 0 {
			delete(p.referenceCounts, target.Name)
			p.endpoint.Disconnect(now, target.Name)
		}
	}
	set.targets = append(set.targets[:0], targets...)
}
