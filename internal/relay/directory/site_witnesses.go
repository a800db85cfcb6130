package directory

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Gateways that were reinstalled from the files of a fleet's first site take it for the only one. A witness is a
// member that knows better. It cannot supply a roster, which would let it grant itself any permission.
// A site that knows a second one needs none, because its messages wait for that site's own count of sites.

// maxSiteWitnessCount bounds the witnesses that relays keep and exchange. As many again may have announcedWitnessFlag.
const maxSiteWitnessCount = 16

// announcedWitnessFlag marks a witness whose knowledge is from a relay list, and not from its configuration.
const announcedWitnessFlag = 1 << 32

// HasSiteWitness reports whether a current member knew of a second site before this node did.
func (d *Directory) HasSiteWitness(mustBeAnnounced bool) bool {
	for _, witness := range d.siteWitnesses {
		member := d.Get(d.self.Site).GetMember(memberset.Index(witness &^ announcedWitnessFlag))
		if member != nil && !member.Removed && (!mustBeAnnounced || witness&announcedWitnessFlag != 0) {
			return true
		}
	}
	return false
}

// KnowsOnlyOwnSite reports whether NoteFallback can have an effect.
func (d *Directory) KnowsOnlyOwnSite() bool { return len(d.sites) == 1 }

// NoteFallback records that device has the fallback gateway with that name.
func (d *Directory) NoteFallback(device memberset.Index, name string) {
	if name == wire.AnnouncedFallback {
		d.addSiteWitness(uint64(device) | announcedWitnessFlag)
	} else if _, isMember := d.Get(d.self.Site).FindLatest(name); !isMember {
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

func (d *Directory) addSiteWitness(witness uint64) {
	index, maxCount := witness&^announcedWitnessFlag, maxSiteWitnessCount
	if index != witness {
		maxCount *= 2
	}
	if !d.KnowsOnlyOwnSite() || index >= uint64(len(d.Get(d.self.Site).Members)) ||
		slices.Contains(d.siteWitnesses, witness) || len(d.siteWitnesses) >= maxCount {
		return
	}
	d.siteWitnesses = append(d.siteWitnesses, witness)
	d.storeSiteWitness(memberset.Index(index), index != witness)
	d.logger.Warn("a member knows of a site whose roster this node lacks", "member", d.Get(d.self.Site).Members[index].Name)
	for _, peer := range d.peers {
		d.sendSiteWitnesses(peer)
	}
}

// storeSiteWitness writes index as the voter of a roster with version 0 and no members, which earlier releases ignore.
// A second voter stands for isAnnounced.
func (d *Directory) storeSiteWitness(index memberset.Index, isAnnounced bool) {
	record := roster.Roster{Site: d.self.Site, Voters: []roster.Voter{{Site: d.self.Site, Index: index}}}
	if isAnnounced {
		record.Voters = append(record.Voters, roster.Voter{Site: d.self.Site, Index: index ^ 1})
	}
	d.files.Put(fmt.Sprintf("/witness/%d/%t", index, isAnnounced), record.Append(nil))
}

func isSiteWitnessRecord(stored *roster.Roster) bool {
	return stored.Version == 0 && len(stored.Members) == 0 && len(stored.Voters) > 0
}

func readSiteWitness(record *roster.Roster) uint64 {
	if len(record.Voters) > 1 {
		return uint64(record.Voters[0].Index) | announcedWitnessFlag
	}
	return uint64(record.Voters[0].Index)
}

// sendSiteWitnesses sends each index as the Version of a RosterRequest without a site, which earlier releases ignore.
func (d *Directory) sendSiteWitnesses(peer Neighbor) {
	var witnesses wire.RosterVersions
	for _, witness := range d.siteWitnesses {
		witnesses = append(witnesses, wire.RosterVersion{Version: witness})
	}
	if len(witnesses) > 0 && d.KnowsOnlyOwnSite() {
		peer.Send(link.Control, witnesses.AppendAs(nil, wire.TypeRosterRequest))
	}
}
