package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	machineCount = 5
	// longRetention outlasts a run, so such a message never expires.
	longRetention   = time.Hour
	maxPayloadBytes = 4 << 20
)

// profile selects the fleet, the clients and the faults of a run. All share one record and one set of rules.
type profile string

const (
	// profileLoad has two busy sites whose ledgers keep their quorums. It can span several machines.
	profileLoad profile = "load"
	// profileProbe has the same gateways and faults, and scripts for readiness, restarts, tokens, limits and bad input.
	profileProbe profile = "probe"
	// profileSite has one site with moving robots, whose faults include clones and the loss of history.
	profileSite profile = "site"
)

// siteParameters is what the fleet file, the settings and the position feed of a site declare.
type siteParameters struct {
	zones                                           []string
	history, maxStaleness, brakingTime, positionTTL time.Duration
}

// The sites of profileSite. neighborSite exists only to lend voters.
const failingSite, neighborSite = "west", "east"

var (
	// sites are those of profileLoad and profileProbe.
	sites = []string{"north", "south"}
	zones = []string{"a", "b", "c"}
	// parametersBySite makes south purge messages during a run.
	parametersBySite = map[string]siteParameters{
		"north":     {zones, time.Hour, 2 * time.Second, time.Second, 3 * time.Second},
		"south":     {zones, 20 * time.Second, 2 * time.Second, time.Second, 3 * time.Second},
		failingSite: {[]string{"a", "b", "c", "d", "e", "f"}, 15 * time.Minute, time.Second, 400 * time.Millisecond, 2 * time.Second},
	}
	members = listMembers()
)

// The classes name what runs on a node. getFleetClass returns the class of the fleet file.
const (
	classGateway = "gateway"
	// classRobot has zone_state, a stop guarantee and its own cursor.
	classRobot = "robot"
	// classTugger is a robot without any of those. It obeys the payloads of closures.
	classTugger = "tugger"
	// classScanner runs `kernwick receive`.
	classScanner = "scanner"
	// classMonitor commits each entry at once, so that its health shows what it lacks.
	classMonitor = "monitor"
	// classGated is a robot that confirms a message only after a verdict of the probe.
	classGated = "gated"
)

const (
	gatedRobot = "north-gated"
	// lateRobot is enrolled during the run.
	lateRobot = "west-late"
	// noMachine marks a node that the command load runs.
	noMachine = -1
	// The proxy of profileSite forwards from port+publicPortOffset to port.
	firstSitePort, publicPortOffset = 12000, 100
)

type member struct {
	name, site, class string
	// port is 0 for a device that takes another at each start.
	machine, port int
	profiles      []profile
}

// listMembers gives each site 3 voters and a spare. Machine 4 has only gateways, so it may be destroyed.
func listMembers() []member {
	var list []member
	load, probe, both := []profile{profileLoad}, []profile{profileProbe}, []profile{profileLoad, profileProbe}
	for siteIndex, machines := range [][]int{{0, 1, 4, 2}, {2, 3, 4, 1}} {
		site := sites[siteIndex]
		for index, machine := range machines {
			list = append(list, member{fmt.Sprintf("%s-g%d", site, index), site, classGateway, machine, 11840 + 4*siteIndex + index, both})
		}
		for index := range 8 {
			list = append(list, member{fmt.Sprintf("%s-r%d", site, index), site, classRobot, index % 4, 0, load})
		}
		for index := range 2 {
			list = append(list, member{fmt.Sprintf("%s-s%d", site, index), site, classScanner, 2*index + siteIndex, 0, both})
		}
		list = append(list, member{site + "-m0", site, classMonitor, siteIndex, 11850 + siteIndex, probe})
	}
	list = append(list, member{gatedRobot, "north", classGated, noMachine, 11852, probe})
	// The tuggers o0 and o1 run an earlier release.
	for index, name := range strings.Fields("g0 g1 g2 g3 r0 r1 r2 r3 r4 t0 t1 o0 o1 late") {
		class := map[byte]string{'g': classGateway, 'r': classRobot, 'l': classRobot, 't': classTugger, 'o': classTugger}[name[0]]
		list = append(list, member{failingSite + "-" + name, failingSite, class, noMachine, firstSitePort + index, []profile{profileSite}})
	}
	return list
}

func (m member) isReleased() bool { return strings.HasPrefix(m.name, failingSite+"-o") }

// getFleetClass gives the monitor of north only wire format v1.
func (m member) getFleetClass() string {
	switch {
	case m.class == classGated:
		return classRobot
	case m.class == classMonitor && m.site == "south":
		return classScanner
	}
	return m.class
}

func (m member) getBufferBytes() int {
	if bufferBytes, isLarge := map[string]int{classGateway: 16 << 20, classScanner: 1 << 20}[m.getFleetClass()]; isLarge {
		return bufferBytes
	}
	return 64 << 10
}

// listFleet returns the members of the fleet file.
func (o *options) listFleet() []member {
	return slices.DeleteFunc(slices.Clone(members), func(m member) bool {
		isOmittedTugger := m.class == classTugger && (o.isStateOnly || m.isReleased() && o.releasedBinary == "")
		return !slices.Contains(m.profiles, o.profile) || isOmittedTugger || m.name == lateRobot
	})
}

// selectNames returns the members of class in site, or in all of sites if site is empty.
func selectNames(site, class string) []string {
	var names []string
	for _, m := range members {
		if m.class == class && (m.site == site || site == "" && slices.Contains(sites, m.site)) {
			names = append(names, m.name)
		}
	}
	return names
}

// getSite returns the site of a member name or a sender.
func getSite(name string) string { return name[:strings.IndexAny(name, "-/")] }

// findMember returns the zero member for an unknown name.
func findMember(name string) member {
	if index := slices.IndexFunc(members, func(m member) bool { return m.name == name }); index >= 0 {
		return members[index]
	}
	return member{}
}

func (o *options) getAddress(m member) string {
	if m.machine == noMachine {
		return fmt.Sprintf("127.0.0.1:%d", m.port)
	}
	return fmt.Sprintf("%s:%d", o.addresses[m.machine], m.port)
}

func (o *options) formatDeclarations() string {
	const smallDevice = "{formats: [1], rate: 10Mbit, buffer: 64KiB, content_types: ['application/*']}"
	formatRobot := func(site string) string {
		return fmt.Sprintf("{zone_state: true, stop_guarantee: {max_staleness: %s, braking_time: %s}}", parametersBySite[site].maxStaleness, parametersBySite[site].brakingTime)
	}
	return map[profile]string{
		profileLoad: fmt.Sprintf("classes: {robot: %s}\nlimits: {message_cache: 64KiB, max_retained: 192MiB, max_payload: %dB, max_message_count: 70000}\n",
			formatRobot("north"), maxPayloadBytes),
		profileProbe: fmt.Sprintf("classes: {monitor: %s}\nlimits: {robot_classes: [robot], max_payload: %dB}\n", smallDevice, maxPayloadBytes),
		profileSite:  fmt.Sprintf("classes: {robot: %s, tugger: %s}\nlimits: {robot_classes: [robot, tugger]}\n", formatRobot(failingSite), smallDevice),
	}[o.profile]
}

func (o *options) formatFleetFile() string {
	gateways, devices := map[string][]string{}, map[string][]string{}
	for _, m := range o.listFleet() {
		switch {
		case m.class != classGateway:
			devices[m.site] = append(devices[m.site], fmt.Sprintf("{name: %s, class: %s}", m.name, m.getFleetClass()))
		case m.site != failingSite:
			gateways[m.site] = append(gateways[m.site], fmt.Sprintf("{name: %s, address: '%s'}", m.name, o.getAddress(m)))
		default:
			if len(gateways[failingSite]) == o.localGatewayCount {
				m.site = neighborSite
			}
			gateways[m.site] = append(gateways[m.site], fmt.Sprintf("{name: %s, address: '127.0.0.1:%d', listen: '%s'}", m.name, m.port+publicPortOffset, o.getAddress(m)))
		}
	}
	var text strings.Builder
	text.WriteString(o.formatDeclarations() + "sites:\n")
	for _, site := range slices.Concat(sites, []string{failingSite, neighborSite}) {
		if len(gateways[site]) > 0 {
			fmt.Fprintf(&text, "  - {name: %s, zones: [%s], gateways: [%s], devices: [%s]}\n",
				site, strings.Join(parametersBySite[site].zones, ", "), strings.Join(gateways[site], ", "), strings.Join(devices[site], ", "))
		}
	}
	return text.String()
}

func createFleet(o *options) error {
	if err := os.WriteFile(o.fleetDirectory+".yaml", []byte(o.formatFleetFile()), 0o600); err != nil {
		return err
	}
	command := exec.Command(o.binary, "init", o.fleetDirectory+".yaml", "--dir", o.fleetDirectory)
	command.Stderr = os.Stderr
	if err := command.Run(); err != nil {
		return err
	}
	for _, m := range o.listFleet() {
		if m.class != classGateway && m.port != 0 {
			setNodeOption(filepath.Join(o.fleetDirectory, "nodes", m.name), "listen", o.getAddress(m))
		}
	}
	return nil
}

// setNodeOption replaces a top-level key of the node.yaml in directory.
func setNodeOption(directory, key, value string) {
	path := filepath.Join(directory, "node.yaml")
	text, err := os.ReadFile(path)
	exitOnError(err)
	text = regexp.MustCompile(`(?m)^`+key+`:.*\n`).ReplaceAll(text, nil)
	exitOnError(os.WriteFile(path, fmt.Appendf(text, "%s: %s\n", key, value), 0o600))
}
