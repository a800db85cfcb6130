package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// Limits of a scenario's workload. They bound the memory of its plan.
const (
	maxSenderCount     = 100_000
	maxPublishCount    = 20_000_000
	maxFaultRepetition = 100_000
	maxPayloadSize     = 64 << 20
)

// decodeWorkload decodes the traffic and the faults, which refer to the fleet and to each other.
func (s *Scenario) decodeWorkload(root mapping) error {
	var entries []mapping
	if root.hasKey("traffic") {
		err := decodeEach(func(node *yaml.Node) error {
			entry, err := s.decodeTraffic(node)
			entries = append(entries, entry)
			return err
		})(root.values["traffic"])
		if err != nil {
			return err
		}
	}
	for index, entry := range entries {
		if err := s.validateTraffic(&s.Traffic[index], entry); err != nil {
			return err
		}
	}
	if !root.hasKey("faults") {
		return nil
	}
	return decodeEach(s.decodeFault)(root.values["faults"])
}

func (s *Scenario) decodeTraffic(node *yaml.Node) (mapping, error) {
	traffic := Traffic{
		Origin: OriginLocal, Arrival: ArrivalPoisson, Payload: PayloadRandom, Priority: message.Normal,
		Retention: time.Hour, MinFormat: message.FormatV1, Stop: s.Duration,
	}
	var require Scope
	entry, err := decodeMapping(node, fields{
		"name":               decodeScalar(&traffic.Name, parseName),
		"operation":          decodeScalar(&traffic.Operation, parseChoice(OperationPublish, OperationCloseZone)),
		"hold":               decodeScalar(&traffic.Hold, parseDuration(0)),
		"senders":            decodeScalar(&traffic.SenderCount, parseInteger(1, maxSenderCount)),
		"share_senders_with": decodeScalar(&traffic.ShareSendersWith, parseName),
		"origin":             decodeScalar(&traffic.Origin, parseChoice(OriginLocal, OriginRemote)),
		"rate":               decodeScalar(&traffic.Rate, parseNumber(1e-6, 1e6)),
		"arrival":            decodeScalar(&traffic.Arrival, parseChoice(ArrivalPoisson, ArrivalUniform, ArrivalBurst)),
		"burst_size":         decodeScalar(&traffic.BurstSize, parseInteger(1, 100_000)),
		"size":               traffic.decodeSize,
		"payload":            decodeScalar(&traffic.Payload, parseChoice(PayloadJSON, PayloadRandom, PayloadVersions)),
		"priority":           decodeScalar(&traffic.Priority, parsePriority),
		"scope":              decodeScalar(&traffic.Scope, parseChoice(ScopeZone, ScopeSite, ScopeFleet)),
		"require":            decodeScalar(&require, parseChoice(ScopeZone)),
		"classes":            decodeList(&traffic.Classes, s.parseClassName),
		"skew":               decodeScalar(&traffic.Skew, parseNumber(0, 100)),
		"threshold":          decodeScalar(&traffic.Threshold, parseThreshold),
		"retention":          decodeScalar(&traffic.Retention, parseDuration(time.Millisecond)),
		"min_format":         decodeScalar(&traffic.MinFormat, parseFormat),
		"start":              decodeScalar(&traffic.Start, parseDuration(0)),
		"stop":               decodeScalar(&traffic.Stop, parseDuration(0)),
	}, "name", "rate")
	if err == nil && traffic.Operation == OperationCloseZone {
		err = traffic.completeClosures(entry, require)
	} else if err == nil {
		err = validatePublishKeys(entry)
	}
	if err != nil {
		return entry, err
	}
	if s.FindTraffic(traffic.Name) >= 0 {
		return entry, entry.rejectKey("name", "%q is the name of an earlier entry", traffic.Name)
	}
	if !entry.hasKey("classes") && traffic.Operation != OperationCloseZone {
		for _, class := range s.Classes {
			traffic.Classes = append(traffic.Classes, class.Name)
		}
	}
	if !entry.hasKey("senders") && !entry.hasKey("share_senders_with") {
		traffic.SenderCount = 1
	}
	traffic.RequiresZone = require == ScopeZone
	traffic.Stop = min(traffic.Stop, s.Duration)
	s.Traffic = append(s.Traffic, traffic)
	return entry, nil
}

func validatePublishKeys(entry mapping) error {
	if entry.hasKey("hold") {
		return entry.rejectKey("hold", "needs operation %s", OperationCloseZone)
	}
	return entry.requireKeys("size", "scope")
}

// completeClosures sets the defaults of an entry that closes zones, and rejects what no closure can have.
func (t *Traffic) completeClosures(entry mapping, require Scope) error {
	robots := []string{RobotClass}
	switch t.Scope = cmp.Or(t.Scope, ScopeZone); {
	case t.Scope != ScopeZone && require != ScopeZone:
		return entry.rejectKey("scope", "%s names no zone to close", t.Scope)
	case entry.hasKey("priority") && t.Priority != message.Safety:
		return entry.rejectKey("priority", "%s is impossible for a closure, which has priority safety", t.Priority)
	case entry.hasKey("classes") && !slices.Equal(t.Classes, robots):
		return entry.rejectKey("classes", "%v is impossible for a closure, which goes to %v", t.Classes, robots)
	case t.Threshold != Threshold{}:
		return entry.rejectKey("threshold", "%v is impossible for a closure, which needs all", t.Threshold)
	case t.MinFormat != message.FormatV1:
		return entry.rejectKey("min_format", "%d is impossible for a closure, which needs format 1", t.MinFormat)
	case t.MaxSize > zonestate.MaxPayloadBytes:
		return entry.rejectKey("size", "%d bytes exceed the limit of %d for a closure", t.MaxSize, zonestate.MaxPayloadBytes)
	}
	t.Priority, t.Classes = message.Safety, robots
	return nil
}

func parsePriority(text string) (message.Priority, error) {
	return message.ParsePriority(strings.ToLower(text))
}

func (t *Traffic) decodeSize(node *yaml.Node) error {
	parse := parseSize(1, maxPayloadSize)
	if node.Kind != yaml.SequenceNode {
		err := decodeScalar(&t.MinSize, parse)(node)
		t.MaxSize = t.MinSize
		return err
	}
	var sizes []uint64
	if err := decodeList(&sizes, parse)(node); err != nil {
		return err
	}
	if len(sizes) != 2 || sizes[0] > sizes[1] {
		return fmt.Errorf("%v must be [min, max] with min at most max", sizes)
	}
	t.MinSize, t.MaxSize = sizes[0], sizes[1]
	return nil
}

func (s *Scenario) validateTraffic(traffic *Traffic, entry mapping) error {
	owner := s.FindTraffic(traffic.ShareSendersWith)
	switch {
	case entry.hasKey("senders") && entry.hasKey("share_senders_with"):
		return entry.rejectKey("share_senders_with", "cannot be combined with senders")
	case entry.hasKey("share_senders_with") && (owner < 0 || s.Traffic[owner].SenderCount == 0):
		return entry.rejectKey("share_senders_with", "%q is not a traffic entry with senders of its own", traffic.ShareSendersWith)
	case (traffic.Arrival == ArrivalBurst) != entry.hasKey("burst_size"):
		return entry.rejectKey("burst_size", "is required with arrival burst and not allowed otherwise; arrival is %s", traffic.Arrival)
	case traffic.RequiresZone && traffic.Scope != ScopeSite:
		return entry.rejectKey("require", "needs scope site, not %s", traffic.Scope)
	case traffic.Start >= traffic.Stop:
		return entry.rejectKey("start", "%v must be before stop and duration (%v)", traffic.Start, traffic.Stop)
	case traffic.Rate*(traffic.Stop-traffic.Start).Seconds() > maxPublishCount:
		return entry.rejectKey("rate", "%v per second exceeds the limit of %d publishes", traffic.Rate, maxPublishCount)
	}
	if len(s.listDestinations(traffic)) == 0 {
		return entry.rejectKey("classes", "no %s has enough nodes of %v for threshold %v", traffic.Scope, traffic.Classes, traffic.Threshold)
	}
	return nil
}

func (s *Scenario) decodeFault(node *yaml.Node) error {
	fault := Fault{Select: Selection{Site: AnySite}}
	entry, err := decodeMapping(node, fields{
		"at":     decodeScalar(&fault.At, parseDuration(0)),
		"for":    decodeScalar(&fault.For, parseDuration(time.Millisecond)),
		"every":  decodeScalar(&fault.Every, parseDuration(time.Millisecond)),
		"action": decodeScalar(&fault.Action, parseChoice(Actions...)),
		"rate":   decodeScalar(&fault.BytesPerSecond, parseRate),
		"offset": decodeScalar(&fault.Offset, parseDuration(-maxDuration)),
		"select": func(node *yaml.Node) error { return s.decodeSelection(node, &fault.Select) },
	}, "at", "action", "select")
	switch {
	case err != nil:
		return err
	case fault.At > s.Duration+s.Drain:
		return entry.rejectKey("at", "%v is after the end of the run at %v", fault.At, s.Duration+s.Drain)
	case fault.Every > 0 && s.Duration/fault.Every > maxFaultRepetition:
		return entry.rejectKey("every", "%v exceeds the limit of %d repetitions", fault.Every, maxFaultRepetition)
	case (fault.Action == ActionThrottle) != entry.hasKey("rate"):
		return entry.rejectKey("rate", "is required with action throttle and not allowed otherwise; action is %s", fault.Action)
	case (fault.Action == ActionClockSkew) != entry.hasKey("offset"):
		return entry.rejectKey("offset", "is required with action clock_skew and not allowed otherwise; action is %s", fault.Action)
	case fault.Select.IsWholeMachine && slices.Contains([]Action{ActionMove, ActionRemove, ActionPartitionSite}, fault.Action):
		return entry.rejectKey("select", "whole_machine is not allowed with action %s", fault.Action)
	case (fault.Action.IsStatement() || fault.Action == ActionStartLate) && (fault.Select.Class != RobotClass || fault.Select.IsWholeMachine):
		return entry.rejectKey("select", "action %s needs class %s and no whole_machine", fault.Action, RobotClass)
	case fault.Action == ActionStartLate && fault.At+fault.Every > 0:
		return entry.rejectKey("at", "action %s needs at 0s and no every; at is %v and every is %v", fault.Action, fault.At, fault.Every)
	case fault.Action == ActionLosePosition && !s.PositionFeed.HasDrivingRobots():
		return entry.rejectKey("action", "%s needs positions", fault.Action)
	case fault.Action == ActionMove && s.PositionFeed.HasDrivingRobots():
		return entry.rejectKey("action", "%s cannot be combined with positions, with which robots drive by themselves", fault.Action)
	case fault.Action == ActionRemove && entry.hasKey("for"):
		return entry.rejectKey("for", "action remove cannot be undone")
	}
	s.Faults = append(s.Faults, fault)
	return nil
}

func (s *Scenario) decodeSelection(node *yaml.Node, selection *Selection) error {
	entry, err := decodeMapping(node, fields{
		"class":         decodeScalar(&selection.Class, s.parseClassName),
		"site":          decodeScalar(&selection.Site, parseInteger(0, len(s.Sites)-1)),
		"fraction":      decodeScalar(&selection.Fraction, parseNumber(1e-9, 1)),
		"count":         decodeScalar(&selection.Count, parseInteger(1, maxNodeCount)),
		"skip_first":    decodeScalar(&selection.SkippedCount, parseInteger(1, maxNodeCount)),
		"hosts_sender":  decodeScalar(&selection.HostsSender, parseName),
		"whole_machine": decodeScalar(&selection.IsWholeMachine, parseBoolean),
	})
	switch {
	case err != nil:
		return err
	case entry.hasKey("fraction") && entry.hasKey("count"):
		return entry.rejectKey("count", "cannot be combined with fraction")
	case entry.hasKey("hosts_sender") && entry.hasKey("skip_first"):
		return entry.rejectKey("skip_first", "cannot be combined with hosts_sender")
	case entry.hasKey("hosts_sender") && s.FindTraffic(selection.HostsSender) < 0:
		return entry.rejectKey("hosts_sender", "%q is not the name of a traffic entry", selection.HostsSender)
	case entry.hasKey("hosts_sender") && !slices.Contains([]string{"", GatewayClass}, selection.Class):
		return entry.rejectKey("class", "%q cannot host a sender; only a %s does", selection.Class, GatewayClass)
	}
	matchCount := len(s.listMatchingNodes(selection))
	if entry.hasKey("hosts_sender") {
		matchCount = len(s.listHostingSites(selection))
	}
	if matchCount < max(selection.Count, 1) {
		return newLineError(node, "select: %d nodes match, but the fault needs %d", matchCount, max(selection.Count, 1))
	}
	return nil
}
