package directory

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Neighbor is the part of a link to another relay that a Directory uses.
type Neighbor interface {
	Peer() *identity.Certificate
	Send(class link.Class, parts ...[]byte)
}

// HandleUp announces the roster versions to a new relay neighbor.
func (d *Directory) HandleUp(peer Neighbor) {
	d.peers = append(d.peers, peer)
	d.sendDigest(peer)
}

// HandleDown forgets a relay neighbor.
func (d *Directory) HandleDown(peer Neighbor) {
	d.peers = slices.DeleteFunc(d.peers, func(other Neighbor) bool { return other == peer })
}

// IsBehind reports whether a neighbor has announced a newer roster than this node has.
func (d *Directory) IsBehind() bool {
	for site, version := range d.announcedVersions {
		if version > d.getVersion(site) {
			return true
		}
	}
	return false
}

func (d *Directory) getVersion(site string) uint64 {
	if known := d.Get(site); known != nil {
		return known.Version
	}
	return 0
}

func (d *Directory) describeRoster(site string) wire.RosterVersion {
	return wire.RosterVersion{Site: site, Version: d.getVersion(site), HistoryID: d.GetLatestHistory(site).ID}
}

func (d *Directory) sendDigest(peer Neighbor) {
	versions := make(wire.RosterVersions, len(d.sites))
	for i, site := range d.sites {
		versions[i] = d.describeRoster(site)
	}
	peer.Send(link.Control, versions.AppendAs(nil, wire.TypeRosterVersions))
}

// HandleMessage processes a roster message from a relay neighbor.
func (d *Directory) HandleMessage(now monotonic.Time, peer Neighbor, data []byte) error {
	switch wire.GetType(data) {
	case wire.TypeRosterVersions:
		return wire.Handle(data, wire.ReadRosterVersions, func(versions wire.RosterVersions) error {
			d.requestNewer(now, peer, versions)
			return nil
		})
	case wire.TypeRosterRequest:
		return wire.Handle(data, wire.ReadRosterVersions, func(versions wire.RosterVersions) error {
			for _, held := range versions {
				if d.getVersion(held.Site) > held.Version {
					peer.Send(link.Normal, d.Get(held.Site).Append([]byte{byte(wire.TypeRoster)}))
				}
			}
			return nil
		})
	case wire.TypeRoster:
		return wire.Handle(data, roster.Read, func(newRoster *roster.Roster) error {
			if !d.acceptsRostersFrom(peer) {
				return wire.RejectType(data)
			}
			delete(d.requestedAt, newRoster.Site)
			d.Update(newRoster)
			return nil
		})
	default:
		return wire.RejectType(data)
	}
}

// acceptsRostersFrom is false for a relay that could otherwise grant itself a gateway's permissions.
func (d *Directory) acceptsRostersFrom(peer Neighbor) bool { return peer.Peer().Role >= d.self.Role }

func (d *Directory) requestNewer(now monotonic.Time, peer Neighbor, versions wire.RosterVersions) {
	if !d.acceptsRostersFrom(peer) {
		return
	}
	var request wire.RosterVersions
	for _, offered := range versions {
		if d.self.Role != identity.Gateway {
			d.addSite(offered.Site)
		}
		if d.keepsRosterOf(offered.Site) {
			d.announcedVersions[offered.Site] = max(d.announcedVersions[offered.Site], offered.Version)
		}
		d.observeHistory(offered.Site, offered.History())
		requestedAt, isRequested := d.requestedAt[offered.Site]
		version := d.getVersion(offered.Site)
		if d.keepsRosterOf(offered.Site) && offered.Version > version && (!isRequested || now.Sub(requestedAt) > requestTimeout) {
			d.requestedAt[offered.Site] = now
			request = append(request, wire.RosterVersion{Site: offered.Site, Version: version})
		}
	}
	if len(request) > 0 {
		peer.Send(link.Control, request.AppendAs(nil, wire.TypeRosterRequest))
	}
}

// Advance announces changes and writes them to disk. It returns the next deadline.
func (d *Directory) Advance(now monotonic.Time) monotonic.Time {
	if len(d.changed) > 0 {
		announcement := d.changed.AppendAs(nil, wire.TypeRosterVersions)
		for _, peer := range d.peers {
			peer.Send(link.Control, announcement)
		}
		d.changed = nil
	}
	if d.digestTimer.IsDue(now, digestInterval) {
		d.digestCount++
		if len(d.peers) > 0 {
			d.sendDigest(d.peers[d.digestCount%len(d.peers)])
		}
	}
	return min(d.digestTimer.Deadline(), d.files.Advance(now), d.removalFiles.Advance(now))
}
