package cluster

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/lab/emulator"
	"github.com/kernwick/kernwick/lab/scenario"
)

// minSecretBytes is the least length of Machines.SecretFile.
const minSecretBytes = 16

// DescribeFleet returns the fleet of a scenario. placements is indexed as spec.Nodes is.
// A gateway serves its API on the TCP port with the number of its UDP port.
func DescribeFleet(spec *scenario.Scenario, placements []emulator.Placement) *fleet.Spec {
	result := &fleet.Spec{Sites: make([]fleet.Site, len(spec.Sites)), PositionsNeverLapse: true}
	if robots := spec.FindClass(scenario.RobotClass); robots != nil && robots.ZoneState {
		result.ClassSettings = map[string]roster.ClassSettings{robots.Name: robots.ClassSettings}
	}
	result.Limits.History, result.Limits.AuditRetention = spec.History, spec.AuditRetention
	result.Limits.MessageCacheBytes = spec.MessageCacheBytes
	for index, site := range spec.Sites {
		result.Sites[index] = fleet.Site{Name: site.Name, Zones: site.Zones}
	}
	for index := range spec.Nodes {
		node := &spec.Nodes[index]
		class, address := node.Class, placements[index].Address
		member := fleet.Node{Name: node.Name, Class: class.Name, Listen: address, Capabilities: identity.Capabilities{
			MaxFormat: class.MaxFormat, BufferBytes: class.BufferBytes, BytesPerSecond: class.BytesPerSecond,
			DatagramBytes: uint32(class.MTU - emulator.HeaderBytes),
		}}
		if node.Zone != "" {
			member.Zones = []string{node.Zone}
		}
		if node.IsGateway() {
			member.Role, member.Address, member.API = identity.Gateway, address, address
		} else if class.IsRelay {
			member.Role, member.Address = identity.Relay, address
		}
		site := &result.Sites[node.SiteIndex]
		site.Nodes = append(site.Nodes, member)
	}
	return result
}

// createFleet writes the credentials and the configuration of this machine's nodes, and fills c.Manifest.
func (c *Cluster) createFleet(placements []emulator.Placement) error {
	options := fleet.CreateOptions{IsDisposable: true}
	if path := c.options.Machines.SecretFile; path != "" {
		secret, err := os.ReadFile(path)
		if err != nil {
			return fmt.Errorf("--secret-file: %w", err)
		} else if len(secret) < minSecretBytes {
			return fmt.Errorf("--secret-file %s has %d bytes, and needs at least %d", path, len(secret), minSecretBytes)
		}
		options.Random = rand.NewChaCha8(sha256.Sum256(secret))
	}
	c.describeNodes(placements)
	fleetSpec := DescribeFleet(c.spec, placements)
	for siteIndex, site := range fleetSpec.Sites {
		for index := range site.Nodes {
			site.Nodes[index].DataDirectory = c.Nodes[c.spec.Sites[siteIndex].FirstNode+index].DataDirectory
		}
	}
	options.Include = func(member *fleet.Member) bool { return member.DataDirectory != "" }
	created, err := fleet.Create(fleetSpec, c.Directory.getFleetPath(), options)
	if err != nil {
		return err
	}
	c.Token = created.AdminToken
	return nil
}

func (c *Cluster) describeNodes(placements []emulator.Placement) {
	c.Nodes = make([]Node, len(placements))
	for index, placement := range placements {
		source, node := &c.spec.Nodes[index], &c.Nodes[index]
		*node = Node{
			Name: source.Name, Site: source.Site, Class: source.Class.Name, Zone: source.Zone,
			UDP: placement.Address.String(), Machine: placement.Machine,
		}
		if source.IsGateway() && placement.Address.Addr().IsLoopback() {
			node.API = "http://" + node.UDP
		} else if source.IsGateway() {
			node.API = "https://" + node.UDP
			c.TLSAuthority = filepath.Join(c.Directory.getFleetPath(), fleet.TLSAuthorityFileName)
		}
		if c.IsLocal(index) {
			node.DataDirectory = c.Directory.GetDiskPaths(node.Name).Data
			node.ApplicationLog = c.Directory.GetApplicationLogPath(node.Name)
		}
	}
}
