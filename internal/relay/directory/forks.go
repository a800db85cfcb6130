package directory

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// A roster that the current one does not supersede is from a history that its ledger has lost. A directory keeps
// it, honors its removals and revocations, and sends it to that ledger's voters until a new version includes them.

// A checksum travels as the Version of a RosterRequest, which earlier releases then take for a roster newer than theirs:
// checksumFlag, the low 32 bits of the version, and checksumBits of a CRC.
const (
	checksumFlag = 1 << 63
	checksumBits = 31
)

// GetLost returns the lost roster of site, or nil.
func (d *Directory) GetLost(site string) *roster.Roster { return d.lost[site] }

// Merge is Update for a roster that may be from another history than the known one.
func (d *Directory) Merge(offered *roster.Roster) {
	if known := d.Get(offered.Site); known == nil || offered.Version > known.Version {
		d.Update(offered)
	} else if d.keepIfLost(offered) {
		d.storeLost(offered.Site)
	}
}

// keepIfLost reports whether the lost roster of the site of candidate has changed.
func (d *Directory) keepIfLost(candidate *roster.Roster) bool {
	if d.Get(candidate.Site).Supersedes(candidate) {
		return false
	}
	if kept := d.lost[candidate.Site]; kept != nil {
		merged, isChanged := kept.MergeLost(candidate)
		if !isChanged && kept.Version >= candidate.Version {
			return false
		}
		merged.Version, candidate = max(kept.Version, candidate.Version), merged
	}
	d.lost[candidate.Site], d.exported = candidate, nil
	d.generation++
	return true
}

// replaceLost follows the adoption of the successor of previous.
func (d *Directory) replaceLost(previous *roster.Roster) {
	if kept := d.lost[previous.Site]; kept != nil && d.Get(previous.Site).Supersedes(kept) {
		delete(d.lost, previous.Site)
	}
	if d.keepIfLost(previous) {
		d.storeLost(previous.Site)
	}
}

// storeLost writes the lost roster of site and sends it on. Earlier releases ignore it, since it is not newer.
func (d *Directory) storeLost(site string) {
	stored := *d.lost[site]
	stored.Version = min(stored.Version, d.Get(site).Version-1) // Open must not take it for the current one.
	// No site name has a slash, and the name of a record may not be longer than that of a site.
	d.files.Put(fmt.Sprintf("/%08x", crc32.ChecksumIEEE([]byte(site))), stored.Append(nil))
	for _, peer := range d.peers {
		d.sendLost(peer, site)
	}
}

func (d *Directory) sendLost(peer Neighbor, site string) {
	if lost := d.lost[site]; lost != nil && d.exchangesForksWith(peer) &&
		slices.Contains(d.Get(site).Voters, roster.Voter{Site: peer.Peer().Site, Index: peer.Peer().Index}) {
		peer.Send(link.Normal, lost.Append([]byte{byte(wire.TypeRoster)}))
	}
}

func (d *Directory) exchangesForksWith(peer Neighbor) bool {
	return d.self.Role == identity.Gateway && peer.Peer().Role == identity.Gateway
}

func (d *Directory) getChecksum(site *roster.Roster) uint64 {
	if d.checksums[site.Site] == 0 {
		d.checksums[site.Site] = checksumFlag | uint64(uint32(site.Version))<<checksumBits | uint64(crc32.ChecksumIEEE(site.Append(nil))>>1)
	}
	return d.checksums[site.Site]
}

// sendChecksums lets peer detect another roster with the version of its own. All copies of a genesis roster are equal.
func (d *Directory) sendChecksums(peer Neighbor) {
	if peer.Peer().Role != identity.Gateway {
		return // Only a gateway's roster would be accepted.
	}
	var checksums wire.RosterVersions
	for _, site := range d.rosters {
		if !site.IsGenesis() {
			checksums = append(checksums, wire.RosterVersion{Site: site.Site, Version: d.getChecksum(site)})
		}
	}
	if len(checksums) > 0 {
		peer.Send(link.Control, checksums.AppendAs(nil, wire.TypeRosterRequest))
	}
}

// isForkedFrom reports whether held is the checksum of another roster with the known version, and peer has yet to get the known one.
func (d *Directory) isForkedFrom(peer Neighbor, held wire.RosterVersion) bool {
	known := d.Get(held.Site)
	if known == nil || held.Version < checksumFlag {
		return false
	}
	own, key := d.getChecksum(known), forkKey{peer: peer, site: held.Site}
	// No gateway adopts the higher version of another relay, which must still learn of later removals.
	isAhead := !d.acceptsRostersFrom(peer) && held.Version>>checksumBits > own>>checksumBits
	if own == held.Version || own>>checksumBits != held.Version>>checksumBits && !isAhead || d.sentForks[key] == own {
		return false
	}
	d.sentForks[key] = own
	return true
}

type forkKey struct {
	peer Neighbor
	site string
}

func (d *Directory) isRemovedInLost(site *roster.Roster, index memberset.Index) bool {
	return d.lost[site.Site] != nil && site.IsRemovedIn(d.lost[site.Site], index)
}

// ExportRosters is Rosters with Roster.LostRevocations set.
func (d *Directory) ExportRosters() []*roster.Roster {
	if len(d.lost) == 0 {
		return d.rosters
	}
	if d.exported == nil {
		d.exported = slices.Clone(d.rosters)
		for i, site := range d.exported {
			if lost := d.lost[site.Site]; lost != nil {
				d.exported[i] = new(*site)
				d.exported[i].LostRevocations = lost.RevokedTokens
			}
		}
	}
	return d.exported
}
