package directory

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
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
	// soleOffers has, in order of arrival, the rosters of unknown sites that one of their own gateways has sent.
	soleOffers []soleOffer
}

type soleOffer struct {
	peer   Neighbor
	roster *roster.Roster
	// dueAt is 0 until the next Advance.
	dueAt monotonic.Time
}

type rosterOffer struct {
	version uint64
	digest  [sha256.Size]byte
}

// NewUnlistedGateways returns an empty set that updates directory.
func NewUnlistedGateways(directory *Directory) *UnlistedGateways {
	return &UnlistedGateways{directory: directory, offers: map[Neighbor]map[string]rosterOffer{}}
}

// AcceptsCertificate reports whether this node is a gateway, and certificate is that of a gateway of an unknown site, or
// with an index beyond the known roster. Links are keyed by name, so the name must not be that of a current member,
// unless it is in the same site: that site enrolled the name again, and so has removed that member.
func (u *UnlistedGateways) AcceptsCertificate(certificate *identity.Certificate) bool {
	site := u.directory.Get(certificate.Site)
	if u.directory.self.Role != identity.Gateway || certificate.Role != identity.Gateway || site != nil && site.GetMember(certificate.Index) != nil {
		return false
	}
	owner, _ := roster.FindMember(certificate.Name, u.directory.rosters)
	return owner == nil || owner == site
}

// HandleUp adds a peer whose certificate AcceptsCertificate accepts.
func (u *UnlistedGateways) HandleUp(peer Neighbor) { u.offers[peer] = map[string]rosterOffer{} }

// HandleDown forgets peer and its offers.
func (u *UnlistedGateways) HandleDown(peer Neighbor) {
	delete(u.offers, peer)
	u.soleOffers = slices.DeleteFunc(u.soleOffers, func(offer soleOffer) bool { return offer.peer == peer })
}

// Advance adopts the sole offers that are due, and returns the next deadline.
func (u *UnlistedGateways) Advance(now monotonic.Time) monotonic.Time {
	deadline := monotonic.Never
	for i := range u.soleOffers {
		offer := &u.soleOffers[i]
		offer.dueAt = cmp.Or(offer.dueAt, now.Add(soleOfferDelay))
		if now < offer.dueAt {
			deadline = min(deadline, offer.dueAt)
		} else if u.directory.Get(offer.roster.Site) == nil {
			u.directory.Update(offer.roster)
		}
	}
	u.soleOffers = slices.DeleteFunc(u.soleOffers, func(offer soleOffer) bool { return now >= offer.dueAt })
	return deadline
}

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
		if version := u.directory.getVersion(announced.Site); u.isOfferable(peer, announced.Site) && announced.Version > max(version, u.offers[peer][announced.Site].version) {
			request = append(request, wire.RosterVersion{Site: announced.Site, Version: version})
		}
	}
	if len(request) > 0 {
		peer.Send(link.Control, request.AppendAs(nil, wire.TypeRosterRequest))
	}
}

// isOfferable bounds the offers of peer to the known sites and its own.
func (u *UnlistedGateways) isOfferable(peer Neighbor, site string) bool {
	return u.directory.Get(site) != nil || site == peer.Peer().Site
}

func (u *UnlistedGateways) recordOffer(peer Neighbor, offered *roster.Roster) {
	if !u.isOfferable(peer, offered.Site) || !u.AcceptsCertificate(peer.Peer()) {
		return
	}
	if _, isRepeated := u.offers[peer][offered.Site]; !isRepeated && u.directory.Get(offered.Site) == nil {
		u.soleOffers = append(u.soleOffers, soleOffer{peer: peer, roster: offered})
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
