// Package fleet creates the authority of a fleet, and the credentials and the
// configuration of each node. docs/reference/configuration.md describes the fleet file.
package fleet

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Spec describes a fleet.
type Spec struct {
	Sites []Site
	// Classes is stored in the fleet directory for later members. The nodes of Sites already have their settings.
	Classes Classes
	// ClassSettings has the declarations of each class that makes any, for the ledger of every site.
	ClassSettings map[string]roster.ClassSettings
	// PositionsNeverLapse is for test fleets without a position feed.
	PositionsNeverLapse bool
	// Limits applies to every gateway.
	Limits protocol.Limits
	// CertificateLifetime is DefaultCertificateLifetime if it is zero.
	CertificateLifetime time.Duration
	// Notes describes what LoadSpec ignored, for the user.
	Notes []string
}

// Site describes one site. It needs at least one gateway.
type Site struct {
	Name  string
	Zones []string
	// Nodes get their member indexes in this order.
	Nodes []Node

	position yamlfile.Position
}

// Node describes one node. Its name is unique in the fleet.
type Node struct {
	Name         string
	Class        string
	Role         identity.Role
	Capabilities identity.Capabilities
	Labels       map[string]string
	// Zones is the node's position until the API reports another. Empty means unknown.
	Zones []string
	// Address is where other nodes reach a relay or a gateway. A leaf needs none.
	Address netip.AddrPort
	// Listen is the local UDP address. The default is Address, or a free port if there is none.
	Listen netip.AddrPort
	// API is the HTTP address of a gateway. Off loopback the gateway gets a TLS certificate.
	API netip.AddrPort
	// APIHosts lists further DNS names and IP addresses for that certificate.
	APIHosts []string
	// SocketDecoders is config.Node.SocketDecoders.
	SocketDecoders []string
	// MachineIDPath is config.Node.MachineIDPath.
	MachineIDPath string
	// DataDirectory is "data" by default. A relative path starts at the node's directory.
	DataDirectory string
	// Socket is config.SocketName by default.
	Socket string

	position yamlfile.Position
}

// Validate checks names, addresses and sizes. If the Spec came from a file, an error names the line.
func (s *Spec) Validate() error {
	if len(s.Sites) == 0 {
		return errors.New("sites must list at least one site")
	}
	checker := uniquenessChecker{sites: map[string]bool{}, names: map[string]bool{}, addresses: map[netip.AddrPort]string{}}
	var nodes []Node
	for i := range s.Sites {
		nodes = append(nodes, s.Sites[i].Nodes...)
		if err := cmp.Or(s.Sites[i].validate(), checker.addSite(&s.Sites[i])); err != nil {
			return err
		}
	}
	return cmp.Or(CheckAddressFamilies(nodes, nil), new(s.BuildSettings()).Validate())
}

// BuildSettings returns the settings with which the ledger of a new site starts.
func (s *Spec) BuildSettings() roster.Settings {
	settings := roster.Settings{RobotClasses: s.Limits.WithDefaults().RobotClasses, History: s.Limits.History, PositionsNeverLapse: s.PositionsNeverLapse}
	if len(s.ClassSettings) > 0 {
		settings.Classes = s.ClassSettings
	}
	return settings
}

// CountGateways returns the number of gateways in all sites.
func (s *Spec) CountGateways() (count int) {
	for _, site := range s.Sites {
		for _, node := range site.Nodes {
			if node.Role == identity.Gateway {
				count++
			}
		}
	}
	return count
}

func (s *Site) validate() error {
	if err := message.ValidateName("site name", s.Name); err != nil {
		return s.position.Key("name").Wrap(err)
	}
	if err := cmp.Or(roster.ValidateZones(s.Zones), roster.CheckZoneSpellings(nil, s.Zones)); err != nil {
		return s.position.Key("zones").Wrap(err)
	}
	if len(s.Nodes) > maxSiteNodeCount {
		return s.position.Errorf("site %s has %d nodes, and the limit is %d", s.Name, len(s.Nodes), maxSiteNodeCount)
	}
	if !slices.ContainsFunc(s.Nodes, func(node Node) bool { return node.Role == identity.Gateway }) {
		return s.position.Errorf("site %s needs at least one gateway", s.Name)
	}
	for i := range s.Nodes {
		if err := s.validateNode(&s.Nodes[i]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Site) validateNode(node *Node) error {
	errs := []error{node.Validate()}
	for _, zone := range node.Zones {
		if !slices.Contains(s.Zones, zone) {
			errs = append(errs, node.position.Key("zone").Errorf("zone %q of %s is not among the zones of site %s", zone, node.Name, s.Name))
		}
	}
	return errors.Join(errs...)
}

const maxSiteNodeCount = int(roster.MaxMemberCount)

// Validate checks the node's name, class, labels and addresses.
func (n *Node) Validate() error {
	if err := cmp.Or(message.ValidateName("name", n.Name), message.ValidateName("class", n.Class)); err != nil {
		return n.position.Wrap(err)
	}
	if err := roster.ValidateLabels(n.Labels); err != nil {
		return n.position.Key("labels").Wrap(err)
	}
	switch {
	case n.Role >= identity.Relay && !n.Address.IsValid():
		return n.position.Errorf("%s %s needs an address, such as 192.0.2.10:7400", n.Role, n.Name)
	case n.Address.IsValid() && (n.Address.Port() == 0 || n.Address.Addr().IsUnspecified()):
		return n.position.Key("address").Errorf("address %s of %s must be an IP address and a port that other nodes can reach", n.Address, n.Name)
	case n.API.IsValid() && n.Role != identity.Gateway:
		return n.position.Key("api").Errorf("%s has api %s, but only a gateway serves the API", n.Name, n.API)
	case n.API.IsValid() && n.API.Port() == 0:
		return n.position.Key("api").Errorf("api %s of %s needs a port", n.API, n.Name)
	}
	return nil
}

// uniquenessChecker finds repeated site names, node names and addresses.
type uniquenessChecker struct {
	sites, names map[string]bool
	addresses    map[netip.AddrPort]string
}

func (c *uniquenessChecker) addSite(site *Site) error {
	if c.sites[site.Name] {
		return site.position.Key("name").Errorf("site %q appears twice", site.Name)
	}
	c.sites[site.Name] = true
	for i := range site.Nodes {
		if err := c.addNode(&site.Nodes[i]); err != nil {
			return err
		}
	}
	return nil
}

func (c *uniquenessChecker) addNode(node *Node) error {
	if c.names[node.Name] {
		return node.position.Errorf("name %q appears twice: names are unique in the fleet", node.Name)
	}
	c.names[node.Name] = true
	if other, isUsed := c.addresses[node.Address]; isUsed && other != node.Name {
		return node.position.Key("address").Errorf("address %s of %s is also the address of %s", node.Address, node.Name, other)
	}
	if node.Address.IsValid() {
		c.addresses[node.Address] = node.Name
	}
	return nil
}
