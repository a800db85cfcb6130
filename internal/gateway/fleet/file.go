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

	"github.com/kernwick/kernwick/internal/base/yamlfile"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// maxNodeCount bounds the nodes of a fleet file, because a count is cheap to state and costly to expand.
const maxNodeCount = 1 << 20

// fleetFile is the layout of a fleet file.
type fleetFile struct {
	Classes             map[string]classFile `yaml:"classes"`
	Limits              config.Limits        `yaml:"limits"`
	CertificateLifetime time.Duration        `yaml:"certificate_lifetime"`
	Sites               []siteFile           `yaml:"sites"`
	DeviceFiles         []string             `yaml:"device_files"`
}

type classFile struct {
	Class           `yaml:",inline"`
	ZoneState       bool `yaml:"zone_state"`
	ZonesOnly       bool `yaml:"zones_only"`
	ReportsPosition bool `yaml:"reports_position"`
	StopGuarantee   *struct {
		MaxStaleness time.Duration `yaml:"max_staleness"`
		BrakingTime  time.Duration `yaml:"braking_time"`
	} `yaml:"stop_guarantee"`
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
	// stored holds the classes that the file inherits.
	stored *StoredClasses
	// nameCounts holds how many names were generated with each prefix.
	nameCounts map[string]int
	nodeCount  int
	// defaultSite is the site of a row without one.
	defaultSite string
	// labels has those of the running fleet, and of the nodes so far.
	labels *LabelSpellings
	// selectClasses, if set, makes the classes of a site the current ones. The sites of a running fleet can differ in them.
	selectClasses func(site string) error
}

// LoadSpec reads and validates a fleet file, and the device files that it names.
func LoadSpec(path string) (*Spec, error) {
	return (&StoredClasses{Classes: builtinClasses}).LoadSpec(path, nil)
}

// LoadSpec reads a fleet file whose classes inherit from s, and whose sites join those of rosters.
func (s *StoredClasses) LoadSpec(path string, rosters []*roster.Roster) (*Spec, error) {
	var file fleetFile
	root, err := yamlfile.Load(path, &file)
	if err != nil {
		return nil, err
	}
	builder := specBuilder{stored: s, nameCounts: make(map[string]int), labels: CollectLabelSpellings(rosters)}
	if builder.spec.Classes, err = s.Classes.mergeDeclared(file.Classes, root.Key("classes")); err != nil {
		return nil, err
	}
	if err := builder.addSettings(&file, root); err != nil {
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
	if err := cmp.Or(builder.spec.Validate(), builder.checkRobotClasses(root)); err != nil {
		return nil, err
	}
	return &builder.spec, nil
}

// checkRobotClasses rejects a file with which a zone could be clear although robots in it have not confirmed:
// one with a new class that does not say which classes are robots, or one that exempts the class robot.
func (b *specBuilder) checkRobotClasses(root yamlfile.Position) error {
	stated := b.spec.Limits.RobotClasses
	for _, site := range b.spec.Sites {
		for _, node := range site.Nodes {
			switch {
			case len(stated) == 0 && !IsBuiltinClass(node.Class):
				return root.Key("classes").Key(node.Class).Errorf("class %q is not built in, so limits.robot_classes must say whether clearance waits for it: "+
					"[robot, %[1]s] if it does, or else [robot]", node.Class)
			case len(stated) > 0 && node.Class == RobotClass && !slices.Contains(stated, RobotClass):
				return root.Key("limits").Key("robot_classes").Errorf("robot_classes %v omits the class robot, so clearance would not wait for %s: "+
					"add robot, or give such devices another class", stated, node.Name)
			}
		}
	}
	return nil
}

func (f *fleetFile) checkCertificateLifetime(root yamlfile.Position) error {
	if text, isSet := root.FindValue("certificate_lifetime"); isSet && f.CertificateLifetime <= 0 {
		return root.Key("certificate_lifetime").Errorf("certificate_lifetime %s must be positive", text)
	}
	return nil
}

func (b *specBuilder) addSettings(file *fleetFile, root yamlfile.Position) (err error) {
	if err := file.checkCertificateLifetime(root); err != nil {
		return err
	}
	if len(file.Sites) == 0 {
		return root.Key("sites").Errorf("sites must list at least one site")
	}
	// A misspelt class would exempt its robots from every clearance.
	for index, class := range file.Limits.RobotClasses {
		if _, isKnown := b.spec.Classes[class]; !isKnown && !IsBuiltinClass(class) {
			return root.Key("limits").Key("robot_classes").Index(index).Wrap(b.describeUnknownClass(class))
		}
	}
	b.spec.CertificateLifetime = file.CertificateLifetime
	b.spec.Limits, err = file.Limits.Convert(root.Key("limits"))
	return cmp.Or(err, b.addDeclarations(file.Classes, root.Key("classes")))
}

func (b *specBuilder) addDeclarations(classes map[string]classFile, position yamlfile.Position) error {
	b.spec.ClassSettings = map[string]roster.ClassSettings{}
	for _, name := range slices.Sorted(maps.Keys(classes)) {
		declared := roster.ClassSettings{ZoneState: classes[name].ZoneState, StopGuarantee: (*roster.StopGuarantee)(classes[name].StopGuarantee)}
		if err := declared.Validate(); err != nil {
			return position.Key(name).Key("stop_guarantee").Wrap(err)
		}
		declared.ZonesOnly = classes[name].ZonesOnly
		if err := declared.Validate(); err != nil {
			return position.Key(name).Key("zones_only").Wrap(err)
		}
		if declared.ReportsPosition = classes[name].ReportsPosition; declared != (roster.ClassSettings{}) {
			b.spec.ClassSettings[name] = declared
		}
	}
	return nil
}

func (b *specBuilder) describeUnknownClass(class string) error {
	return cmp.Or(b.stored.CheckKnown(class),
		fmt.Errorf("class %q is not one of %s; declare it under classes", class, strings.Join(b.spec.Classes.ListNames(), ", ")))
}

// newClassNode returns a node with only the settings of the named class.
func (b *specBuilder) newClassNode(name string, position yamlfile.Position) (Node, error) {
	node := Node{Class: b.spec.Classes.MatchName(name)}
	class, isKnown := b.spec.Classes[node.Class]
	if !isKnown {
		return node, position.Wrap(b.describeUnknownClass(name))
	}
	err := class.ConfigureNode(&node, position)
	return node, err
}

func (b *specBuilder) addSite(file *siteFile, position yamlfile.Position) error {
	site := Site{Name: file.Name, Zones: file.Zones, position: position}
	template, err := b.newClassNode(GatewayClass, position.Key("gateways"))
	if err != nil {
		return err
	}
	for index, gateway := range file.Gateways {
		if err := b.labels.AddNew(gateway.Labels); err != nil {
			return position.Key("gateways").Index(index).Key("labels").Wrap(err)
		}
		node := b.buildNode(&site, template, &gateway.memberFile, position.Key("gateways").Index(index))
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
	template, err := b.newClassNode(file.Class, position.Key("class"))
	switch {
	case err != nil:
		return err
	case template.Class == GatewayClass:
		return position.Key("class").Errorf("class %q is not for devices: list gateways under the site's gateways", file.Class)
	case count < 0 || count > maxSiteNodeCount:
		return position.Key("count").Errorf("count %d must be between 0 and %d", count, maxSiteNodeCount)
	case count > 1 && (file.Name != "" || !file.Address.IsZero()):
		return position.Key("count").Errorf("count %d cannot be combined with name or address, which describe one device", count)
	case b.nodeCount+count > maxNodeCount:
		return position.Errorf("the fleet has more than the limit of %d nodes", maxNodeCount)
	}
	if err := b.labels.AddNew(file.Labels); err != nil {
		return position.Key("labels").Wrap(err)
	}
	for range count {
		site.Nodes = append(site.Nodes, b.buildNode(site, template, &file.memberFile, position))
	}
	return nil
}

// buildNode completes a copy of the node of a class. The default name is SITE-CLASS-NNNN.
func (b *specBuilder) buildNode(site *Site, node Node, file *memberFile, position yamlfile.Position) Node {
	node.Name, node.Labels, node.position = file.Name, file.Labels, position
	node.Address, node.Listen = netip.AddrPort(file.Address), netip.AddrPort(file.Listen)
	if file.Zone != "" {
		node.Zones = []string{matchName(file.Zone, site.Zones)}
	}
	if node.Name == "" {
		prefix := site.Name + "-" + node.Class
		node.Name = fmt.Sprintf("%s-%04d", prefix, b.nameCounts[prefix])
		b.nameCounts[prefix]++
	}
	b.nodeCount++
	return node
}

// matchName returns the only declared name that equals name without regard to letter case, or else name.
func matchName(name string, declaredNames []string) string {
	match, matchCount := name, 0
	for _, candidate := range declaredNames {
		if strings.EqualFold(candidate, name) {
			match, matchCount = candidate, matchCount+1
		}
	}
	if matchCount > 1 {
		return name
	}
	return match
}
