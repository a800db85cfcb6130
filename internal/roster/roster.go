// Package roster describes the members of a site and selects among them.
package roster

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/identity"
	"github.com/kernwick/kernwick/internal/memberset"
)

// Member is one enrolled node.
type Member struct {
	Name      string
	Class     string
	Role      identity.Role
	PublicKey identity.PublicKey
	Labels    map[string]string
	// Address and BytesPerSecond are set for relays and gateways only.
	Address        netip.AddrPort
	BytesPerSecond uint64
	// Removed is final. Enrolling the name again adds a member with a new index.
	Removed bool
}

// Voter is a gateway, of any site, that votes in a site's ledger.
type Voter struct {
	Site  string
	Index memberset.Index
}

// Roster is one version of a site's membership. It is immutable: a change
// produces a copy with a higher Version. Positions and incarnations change too
// often to be gossiped and are kept in the site's ledger instead.
type Roster struct {
	Site    string
	Version uint64
	Zones   []string
	// Members is indexed by memberset.Index.
	Members []Member
	Voters  []Voter
}
