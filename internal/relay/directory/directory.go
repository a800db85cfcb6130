// Package directory is a relay's durable copy of the rosters. It decides who
// may connect, and spreads new roster versions by gossip.
package directory

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/namedlog"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/transport/dial"
	"github.com/kernwick/kernwick/internal/transport/link"
)

// Directory holds the newest known roster of every site on a gateway, and of its own site on another relay.
type Directory struct {
	self   *identity.Certificate
	files  *namedlog.Log
	logger *slog.Logger
	// rosters is in site order, and is replaced rather than modified.
	rosters []*roster.Roster
	// sites has, in order, the names of all sites, including those whose roster this node does not keep.
	sites      []string
	generation uint64
	// gateways and duplicateNames are derived from rosters on demand. gateways is nil until then.
	gateways       map[string]dial.Target
	duplicateNames []string
	// gatewayList has the elements of gateways in roster order.
	gatewayList []link.Gateway

	peers       []Neighbor
	changed     wire.RosterVersions
	requestedAt map[string]monotonic.Time
	digestTimer monotonic.PeriodicTimer
	digestCount int
	// announcedVersions has the highest version of each kept roster that a neighbor has announced.
	announcedVersions map[string]uint64

	// lost has, by site, the removals of other histories. exported caches the result of ExportRosters.
	lost         map[string]roster.Removals
	removalFiles *namedlog.Log
	exported     []*roster.Roster
	// conflicts has, by site, the last number that two histories are known to have.
	conflicts map[string]history.Number
}

// Open returns the newer of the stored and the genesis roster of each site.
func Open(self *identity.Certificate, genesis []*roster.Roster, config store.Config) (*Directory, error) {
	files, stored, err := namedlog.Open(config)
	if err != nil {
		return nil, err
	}
	directory := &Directory{self: self, files: files, requestedAt: map[string]monotonic.Time{}, announcedVersions: map[string]uint64{}}
	directory.lost, directory.conflicts = map[string]roster.Removals{}, map[string]history.Number{}
	directory.logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if err := directory.openRemovals(config); err != nil {
		return nil, errors.Join(err, files.Close())
	}
	for _, initial := range genesis {
		directory.adoptRoster(initial)
	}
	for _, data := range stored {
		reader := codec.NewReader(data)
		parsed := roster.Read(&reader)
		if err := reader.Finish(); err != nil {
			return nil, fmt.Errorf("stored roster: %w", err)
		}
		directory.adoptRoster(parsed)
	}
	if directory.Get(self.Site) == nil {
		return nil, fmt.Errorf("relay %s has no roster of its site %q", self.Name, self.Site)
	}
	directory.changed = nil
	return directory, nil
}

// Close closes the files.
func (d *Directory) Close() error { return errors.Join(d.files.Close(), d.removalFiles.Close()) }

// Generation increases with every change.
func (d *Directory) Generation() uint64 { return d.generation }

// Rosters returns every roster, in site order. The slice is never modified.
func (d *Directory) Rosters() []*roster.Roster { return d.rosters }

// Sites returns the names of all sites, in order.
func (d *Directory) Sites() []string { return d.sites }

// Get returns the roster of site, or nil.
func (d *Directory) Get(site string) *roster.Roster {
	if index, found := d.searchSite(site); found {
		return d.rosters[index]
	}
	return nil
}

func (d *Directory) searchSite(site string) (index int, found bool) {
	return slices.BinarySearchFunc(d.rosters, site, func(r *roster.Roster, target string) int { return cmp.Compare(r.Site, target) })
}

// ListGateways returns the addresses of those names that are current gateways, without this node.
func (d *Directory) ListGateways(names []string) []dial.Target {
	d.ensureIndexes()
	var targets []dial.Target
	for _, name := range names {
		if target, found := d.gateways[name]; found && name != d.self.Name {
			targets = append(targets, target)
		}
	}
	return targets
}

// ListAllGateways returns every current gateway. The slice is never modified.
func (d *Directory) ListAllGateways() []link.Gateway {
	d.ensureIndexes()
	return d.gatewayList
}

// Update stores next if it is newer than the known roster of its site. Of any other, it keeps only the removals.
func (d *Directory) Update(next *roster.Roster) {
	if d.adoptRoster(next) {
		d.files.Put(next.Site, next.Append(nil))
	}
}

func (d *Directory) adoptRoster(next *roster.Roster) bool {
	d.addSite(next.Site)
	if !d.keepsRosterOf(next.Site) {
		return false
	}
	index, found := d.searchSite(next.Site)
	if found && d.rosters[index].Version >= next.Version {
		d.keepRemovals(next)
		return false
	}
	d.rosters = slices.Clone(d.rosters)
	if found {
		previous := d.rosters[index]
		d.rosters[index] = next
		d.keepRemovals(previous)
	} else {
		d.rosters = slices.Insert(d.rosters, index, next)
	}
	d.gateways, d.exported = nil, nil
	d.generation++
	d.changed = append(d.changed, d.describeRoster(next.Site))
	return true
}

func (d *Directory) keepsRosterOf(site string) bool {
	return d.self.Role == identity.Gateway || site == d.self.Site
}

func (d *Directory) addSite(site string) {
	if index, found := slices.BinarySearch(d.sites, site); !found {
		d.sites = slices.Insert(d.sites, index, site)
		d.generation++
		d.changed = append(d.changed, wire.RosterVersion{Site: site})
	}
}

// Authorize checks that certificate belongs to a current member that may connect to this node.
func (d *Directory) Authorize(certificate *identity.Certificate) error {
	site := d.Get(certificate.Site)
	if site == nil {
		return fmt.Errorf("%s does not serve site %s", d.self.Name, certificate.Site)
	}
	member := site.GetMember(certificate.Index)
	switch {
	case member == nil:
		return fmt.Errorf("%s is not in version %d of the roster of site %s", certificate.Name, site.Version, site.Site)
	case member.Removed || slices.Contains(d.lost[site.Site].Members, roster.RemovedMember{Index: certificate.Index, PublicKey: member.PublicKey}):
		return errors.New(roster.FormatRemovalPrefix(certificate.Name) + site.Site)
	case member.Name != certificate.Name || member.PublicKey != certificate.PublicKey || member.Role != certificate.Role:
		return fmt.Errorf("the certificate of %s does not match member %d of site %s", certificate.Name, certificate.Index, site.Site)
	case site.Site != d.self.Site && member.Role == identity.Gateway && d.isDuplicateName(member.Name):
		// Links to gateways are keyed by the bare name, so this one could displace the link of its namesake.
		return fmt.Errorf("name %s belongs to members of several sites", member.Name)
	}
	return nil
}

func (d *Directory) isDuplicateName(name string) bool {
	d.ensureIndexes()
	return slices.Contains(d.duplicateNames, name)
}

func (d *Directory) ensureIndexes() {
	if d.gateways != nil {
		return
	}
	d.gateways, d.gatewayList, d.duplicateNames = map[string]dial.Target{}, nil, roster.ListDuplicateNames(d.rosters)
	for _, site := range d.rosters {
		for i := range site.Members {
			member := &site.Members[i]
			if member.Role == identity.Gateway && !member.Removed && (site.Site == d.self.Site || !slices.Contains(d.duplicateNames, member.Name)) {
				d.gateways[member.Name] = dial.Target{Name: member.Name, Address: member.Address}
				d.gatewayList = append(d.gatewayList, link.Gateway{Name: member.Name, Site: site.Site, Address: member.Address})
			}
		}
	}
}
