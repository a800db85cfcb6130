package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/config"
	"github.com/kernwick/kernwick/internal/identity"
	"github.com/kernwick/kernwick/internal/message"
	"github.com/kernwick/kernwick/internal/units"
	"github.com/kernwick/kernwick/internal/yamlfile"
)

// GatewayClass is the class of every gateway.
const GatewayClass = "gateway"

// maxNodeCount bounds the nodes of a fleet file, because a count is cheap to state and costly to expand.
const maxNodeCount = 1 << 20

// builtinClasses holds the classes that need no declaration.
var builtinClasses = map[string]config.Capabilities{
	GatewayClass: {Formats: []int{1, 2}, Rate: 1 * units.Gbit, Buffer: 16 * units.MiB},
	"scanner":    {Formats: []int{1, 2}, Rate: 50 * units.Mbit, Buffer: 1 * units.MiB},
	"robot":      {Formats: []int{1}, Rate: 10 * units.Mbit, Buffer: 64 * units.KiB},
}

// GetBuiltinCapabilities returns the defaults of the class gateway, scanner or robot, and whether class is one of those.
func GetBuiltinCapabilities(class string) (capabilities config.Capabilities, found bool) {
	capabilities, found = builtinClasses[class]
	return capabilities, found
}

// fleetFile is the layout of a fleet file.
type fleetFile struct {
	Classes             map[string]classFile `yaml:"classes"`
	Limits              config.Limits        `yaml:"limits"`
	CertificateLifetime time.Duration        `yaml:"certificate_lifetime"`
	Sites               []siteFile           `yaml:"sites"`
	DeviceFiles         []string             `yaml:"device_files"`
}

type classFile struct {
	config.Capabilities `yaml:",inline"`
	Relay               bool     `yaml:"relay"`
	SocketDecoders      []string `yaml:"socket_decoders"`
}

type siteFile struct {
	Name     string        `yaml:"name"`
	Zones    []string      `yaml:"zones"`
	Gateways []gatewayFile `yaml:"gateways"`
	Devices  []deviceFile  `yaml:"devices"`
}

// memberFile has the keys that gateways and devices share.
type memberFile struct {
	Name    string            `yaml:"name"`
	Zone    string            `yaml:"zone"`
	Labels  map[string]string `yaml:"labels"`
	Address config.Address    `yaml:"address"`
	Listen  config.Address    `yaml:"listen"`
}

type gatewayFile struct {
	memberFile `yaml:",inline"`
	API        config.Address `yaml:"api"`
	APIHosts   []string       `yaml:"api_hosts"`
}

type deviceFile struct {
	memberFile `yaml:",inline"`
	Class      string `yaml:"class"`
	Count      *int   `yaml:"count"`
}

// specBuilder expands a fleetFile.
type specBuilder struct {
	spec Spec
	// classes holds, for each class, a node with its Class, Role and Capabilities.
	classes map[string]Node
	// nameCounts holds how many names were generated with each prefix.
	nameCounts map[string]int
	nodeCount  int
}

// LoadSpec reads and validates a fleet file, and the device files that it names.
func LoadSpec(path string) (*Spec, error) {
	var file fleetFile
	root, err := yamlfile.Load(path, &file)
	if err != nil {
		return nil, err
	}
	builder := specBuilder{classes: make(map[string]Node), nameCounts: make(map[string]int)}
	if err := cmp.Or(builder.addClasses(file.Classes, root.Key("classes")), builder.addSettings(&file, root)); err != nil {
		return nil, err
	}
	for index := range file.Sites {
		if err := builder.addSite(&file.Sites[index], root.Key("sites").Index(index)); err != nil {
			return nil, err
		}
	}
	for index, name := range file.DeviceFiles {
		if !filepath.IsAbs(name) {
			name = filepath.Join(filepath.Dir(path), name)
		}
		data, err := yamlfile.ReadFile(name)
		if err != nil {
			return nil, root.Key("device_files").Index(index).Wrap(err)
		}
		if err := builder.addDeviceFile(name, data); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(builder.spec.Validate(), builder.checkRobotClassesStated(root.Key("classes"))); err != nil {
		return nil, err
	}
	return &builder.spec, nil
}

// checkRobotClassesStated rejects a new class unless the file says which classes are robots.
// With the default, a zone would be clear although robots of that class have not confirmed.
func (b *specBuilder) checkRobotClassesStated(position yamlfile.Position) error {
	if len(b.spec.Limits.RobotClasses) > 0 {
		return nil
	}
	for _, site := range b.spec.Sites {
		for _, node := range site.Nodes {
			if _, isBuiltin := builtinClasses[node.Class]; !isBuiltin {
				return position.Key(node.Class).Errorf("class %q is not built in, so limits.robot_classes must say whether clearance waits for it: "+
					"[robot, %[1]s] if it does, or else [robot]", node.Class)
			}
		}
	}
	return nil
}

func (b *specBuilder) addSettings(file *fleetFile, root yamlfile.Position) (err error) {
	if text, isSet := root.FindValue("certificate_lifetime"); isSet && file.CertificateLifetime <= 0 {
		return root.Key("certificate_lifetime").Errorf("certificate_lifetime %s must be positive", text)
	}
	if len(file.Sites) == 0 {
		return root.Key("sites").Errorf("sites must list at least one site")
	}
	// A misspelt class would exempt its robots from every clearance.
	for index, class := range file.Limits.RobotClasses {
		if _, isKnown := b.classes[class]; !isKnown {
			return root.Key("limits").Key("robot_classes").Index(index).Wrap(b.describeUnknownClass(class))
		}
	}
	b.spec.CertificateLifetime = file.CertificateLifetime
	b.spec.Limits, err = file.Limits.Convert(root.Key("limits"))
	return err
}

func (b *specBuilder) addClasses(declared map[string]classFile, position yamlfile.Position) error {
	names := slices.Concat(slices.Sorted(maps.Keys(builtinClasses)), slices.Sorted(maps.Keys(declared)))
	for _, name := range names {
		file, defaults, position := declared[name], builtinClasses[name], position.Key(name)
		if err := message.ValidateName("class", name); err != nil {
			return position.Wrap(err)
		}
		if other := matchName(name, slices.Collect(maps.Keys(b.classes))); other != name {
			return position.Errorf("class %q differs from class %q only in letter case", name, other)
		}
		if file.Formats == nil {
			file.Formats = defaults.Formats
		}
		if _, isSet := position.FindValue("rate"); !isSet {
			file.Rate = cmp.Or(file.Rate, defaults.Rate)
		}
		if _, isSet := position.FindValue("buffer"); !isSet {
			file.Buffer = cmp.Or(file.Buffer, defaults.Buffer)
		}
		capabilities, err := file.Convert(position)
		if err := cmp.Or(err, config.ValidateContentTypes(file.SocketDecoders, position.Key("socket_decoders"))); err != nil {
			return err
		}
		class := Node{Class: name, Capabilities: capabilities, SocketDecoders: file.SocketDecoders}
		if name == GatewayClass {
			class.Role = identity.Gateway
		} else if file.Relay {
			class.Role = identity.Relay
		}
		b.classes[name] = class
	}
	return nil
}

func (b *specBuilder) describeUnknownClass(class string) error {
	return fmt.Errorf("class %q is not one of %s; declare it under classes", class, strings.Join(slices.Sorted(maps.Keys(b.classes)), ", "))
}

func (b *specBuilder) addSite(file *siteFile, position yamlfile.Position) error {
	site := Site{Name: file.Name, Zones: file.Zones, position: position}
	for index, gateway := range file.Gateways {
		node := b.buildNode(&site, GatewayClass, &gateway.memberFile, position.Key("gateways").Index(index))
		node.API, node.APIHosts = cmp.Or(netip.AddrPort(gateway.API), node.Listen, node.Address), gateway.APIHosts
		site.Nodes = append(site.Nodes, node)
	}
	for index := range file.Devices {
		if err := b.addDevices(&site, &file.Devices[index], position.Key("devices").Index(index)); err != nil {
			return err
		}
	}
	b.spec.Sites = append(b.spec.Sites, site)
	return nil
}

func (b *specBuilder) addDevices(site *Site, file *deviceFile, position yamlfile.Position) error {
	count := 1
	if file.Count != nil {
		count = *file.Count
	}
	class := matchName(file.Class, slices.Collect(maps.Keys(b.classes)))
	switch _, isKnown := b.classes[class]; {
	case !isKnown:
		return position.Key("class").Wrap(b.describeUnknownClass(file.Class))
	case class == GatewayClass:
		return position.Key("class").Errorf("class %q is not for devices: list gateways under the site's gateways", file.Class)
	case count < 0 || count > maxSiteNodeCount:
		return position.Key("count").Errorf("count %d must be between 0 and %d", count, maxSiteNodeCount)
	case count > 1 && (file.Name != "" || !file.Address.IsZero()):
		return position.Key("count").Errorf("count %d cannot be combined with name or address, which describe one device", count)
	case b.nodeCount+count > maxNodeCount:
		return position.Errorf("the fleet has more than the limit of %d nodes", maxNodeCount)
	}
	for range count {
		site.Nodes = append(site.Nodes, b.buildNode(site, class, &file.memberFile, position))
	}
	return nil
}

// buildNode names a node without a name SITE-CLASS-NNNN.
func (b *specBuilder) buildNode(site *Site, class string, file *memberFile, position yamlfile.Position) Node {
	node := b.classes[class]
	node.Name, node.Labels, node.position = file.Name, file.Labels, position
	node.Address, node.Listen = netip.AddrPort(file.Address), netip.AddrPort(file.Listen)
	if file.Zone != "" {
		node.Zones = []string{matchName(file.Zone, site.Zones)}
	}
	if node.Name == "" {
		prefix := site.Name + "-" + class
		node.Name = fmt.Sprintf("%s-%04d", prefix, b.nameCounts[prefix])
		b.nameCounts[prefix]++
	}
	b.nodeCount++
	return node
}

// matchName returns the only declared name that equals name without regard to letter case, or else name.
func matchName(name string, declared []string) string {
	match, matchCount := name, 0
	for _, candidate := range declared {
		if strings.EqualFold(candidate, name) {
			match, matchCount = candidate, matchCount+1
		}
	}
	if matchCount > 1 {
		return name
	}
	return match
}
