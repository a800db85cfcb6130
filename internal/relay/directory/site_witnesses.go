package directory

import (
	"fmt"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Gateways that were reinstalled from the files of a fleet's first site take it for the only one. A witness is a
// member that knows better. It cannot supply a roster, which would let it grant itself any permission.
// A site that knows a second one needs none, because its messages wait for that site's own count of sites.

// maxSiteWitnessCount bounds the witnesses that relays keep and exchange.
const maxSiteWitnessCount = 16

// HasSiteWitness reports whether a current member knew of a second site before this node did.
func (d *Directory) HasSiteWitness() bool {
	for index := range d.siteWitnesses.All() {
		if member := d.Get(d.self.Site).GetMember(index); member != nil && !member.Removed {
			return true
		}
	}
	return false
}

// KnowsOnlyOwnSite reports whether NoteFallback can have an effect.
func (d *Directory) KnowsOnlyOwnSite() bool { return len(d.sites) == 1 }

// NoteFallback records that device has the fallback gateway with that name.
func (d *Directory) NoteFallback(device memberset.Index, name string) {
	if _, isMember := d.Get(d.self.Site).FindLatest(name); !isMember {
		d.addSiteWitness(uint64(device))
	}
}

func (d *Directory) noteAnnouncedSites(peer Neighbor, versions wire.RosterVersions) {
	for _, announced := range versions {
		if announced.Site != d.self.Site && peer.Peer().Site == d.self.Site {
			d.addSiteWitness(uint64(peer.Peer().Index))
		}
	}
}

func (d *Directory) addSiteWitness(index uint64) {
	if !d.KnowsOnlyOwnSite() || index >= uint64(len(d.Get(d.self.Site).Members)) ||
		d.siteWitnesses.Contains(memberset.Index(index)) || d.siteWitnesses.Len() >= maxSiteWitnessCount {
		return
	}
	d.siteWitnesses.Add(memberset.Index(index))
	d.storeSiteWitness(memberset.Index(index))
	d.logger.Warn("a member knows of a site whose roster this node lacks", "member", d.Get(d.self.Site).Members[index].Name)
	for _, peer := range d.peers {
		d.sendSiteWitnesses(peer)
	}
}

// storeSiteWitness writes index as the voter of a roster with version 0 and no members, which earlier releases ignore.
func (d *Directory) storeSiteWitness(index memberset.Index) {
	record := roster.Roster{Site: d.self.Site, Voters: []roster.Voter{{Site: d.self.Site, Index: index}}}
	d.files.Put(fmt.Sprintf("/witness/%d", index), record.Append(nil))
}

func isSiteWitnessRecord(stored *roster.Roster) bool {
	return stored.Version == 0 && len(stored.Members) == 0 && len(stored.Voters) == 1
}

// sendSiteWitnesses sends each index as the Version of a RosterRequest without a site, which earlier releases ignore.
func (d *Directory) sendSiteWitnesses(peer Neighbor) {
	var witnesses wire.RosterVersions
	for index := range d.siteWitnesses.All() {
		witnesses = append(witnesses, wire.RosterVersion{Version: uint64(index)})
	}
	if len(witnesses) > 0 && d.KnowsOnlyOwnSite() {
		peer.Send(link.Control, witnesses.AppendAs(nil, wire.TypeRosterRequest))
	}
}
