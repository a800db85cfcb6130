package fleet

import (
	"net/netip"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// CheckAddressFamilies fails if a relay or gateway among nodes could not send to another one, there or in rosters.
// Only a socket that listens on [::] sends to both IPv4 and IPv6.
func CheckAddressFamilies(nodes []Node, rosters []*roster.Roster) error {
	// examples has a relay or gateway for each result of isIPv4.
	examples := map[bool]roster.Member{}
	addExample := func(member *roster.Member) {
		if member.Role >= identity.Relay && !member.Removed {
			examples[isIPv4(member.Address)] = *member
		}
	}
	for _, site := range rosters {
		for i := range site.Members {
			addExample(&site.Members[i])
		}
	}
	for i := range nodes {
		addExample(new(nodes[i].Describe(identity.PublicKey{})))
	}
	for i := range nodes {
		node := &nodes[i]
		other, found := examples[!isIPv4(node.Address)]
		if found && node.Role >= identity.Relay && node.Listen.Addr() != netip.IPv6Unspecified() {
			return node.position.Key("address").Errorf("address %s of %s and address %s of %s differ in their IP version: use one version, or set listen of both to [::] and their port",
				node.Address, node.Name, other.Address, other.Name)
		}
	}
	return nil
}

func isIPv4(address netip.AddrPort) bool { return address.Addr().Unmap().Is4() }
