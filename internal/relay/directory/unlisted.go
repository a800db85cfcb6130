package directory

import (
	"crypto/sha256"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// UnlistedGateways fetches rosters from gateways that were enrolled after the known roster of their site. After the loss
// of its disk, a gateway may know no other. Such a peer may have been removed since, so a roster is adopted only if two of them send it.
type UnlistedGateways struct {
	directory *Directory
	// offers has the last roster that each peer has sent, by site.
	offers map[Neighbor]map[string]rosterOffer
}

type rosterOffer struct {
	version uint64
	digest  [sha256.Size]byte
}

// NewUnlistedGateways returns an empty set that updates directory.
func NewUnlistedGateways(directory *Directory) *UnlistedGateways {
	return &UnlistedGateways{directory: directory, offers: map[Neighbor]map[string]rosterOffer{}}
}

// AcceptsCertificate reports whether this node is a gateway, and certificate is that of a gateway with an index
// beyond the known roster. Links are keyed by name, so the name must not be that of a current member.
func (u *UnlistedGateways) AcceptsCertificate(certificate *identity.Certificate) bool {
	site := u.directory.Get(certificate.Site)
	if u.directory.self.Role != identity.Gateway || certificate.Role != identity.Gateway || site == nil || site.GetMember(certificate.Index) != nil {
		return false
	}
	owner, _ := roster.FindMember(certificate.Name, u.directory.rosters)
	return owner == nil
}

// HandleUp adds a peer whose certificate AcceptsCertificate accepts.
func (u *UnlistedGateways) HandleUp(peer Neighbor) { u.offers[peer] = map[string]rosterOffer{} }

// HandleDown forgets peer and its offers.
func (u *UnlistedGateways) HandleDown(peer Neighbor) { delete(u.offers, peer) }

// HasPeer is true from HandleUp until HandleDown.
func (u *UnlistedGateways) HasPeer(peer Neighbor) bool { return u.offers[peer] != nil }

// HandleMessage processes the announcements and the rosters of peer, and ignores every other message.
func (u *UnlistedGateways) HandleMessage(peer Neighbor, data []byte) error {
	switch wire.GetType(data) {
	case wire.TypeRosterVersions:
		return wire.Handle(data, wire.ReadRosterVersions, func(versions wire.RosterVersions) error {
			u.requestRosters(peer, versions)
			return nil
		})
	case wire.TypeRoster:
		return wire.Handle(data, roster.Read, func(offered *roster.Roster) error {
			u.recordOffer(peer, offered)
			return nil
		})
	default:
		return nil
	}
}

func (u *UnlistedGateways) requestRosters(peer Neighbor, versions wire.RosterVersions) {
	var request wire.RosterVersions
	for _, announced := range versions {
		if known := u.directory.Get(announced.Site); known != nil && announced.Version > max(known.Version, u.offers[peer][known.Site].version) {
			request = append(request, wire.RosterVersion{Site: known.Site, Version: known.Version})
		}
	}
	if len(request) > 0 {
		peer.Send(link.Control, request.AppendAs(nil, wire.TypeRosterRequest))
	}
}

func (u *UnlistedGateways) recordOffer(peer Neighbor, offered *roster.Roster) {
	if u.directory.Get(offered.Site) == nil || !u.AcceptsCertificate(peer.Peer()) {
		return
	}
	offer := rosterOffer{version: offered.Version, digest: sha256.Sum256(offered.Append(nil))}
	u.offers[peer][offered.Site] = offer
	for other, offers := range u.offers {
		if offers[offered.Site] == offer && other.Peer().PublicKey != peer.Peer().PublicKey && u.AcceptsCertificate(other.Peer()) {
			u.directory.Update(offered)
			return
		}
	}
}
