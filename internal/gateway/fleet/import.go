package fleet

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// DeviceList is the content of a device file for a running fleet.
type DeviceList struct {
	// Members has the valid rows, without keys and indexes.
	Members []Member
	// Errors has one error for each other row.
	Errors ErrorList
	// Notes describes what was ignored, for the user.
	Notes []string
}

// LoadDeviceList reads a device file for the sites in rosters. defaultSite, if set, is the site of each row without one.
func LoadDeviceList(path, directory, defaultSite string, rosters []*roster.Roster) (*DeviceList, error) {
	data, err := yamlfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	classesBySite := map[string]*StoredClasses{}
	builder := specBuilder{defaultSite: defaultSite, labels: CollectLabelSpellings(rosters)}
	builder.selectClasses = func(site string) (err error) {
		if classesBySite[site] == nil {
			classesBySite[site], err = LoadClasses(directory, site, rosters)
		}
		if err == nil {
			builder.stored, builder.spec.Classes = classesBySite[site], classesBySite[site].Classes
		}
		return err
	}
	checker := uniquenessChecker{names: map[string]bool{}, addresses: map[netip.AddrPort]string{}}
	for _, site := range rosters {
		builder.spec.Sites = append(builder.spec.Sites, Site{Name: site.Site, Zones: site.Zones})
		for _, member := range site.Members {
			if member.Address.IsValid() && !member.Removed {
				checker.addresses[member.Address] = member.Name
			}
		}
	}
	if err := builder.selectClasses(defaultSite); err != nil {
		return nil, err
	}
	list := &DeviceList{}
	if err := builder.addDeviceFile(path, data); err != nil && !errors.As(err, &list.Errors) {
		return nil, err
	}
	list.Notes = builder.spec.Notes
	var nodes []Node
	for _, site := range builder.spec.Sites {
		nodes = append(nodes, site.Nodes...)
		for _, node := range site.Nodes {
			if err := checker.addNode(&node); err != nil {
				list.Errors = append(list.Errors, err)
			} else {
				list.Members = append(list.Members, Member{Node: node, Site: site.Name})
			}
		}
	}
	if err := CheckAddressFamilies(nodes, rosters); err != nil {
		list.Errors = append(list.Errors, err)
	}
	return list, nil
}

// FilterMembers keeps the members that accept returns true for, and adds each of its errors with the member's line.
func (l *DeviceList) FilterMembers(accept func(*Member) (bool, error)) {
	l.Members = slices.DeleteFunc(l.Members, func(member Member) bool {
		isAccepted, err := accept(&member)
		if err != nil {
			l.Errors = append(l.Errors, member.position.Wrap(err))
		}
		return !isAccepted || err != nil
	})
	slices.SortStableFunc(l.Errors, func(a, b error) int { return cmp.Compare(yamlfile.GetLine(a), yamlfile.GetLine(b)) })
}
