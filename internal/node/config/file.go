package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// Address is an IP address and a port in a YAML file.
type Address netip.AddrPort

// ParseAddress parses IP:PORT. The error names parameter.
func ParseAddress(parameter, text string) (netip.AddrPort, error) {
	address, err := netip.ParseAddrPort(strings.TrimSpace(text))
	if err != nil {
		return address, fmt.Errorf("%s %q must be an IP address and a port, such as 192.0.2.10:7400 or \"[2001:db8::10]:7400\"", parameter, text)
	}
	if ip := address.Addr().Unmap(); ip.Zone() != "" || ip.Is6() && ip.IsLinkLocalUnicast() {
		return address, fmt.Errorf("%s %q is link-local or names an interface, which has no meaning on other machines: use a global or unique local address", parameter, text)
	}
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port()), nil
}

// UnmarshalYAML implements yaml.Unmarshaler. An error names the line.
func (a *Address) UnmarshalYAML(node *yaml.Node) error {
	address, err := ParseAddress("address", node.Value)
	if err != nil {
		return fmt.Errorf("line %d: %w", node.Line, err)
	}
	*a = Address(address)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return netip.AddrPort(a).MarshalText() }

// IsZero reports whether the address is absent.
func (a Address) IsZero() bool { return !netip.AddrPort(a).IsValid() }

// nodeFile is the layout of node.yaml.
type nodeFile struct {
	Listen         Address      `yaml:"listen,omitempty"`
	Credentials    string       `yaml:"credentials"`
	DataDirectory  string       `yaml:"data_directory"`
	Socket         string       `yaml:"socket"`
	SocketDecoders []string     `yaml:"socket_decoders,omitempty,flow"`
	MachineIDFile  string       `yaml:"machine_id_file,omitempty"`
	Capabilities   Capabilities `yaml:"capabilities"`
	API            apiFile      `yaml:"api,omitempty"`
	Limits         Limits       `yaml:"limits,omitempty"`
	Rosters        string       `yaml:"rosters,omitempty"`
	Relays         []relayFile  `yaml:"relays,omitempty"`
}

type apiFile struct {
	Listen         Address `yaml:"listen,omitempty"`
	TLSCertificate string  `yaml:"tls_certificate,omitempty"`
	TLSKey         string  `yaml:"tls_key,omitempty"`
}

type relayFile struct {
	Name    string  `yaml:"name"`
	Address Address `yaml:"address"`
	Weight  *uint64 `yaml:"weight"`
}

// loader converts one nodeFile.
type loader struct {
	file      nodeFile
	root      yamlfile.Position
	directory string
	node      Node
}

// Load reads the configuration at path, which is the file or the directory that
// holds node.yaml. Relative paths in it start at the file's directory.
func Load(path string) (*Node, error) {
	return runLoader(path, (*loader).loadSettings, (*loader).loadCredentials, (*loader).loadLeafSettings, (*loader).loadRelaySettings)
}

// LoadLeaf equals Load for a leaf, and omits the API and the peers of other roles. A program that calls no other does not link the roster's codec.
func LoadLeaf(path string) (*Node, error) {
	return runLoader(path, (*loader).loadSettings, (*loader).loadCredentials, (*loader).loadLeafSettings)
}

// LoadSettings is Load without the credentials, the API and the peers. It reads no secret file.
func LoadSettings(path string) (*Node, error) { return runLoader(path, (*loader).loadSettings) }

func runLoader(path string, steps ...func(*loader) error) (*Node, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, FileName)
	}
	var l loader
	var err error
	if l.directory, err = filepath.Abs(filepath.Dir(path)); err != nil {
		return nil, err
	}
	text, err := yamlfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if l.root, err = yamlfile.Parse(path, text, &l.file); err != nil {
		return nil, err
	}
	for _, step := range steps {
		if err := step(&l); err != nil {
			return nil, err
		}
	}
	node := l.node // The copy lets the parsed document be collected.
	return &node, nil
}

func (l *loader) resolvePath(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(l.directory, path)
}

func (l *loader) loadSettings() (err error) {
	l.node.Listen = netip.AddrPort(l.file.Listen)
	l.node.DataDirectory = l.resolvePath(cmp.Or(l.file.DataDirectory, DataDirectoryName))
	l.node.Socket = l.resolvePath(cmp.Or(l.file.Socket, SocketName))
	l.node.MachineIDPath = l.resolvePath(l.file.MachineIDFile)
	l.node.SocketDecoders = l.file.SocketDecoders
	if err := ValidateContentTypes(l.node.SocketDecoders, l.root.Key("socket_decoders")); err != nil {
		return err
	}
	if l.node.Capabilities, err = l.file.Capabilities.Convert(l.root.Key("capabilities")); err != nil {
		return err
	}
	l.node.Limits, err = l.file.Limits.Convert(l.root.Key("limits"))
	return err
}

func (l *loader) loadCredentials() error {
	path := l.resolvePath(cmp.Or(l.file.Credentials, CredentialsFileName))
	data, err := os.ReadFile(path)
	if err == nil {
		l.node.Credentials, err = DecodeCredentials(data)
	}
	if err != nil {
		return l.root.Key("credentials").Errorf("credentials %s: %w", path, err)
	}
	l.node.RenewalPath = filepath.Join(filepath.Dir(path), RenewalFileName)
	l.checkSecretMode(path)
	return nil
}

func (l *loader) checkSecretMode(path string) {
	const readableByOthers = 0o004
	if info, err := os.Stat(path); err == nil && info.Mode()&readableByOthers != 0 {
		l.node.ExposedSecretPaths = append(l.node.ExposedSecretPaths, path)
	}
}

// loadLeafSettings loads the peers of a leaf. It rejects an API on any node that is no gateway.
func (l *loader) loadLeafSettings() error {
	switch certificate := &l.node.Credentials.Certificate; {
	case certificate.Role != identity.Gateway && l.file.API != apiFile{}:
		return l.root.Key("api").Errorf("api is set, but %s is a %s and only a gateway serves the API", certificate.Name, certificate.Role)
	case certificate.Role != identity.Leaf:
		return nil
	case l.file.Rosters != "":
		return l.root.Key("rosters").Errorf("rosters is set, but %s is a leaf, which uses relays", certificate.Name)
	}
	return l.loadRelays()
}

// loadRelaySettings loads the API and the peers of a relay or a gateway.
func (l *loader) loadRelaySettings() error {
	if err := l.loadAPI(); err != nil {
		return err
	}
	switch certificate := &l.node.Credentials.Certificate; {
	case certificate.Role == identity.Leaf:
		return nil
	case certificate.Role == identity.Gateway && len(l.file.Relays) > 0:
		return l.root.Key("relays").Errorf("relays is set, but %s is a %s, which uses rosters", certificate.Name, certificate.Role)
	case l.node.Listen.Port() == 0:
		return l.root.Key("listen").Errorf("%s %s needs listen with a fixed port, such as 0.0.0.0:7400", certificate.Role, certificate.Name)
	case len(l.file.Relays) > 0:
		return cmp.Or(l.loadRelays(), l.loadRosters())
	}
	return l.loadRosters()
}

func (l *loader) loadAPI() error {
	file, position := &l.file.API, l.root.Key("api")
	api := API{Listen: netip.AddrPort(file.Listen), TLSCertificate: l.resolvePath(file.TLSCertificate), TLSKey: l.resolvePath(file.TLSKey)}
	switch {
	case api == API{}:
	case !api.Listen.IsValid():
		return position.Errorf("api needs listen, such as 192.0.2.10:7400")
	case (api.TLSCertificate == "") != (api.TLSKey == ""):
		return position.Errorf("api needs both tls_certificate and tls_key, or neither")
	case api.TLSKey == "" && !api.Listen.Addr().IsLoopback():
		return position.Errorf("api listens on %s, which is not loopback, so it needs tls_certificate and tls_key", api.Listen)
	}
	l.node.API = api
	l.checkSecretMode(api.TLSKey)
	return nil
}

func (l *loader) loadRelays() error {
	if len(l.file.Relays) == 0 {
		return l.root.Key("relays").Errorf("relays must list at least one relay")
	}
	for index, file := range l.file.Relays {
		position := l.root.Key("relays").Index(index)
		relay := wire.RelayAddress{Name: file.Name, Address: netip.AddrPort(file.Address), Weight: 1}
		if err := message.ValidateName("relay name", relay.Name); err != nil {
			return position.Wrap(err)
		}
		if relay.Address.Port() == 0 {
			return position.Errorf("relay %s needs an address with a port, such as 192.0.2.10:7400", relay.Name)
		}
		if file.Weight != nil {
			relay.Weight = *file.Weight
		}
		l.node.Relays = append(l.node.Relays, relay)
	}
	return nil
}

func (l *loader) loadRosters() (err error) {
	path, site := l.resolvePath(cmp.Or(l.file.Rosters, RostersFileName)), l.node.Credentials.Certificate.Site
	if l.node.Rosters, err = ReadRosters(path); err != nil {
		return l.root.Key("rosters").Wrap(err)
	}
	if roster.FindSite(site, l.node.Rosters) == nil {
		return l.root.Key("rosters").Errorf("rosters %s does not describe site %s", path, site)
	}
	return nil
}

// EncodeSettings returns the content of node.yaml.
func EncodeSettings(node *Node) ([]byte, error) {
	file := nodeFile{
		Listen: Address(node.Listen), Credentials: CredentialsFileName, DataDirectory: node.DataDirectory, Socket: node.Socket,
		MachineIDFile:  node.MachineIDPath,
		SocketDecoders: node.SocketDecoders,
		Capabilities:   DescribeCapabilities(&node.Capabilities), Limits: describeLimits(&node.Limits),
		API: apiFile{Listen: Address(node.API.Listen), TLSCertificate: node.API.TLSCertificate, TLSKey: node.API.TLSKey},
	}
	for _, relay := range node.Relays {
		file.Relays = append(file.Relays, relayFile{Name: relay.Name, Address: Address(relay.Address), Weight: &relay.Weight})
	}
	if len(node.Rosters) > 0 {
		file.Rosters = RostersFileName
	}
	text, err := yaml.Marshal(&file)
	certificate := &node.Credentials.Certificate
	title := fmt.Appendf(nil, "# Kernwick %s %s of site %s. Paths are relative to this file.\n", certificate.Role, certificate.Name, certificate.Site)
	return append(title, text...), err
}

// Write creates directory, and in it the credentials and node.yaml. It does not
// write the rosters file or the TLS files. If the directory already has
// credentials, the error wraps fs.ErrExist.
func Write(directory string, node *Node) error {
	text, err := EncodeSettings(node)
	if err := cmp.Or(err, os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	credentials, err := os.OpenFile(filepath.Join(directory, CredentialsFileName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = credentials.Write(EncodeCredentials(&node.Credentials))
	if err := cmp.Or(err, credentials.Close()); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, FileName), text, 0o644)
}
