package directory

import (
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/namedlog"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// A roster's version begins with the number of its history, so a directory follows the higher history. It takes two
// things from the others: their removals and revocations, and the fact that two have one number.

// lostRemovals is a record of the log "removals": those of a site's other histories that its roster lacks.
type lostRemovals struct {
	Site     string          `cbor:"1,keyasint"`
	Removals roster.Removals `cbor:"2,keyasint"`
}

func (d *Directory) openRemovals(config store.Config) (err error) {
	config.Name = "removals"
	var stored [][]byte
	if d.removalFiles, stored, err = namedlog.Open(config); err != nil {
		return err
	}
	for _, data := range stored {
		var record lostRemovals
		if err := cbor.Unmarshal(data, &record); err != nil {
			return fmt.Errorf("stored removals: %w", err)
		}
		d.lost[record.Site] = d.lost[record.Site].Union(record.Removals)
	}
	return nil
}

// GetLatestHistory returns the history of the roster of site. Its ID is 0 if another history has the same number.
func (d *Directory) GetLatestHistory(site string) (latest history.Identity) {
	if known := d.Get(site); known != nil {
		latest = known.History()
	}
	if d.conflicts[site] == latest.Number {
		latest.ID = 0
	}
	return latest
}

// observeHistory notes a history that a neighbor follows.
func (d *Directory) observeHistory(site string, other history.Identity) {
	if latest := d.GetLatestHistory(site); latest.ID != 0 && other.RelateTo(latest) == history.Conflicting {
		d.logger.Error("two histories of a site have one number, so both stop; run `kernwick sites recover`", "site", site, "history", latest)
		d.conflicts[site] = latest.Number
		d.generation++
		d.changed = append(d.changed, d.describeRoster(site))
	}
}

// keepRemovals remembers those of other that the roster of its site lacks. Within one history, it lacks none that matter.
func (d *Directory) keepRemovals(other *roster.Roster) {
	known := d.Get(other.Site)
	if other == known || other.History() == known.History() && known.History().Number != 0 {
		return
	}
	d.observeHistory(other.Site, other.History())
	added := other.ListRemovals().Difference(d.ListRemovals(other.Site))
	if added.IsEmpty() {
		return
	}
	d.lost[other.Site], d.exported = d.lost[other.Site].Union(added), nil
	d.generation++
	// The encoding of these types cannot fail.
	data, _ := cbor.Marshal(lostRemovals{Site: other.Site, Removals: d.lost[other.Site]})
	d.removalFiles.Put(other.Site, data)
}

// IsLostDevice reports whether certificate is that of a device of this node's site whose enrollment a replaced history
// may have had. One that such a history has also removed does not count.
func (d *Directory) IsLostDevice(certificate *identity.Certificate) bool {
	own := d.Get(d.self.Site)
	// The first history, which has number 1, replaces none.
	if certificate.Site != own.Site || certificate.Role == identity.Gateway || own.History().Number <= 1 {
		return false
	}
	member, removal := own.GetMember(certificate.Index), roster.RemovedMember{Index: certificate.Index, PublicKey: certificate.PublicKey}
	return (member == nil || member.Name != certificate.Name) && !slices.Contains(d.lost[own.Site].Members, removal)
}

// ListRemovals returns every removal and revocation of site that this node has seen.
func (d *Directory) ListRemovals(site string) roster.Removals {
	if known := d.Get(site); known != nil {
		return known.ListRemovals().Union(d.lost[site])
	}
	return d.lost[site]
}

// ListRevived returns the removals and revocations that this node enforces although the roster of site has undone them.
func (d *Directory) ListRevived(site string) roster.Removals {
	if lost := d.lost[site]; !lost.IsEmpty() {
		return d.Get(site).SelectRevived(lost)
	}
	return roster.Removals{}
}

// ExportRosters is Rosters with Roster.LostRevocations set.
func (d *Directory) ExportRosters() []*roster.Roster {
	if len(d.lost) == 0 {
		return d.rosters
	}
	if d.exported == nil {
		d.exported = slices.Clone(d.rosters)
		for i, site := range d.exported {
			if tokens := d.ListRevived(site.Site).Tokens; len(tokens) > 0 {
				d.exported[i] = new(*site)
				d.exported[i].LostRevocations = tokens
			}
		}
	}
	return d.exported
}
