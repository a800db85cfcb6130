package fleet

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"io"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/node/config"
)

// Fleet is a new fleet, in memory.
type Fleet struct {
	Issuer
	// AdminToken permits every API request.
	AdminToken string
	// Members lists every node, in the order of the Spec.
	Members []Member
}

// Member is a node with its key and its entry in a roster.
type Member struct {
	Node
	Site       string
	Index      memberset.Index
	PrivateKey identity.PrivateKey
}

// Issuer makes the configuration of members. To enroll a node in a running
// fleet, fill one with the authority and the current rosters. Its methods are
// safe for concurrent use; its fields must not change after the first call.
type Issuer struct {
	Authority Authority
	// Rosters must include the member's site. A gateway needs every site.
	Rosters []*roster.Roster
	Limits  protocol.Limits
	// NotAfter is when certificates expire.
	NotAfter time.Time
	// NotAfterBySite overrides NotAfter.
	NotAfterBySite map[string]time.Time

	mutex        sync.Mutex
	relays       map[string][]wire.RelayAddress
	removedNames map[string]bool
}

// Generate creates the authority, the keys and the rosters. They depend only on spec and on the bytes of random.
func Generate(spec *Spec, random io.Reader) (*Fleet, error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	var seed [ed25519.SeedSize + 8]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, fmt.Errorf("generate the authority: %w", err)
	}
	fleet := &Fleet{Issuer: Issuer{
		Authority: Authority{Key: ed25519.NewKeyFromSeed(seed[:ed25519.SeedSize])},
		Limits:    spec.Limits,
		NotAfter:  time.Now().Add(cmp.Or(spec.CertificateLifetime, DefaultCertificateLifetime)),
	}}
	fleet.AdminToken = token.Issue(fleet.Authority.Key,
		token.Claims{ID: hex.EncodeToString(seed[ed25519.SeedSize:]), Name: "admin", Actions: []token.Action{token.Admin}})
	for i := range spec.Sites {
		site, members, err := GenerateSite(&spec.Sites[i], random)
		if err != nil {
			return nil, err
		}
		fleet.Rosters, fleet.Members = append(fleet.Rosters, site), append(fleet.Members, members...)
	}
	for _, site := range fleet.Rosters {
		site.Voters, site.Settings = SelectVoters(site, fleet.Rosters), spec.BuildSettings()
		// Every ledger imports each roster before its first epoch, so one that is too large would stop all sites.
		if err := protocol.CheckRosterSize(site); err != nil {
			return nil, err
		}
	}
	return fleet, nil
}

// GenerateSite creates a key for each node of site, and its first roster, which has no voters yet.
func GenerateSite(site *Site, random io.Reader) (*roster.Roster, []Member, error) {
	members := make([]Member, len(site.Nodes))
	for index, node := range site.Nodes {
		members[index] = Member{Node: node, Site: site.Name, Index: memberset.Index(index)}
		if _, err := io.ReadFull(random, members[index].PrivateKey[:]); err != nil {
			return nil, nil, fmt.Errorf("generate the key of %s: %w", node.Name, err)
		}
	}
	return &roster.Roster{Site: site.Name, Version: 1, Zones: site.Zones, Members: DescribeMembers(members)}, members, nil
}

// DescribeMembers returns the entries in a roster of members that have private keys.
func DescribeMembers(members []Member) []roster.Member {
	entries := make([]roster.Member, len(members))
	runInParallel(len(members), func(index int) {
		entries[index] = members[index].Describe(config.ComputePublicKey(members[index].PrivateKey))
	})
	return entries
}

// Describe returns the node's entry in a roster.
func (n *Node) Describe(publicKey identity.PublicKey) roster.Member {
	member := roster.Member{Name: n.Name, Class: n.Class, Role: n.Role, PublicKey: publicKey, Labels: n.Labels, InitialZones: n.Zones}
	if n.Role >= identity.Relay {
		member.Address, member.BytesPerSecond = n.Address, n.Capabilities.BytesPerSecond
	}
	return member
}

// GetNotAfter returns when the certificates of site expire.
func (i *Issuer) GetNotAfter(site string) time.Time {
	return cmp.Or(i.NotAfterBySite[site], i.NotAfter)
}

// BuildSettings returns the part of the node's configuration that depends on no key and no roster.
func (n *Node) BuildSettings() *config.Node {
	return &config.Node{
		Listen:         cmp.Or(n.Listen, n.Address),
		DataDirectory:  cmp.Or(n.DataDirectory, config.DataDirectoryName),
		Socket:         cmp.Or(n.Socket, config.SocketName),
		SocketDecoders: n.SocketDecoders,
		MachineIDPath:  n.MachineIDPath,
		Capabilities:   n.Capabilities,
	}
}

// Configure signs the certificate of member and returns its configuration, with
// paths that are relative to its directory. It panics unless Rosters has the member.
func (i *Issuer) Configure(member *Member) *config.Node {
	site := roster.FindSite(member.Site, i.Rosters)
	node := member.BuildSettings()
	node.Credentials = *i.signCredentials(site, member.Index)
	node.Credentials.PrivateKey, node.Credentials.IsTransferred = member.PrivateKey, i.hasRemovedMember(member.Name)
	switch member.Role {
	case identity.Leaf:
		node.Relays = i.listRelays(member.Site)
	case identity.Relay:
		node.Rosters = []*roster.Roster{site}
		node.Relays = roster.ListFallbacks(member.Site, i.Rosters)
	case identity.Gateway:
		node.Rosters, node.Limits, node.API.Listen = i.Rosters, i.Limits, member.API
		if needsTLS(member.API) {
			node.API.TLSCertificate, node.API.TLSKey = TLSCertificateFileName, tlsKeyFileName
		}
	}
	return node
}

func needsTLS(address netip.AddrPort) bool { return address.IsValid() && !address.Addr().IsLoopback() }

func (i *Issuer) hasRemovedMember(name string) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.removedNames == nil {
		i.removedNames = roster.CollectRemovedNames(i.Rosters)
	}
	return i.removedNames[name]
}

func (i *Issuer) listRelays(site string) []wire.RelayAddress {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.relays == nil {
		i.relays = make(map[string][]wire.RelayAddress)
	}
	if i.relays[site] == nil {
		i.relays[site] = roster.ListRelays(site, i.Rosters)
	}
	return i.relays[site]
}

// runInParallel calls work with each index below count, on all CPUs.
func runInParallel(count int, work func(index int)) {
	var group sync.WaitGroup
	workerCount := min(count, runtime.GOMAXPROCS(0))
	for first := range workerCount {
		group.Go(func() {
			for index := first; index < count; index += workerCount {
				work(index)
			}
		})
	}
	group.Wait()
}
