package scenario

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kernwick/kernwick/internal/base/units"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// Limits and defaults of a scenario's fleet.
const (
	maxSiteCount     = 1000
	maxZoneCount     = 1000
	maxNodeCount     = 1_000_000
	maxSiteNodeCount = int(memberset.MaxIndex)
	maxNameLength    = 32
	defaultMTU       = 1500
	// minMTU holds a v1 datagram of 1,200 bytes with its IPv4 and UDP headers.
	minMTU = 1228
	maxMTU = 65535
	// minBufferBytes holds a few datagrams.
	minBufferBytes = 4096
)

// Load reads and parses the scenario file at path.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	scenario.Source = data
	return scenario, nil
}

// Parse parses and validates the text of a scenario file. Errors name the line.
func Parse(data []byte) (*Scenario, error) {
	var document yaml.Node
	if err := yaml.Unmarshal(data, &document); err != nil {
		return nil, err
	}
	if len(document.Content) == 0 {
		return nil, &LineError{Line: 1, Err: errors.New("the file is empty; it needs at least classes and sites")}
	}
	s := &Scenario{}
	root, err := decodeMapping(document.Content[0], fields{
		"seed":            decodeScalar(&s.Seed, parseInRange(parseUnsigned, "an integer", 0, math.MaxUint64)),
		"duration":        decodeScalar(&s.Duration, parseDuration(0)),
		"drain":           decodeScalar(&s.Drain, parseDuration(0)),
		"message_cache":   decodeScalar(&s.MessageCacheBytes, parseSize(1, 1<<30)),
		"history":         decodeScalar(&s.History, parseDuration(minHistory)),
		"audit_retention": decodeScalar(&s.AuditRetention, parseDuration(time.Second)),
		"trend":           s.decodeTrend,
		"wan":             s.decodeWAN,
		"positions":       s.decodePositionFeed,
		"artifact":        s.decodeArtifact,
		"classes":         func(node *yaml.Node) error { return visitPairs(node, s.decodeClass) },
		"expect":          s.decodeExpect,
		"sites":           deferDecoding,
		"traffic":         deferDecoding,
		"faults":          deferDecoding,
	}, "classes", "sites")
	if err != nil {
		return nil, err
	}
	if s.Trend.Start+2*s.Trend.Window > s.Duration {
		return nil, root.rejectKey("trend", "start %v and two windows of %v exceed duration %v", s.Trend.Start, s.Trend.Window, s.Duration)
	}
	if s.Expect.MaxGrowth != nil && !root.hasKey("trend") {
		return nil, root.rejectKey("expect", "max_growth needs trend")
	}
	if err := decodeEach(s.decodeSites)(root.values["sites"]); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(s.Nodes, func(node Node) bool { return node.IsGateway() }) {
		return nil, root.rejectKey("sites", "the fleet needs at least one node of class %s", GatewayClass)
	}
	if err := s.decodeWorkload(root); err != nil {
		return nil, err
	}
	return s, nil
}

func parseUnsigned(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) }

func parseRate(text string) (uint64, error) {
	bitRate, err := units.ParseBitRate(text)
	rate := bitRate.BytesPerSecond()
	if err == nil && rate == 0 {
		err = fmt.Errorf("%q must be positive", text)
	}
	return rate, err
}

func parseSize(low, high uint64) func(string) (uint64, error) {
	return func(text string) (uint64, error) {
		size, err := units.ParseBytes(text)
		if err == nil && (uint64(size) < low || uint64(size) > high) {
			err = fmt.Errorf("%q must be from %d to %d bytes", text, low, high)
		}
		return uint64(size), err
	}
}

func parseFormat(text string) (message.Format, error) {
	format, err := parseInteger(int(message.FormatV1), int(message.FormatV2))(text)
	return message.Format(format), err
}

func parseName(text string) (string, error) {
	if len(text) > maxNameLength {
		return "", fmt.Errorf("name %q is longer than %d characters", text, maxNameLength)
	}
	return text, message.ValidateName("name", text)
}

func (s *Scenario) parseClassName(text string) (string, error) {
	if s.FindClass(text) == nil {
		return "", fmt.Errorf("class %q is not defined under classes", text)
	}
	return text, nil
}

var parseLoss = parseNumber(0, 0.99)

func (s *Scenario) decodeTrend(node *yaml.Node) error {
	_, err := decodeMapping(node, fields{
		"start":  decodeScalar(&s.Trend.Start, parseDuration(0)),
		"window": decodeScalar(&s.Trend.Window, parseDuration(time.Second)),
	}, "window")
	return err
}

func (s *Scenario) decodeWAN(node *yaml.Node) error {
	_, err := decodeMapping(node, fields{
		"latency": decodeScalar(&s.WAN.Latency, parseDuration(0)),
		"rate":    decodeScalar(&s.WAN.BytesPerSecond, parseRate),
		"loss":    decodeScalar(&s.WAN.Loss, parseLoss),
	})
	return err
}

func (s *Scenario) decodeClass(name string, node *yaml.Node) error {
	if _, err := parseName(name); err != nil {
		return err
	}
	class := &Class{Name: name, IsRelay: name == GatewayClass, MTU: defaultMTU}
	class.ZoneState = name == RobotClass
	var formats []message.Format
	entry, err := decodeMapping(node, fields{
		"formats":        decodeList(&formats, parseFormat),
		"rate":           decodeScalar(&class.BytesPerSecond, parseRate),
		"buffer":         decodeScalar(&class.BufferBytes, parseSize(minBufferBytes, 1<<40)),
		"latency":        decodeScalar(&class.Latency, parseDuration(0)),
		"jitter":         decodeScalar(&class.Jitter, parseDuration(0)),
		"loss":           decodeScalar(&class.Loss, parseLoss),
		"fsync":          decodeScalar(&class.Fsync, parseDuration(0)),
		"relay":          decodeScalar(&class.IsRelay, parseBoolean),
		"mtu":            decodeScalar(&class.MTU, parseInteger(minMTU, maxMTU)),
		"stop_guarantee": class.decodeStopGuarantee,
	}, "formats", "rate", "buffer")
	switch {
	case err != nil:
		return err
	case !slices.Contains(formats, message.FormatV1):
		return entry.rejectKey("formats", "%v must include 1, which every node speaks", formats)
	case name == GatewayClass && !class.IsRelay:
		return entry.rejectKey("relay", "false is impossible for class %s", GatewayClass)
	case name != RobotClass && class.StopGuarantee != nil:
		return entry.rejectKey("stop_guarantee", "applies only to class %s, not %s", RobotClass, name)
	}
	class.MaxFormat = slices.Max(formats)
	s.Classes = append(s.Classes, class)
	return nil
}

func (c *Class) decodeStopGuarantee(node *yaml.Node) error {
	c.StopGuarantee = &roster.StopGuarantee{}
	parse := parseInRange(time.ParseDuration, "a duration with a unit", time.Millisecond, roster.MaxStopDuration)
	_, err := decodeMapping(node, fields{
		"max_staleness": decodeScalar(&c.StopGuarantee.MaxStaleness, parse),
		"braking_time":  decodeScalar(&c.StopGuarantee.BrakingTime, parse),
	}, "max_staleness", "braking_time")
	return err
}

func (s *Scenario) decodeSites(node *yaml.Node) error {
	siteCount, zoneCount, siteNodeCount := 1, 1, 0
	var radioRate uint64
	nodeCounts := map[string]int{}
	decodeNodeCount := func(className string, value *yaml.Node) error {
		if _, err := s.parseClassName(className); err != nil {
			return err
		}
		var count int
		err := decodeScalar(&count, parseInteger(0, maxSiteNodeCount))(value)
		nodeCounts[className] = count
		siteNodeCount += count
		return err
	}
	entry, err := decodeMapping(node, fields{
		"count":      decodeScalar(&siteCount, parseInteger(1, maxSiteCount)),
		"zones":      decodeScalar(&zoneCount, parseInteger(1, maxZoneCount)),
		"radio_rate": decodeScalar(&radioRate, parseRate),
		"nodes":      func(node *yaml.Node) error { return visitPairs(node, decodeNodeCount) },
	}, "nodes")
	switch {
	case err != nil:
		return err
	case nodeCounts[GatewayClass] == 0:
		return entry.rejectKey("nodes", "a site needs at least one node of class %s", GatewayClass)
	case siteNodeCount > maxSiteNodeCount:
		return entry.rejectKey("nodes", "%d nodes exceed the limit of %d per site", siteNodeCount, maxSiteNodeCount)
	case len(s.Sites)+siteCount > maxSiteCount || len(s.Nodes)+siteCount*siteNodeCount > maxNodeCount:
		return entry.rejectKey("count", "%d more sites exceed the limit of %d sites or %d nodes", siteCount, maxSiteCount, maxNodeCount)
	}
	for range siteCount {
		s.AddSite(zoneCount, radioRate, nodeCounts)
	}
	return nil
}

// AddSite appends a site and its nodes. nodeCounts is by class name. The
// nodes of each class are dealt to the zones in turn.
func (s *Scenario) AddSite(zoneCount int, radioBytesPerSecond uint64, nodeCounts map[string]int) {
	site := Site{Name: fmt.Sprintf("s%02d", len(s.Sites)), RadioBytesPerSecond: radioBytesPerSecond, FirstNode: len(s.Nodes)}
	for zoneIndex := range zoneCount {
		site.Zones = append(site.Zones, fmt.Sprintf("z%02d", zoneIndex))
	}
	for _, class := range s.Classes {
		for number := range nodeCounts[class.Name] {
			s.Nodes = append(s.Nodes, Node{
				Index: len(s.Nodes), Name: fmt.Sprintf("%s-%s-%04d", site.Name, class.Name, number),
				Site: site.Name, SiteIndex: len(s.Sites), Class: class,
				Zone: site.Zones[number%zoneCount], ZoneIndex: number % zoneCount,
			})
		}
	}
	site.NodeCount = len(s.Nodes) - site.FirstNode
	s.Sites = append(s.Sites, site)
}

func (s *Scenario) decodeExpect(node *yaml.Node) error {
	expect := &s.Expect
	parseCount, parseLimit := parseInteger(0, math.MaxInt32), parseDuration(time.Nanosecond)
	_, err := decodeMapping(node, fields{
		"violations":              decodeScalar(new(int), parseCount), // Any violation fails a run.
		"closure_p50":             decodeOptional(&expect.ClosureP50, parseLimit),
		"closure_p99":             decodeOptional(&expect.ClosureP99, parseLimit),
		"clearance_p50":           decodeOptional(&expect.ClearanceP50, parseLimit),
		"clearance_p99":           decodeOptional(&expect.ClearanceP99, parseLimit),
		"max_healthy_delay":       decodeOptional(&expect.MaxHealthyDelay, parseLimit),
		"max_bulk_delay":          decodeOptional(&expect.MaxBulkDelay, parseLimit),
		"max_recovery_delay":      decodeOptional(&expect.MaxRecoveryDelay, parseLimit),
		"max_growth":              decodeOptional(&expect.MaxGrowth, parseNumber(1, 1000)),
		"max_robot_amplification": decodeOptional(&expect.MaxRobotAmplification, parseNumber(1, 1000)),
		"pending_after_drain":     decodeOptional(&expect.PendingAfterDrain, parseCount),
		"min_closure_samples":     decodeScalar(&expect.MinClosureSamples, parseCount),
		"required_refusals":       decodeList(&expect.RequiredRefusals, parseChoice("version", "expired", "removed")),
	})
	return err
}
