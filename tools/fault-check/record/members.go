package record

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// LongRetention outlasts a run, so such a message never expires.
	LongRetention = time.Hour
	// UnrecordedStream begins the names of the senders whose messages the record omits.
	UnrecordedStream = "unrecorded"
	// MaxSenderCount is the default limit of a site.
	MaxSenderCount = 4096
)

// Profile selects the fleet, the clients and the faults of a run. All share one record and one set of rules.
type Profile string

const (
	// ProfileLoad has two busy sites whose ledgers keep their quorums. It can span several machines.
	ProfileLoad Profile = "load"
	// ProfileProbe has the same gateways and faults, and scripts for readiness, restarts, tokens, limits and bad input.
	ProfileProbe Profile = "probe"
	// ProfileSite has one site with moving robots, whose faults include clones and the loss of history.
	ProfileSite Profile = "site"
	// ProfileOperations has the same site and faults without tuggers, and adds lookahead, parking, joins, artifacts and the event stream.
	ProfileOperations Profile = "operations"
)

// SiteParameters is what the fleet file, the settings and the position feed of a site declare.
type SiteParameters struct {
	Zones                                           []string
	History, MaxStaleness, BrakingTime, PositionTTL time.Duration
}

// The sites of ProfileSite. NeighborSite exists only to lend voters.
const (
	FailingSite  = "west"
	NeighborSite = "east"
)

var (
	// Sites are those of ProfileLoad and ProfileProbe.
	Sites = []string{"north", "south"}
	// Zones are those of each of Sites.
	Zones = []string{"a", "b", "c"}
	// ParametersBySite makes south purge messages during a run.
	ParametersBySite = map[string]SiteParameters{
		"north":     {Zones, time.Hour, 2 * time.Second, time.Second, 3 * time.Second},
		"south":     {Zones, 20 * time.Second, 2 * time.Second, time.Second, 3 * time.Second},
		FailingSite: {[]string{"a", "b", "c", "d", "e", "f"}, 15 * time.Minute, time.Second, 400 * time.Millisecond, 2 * time.Second},
	}
	// SiteZones are those of FailingSite.
	SiteZones = ParametersBySite[FailingSite].Zones
	// JoiningRobots compete for a join token.
	JoiningRobots = []string{"west-j0", "west-j1", "west-j2"}
	// Members has the members of all profiles.
	Members = listMembers()
)

// The classes name what runs on a node. GetFleetClass returns the class of the fleet file.
const (
	ClassGateway = "gateway"
	// ClassRobot has zone_state, a stop guarantee and its own cursor.
	ClassRobot = "robot"
	// ClassTugger is a robot without any of those. It obeys the payloads of closures.
	ClassTugger = "tugger"
	// ClassScanner runs `kernwick receive`.
	ClassScanner = "scanner"
	// ClassMonitor commits each entry at once, so that its health shows what it lacks.
	ClassMonitor = "monitor"
	// classGated is a robot that confirms a message only after a verdict of the probe.
	classGated = "gated"
)

const (
	// GatedRobot is the only member of classGated.
	GatedRobot = "north-gated"
	// LateRobot is enrolled during the run.
	LateRobot = "west-late"
	// NoMachine marks a node that the command load runs.
	NoMachine = -1
	// FirstSitePort is the port of the first member of FailingSite.
	FirstSitePort = 12000
	// PublicPortOffset is added to such a port to reach it through the proxy.
	PublicPortOffset = 100
)

// Member is a node of one or more profiles.
type Member struct {
	Name, Site, Class string
	// Port is 0 for a device that takes another at each start.
	Machine, Port int
	Profiles      []Profile
}

// listMembers gives each site 3 voters and a spare. Machine 4 has only gateways, so it may be destroyed.
func listMembers() []Member {
	var list []Member
	load, probe, both := []Profile{ProfileLoad}, []Profile{ProfileProbe}, []Profile{ProfileLoad, ProfileProbe}
	for siteIndex, machines := range [][]int{{0, 1, 4, 2}, {2, 3, 4, 1}} {
		site := Sites[siteIndex]
		for index, machine := range machines {
			list = append(list, Member{fmt.Sprintf("%s-g%d", site, index), site, ClassGateway, machine, 11840 + 4*siteIndex + index, both})
		}
		for index := range 8 {
			list = append(list, Member{fmt.Sprintf("%s-r%d", site, index), site, ClassRobot, index % 4, 0, load})
		}
		for index := range 2 {
			list = append(list, Member{fmt.Sprintf("%s-s%d", site, index), site, ClassScanner, 2*index + siteIndex, 0, both})
		}
		list = append(list, Member{site + "-m0", site, ClassMonitor, siteIndex, 11850 + siteIndex, probe})
	}
	list = append(list, Member{GatedRobot, "north", classGated, NoMachine, 11852, probe})
	// The tuggers o0 and o1 run an earlier release.
	for index, name := range strings.Fields("g0 g1 g2 g3 r0 r1 r2 r3 r4 t0 t1 o0 o1 late j0 j1 j2") {
		class := map[byte]string{'g': ClassGateway, 'r': ClassRobot, 'l': ClassRobot, 'j': ClassRobot, 't': ClassTugger, 'o': ClassTugger}[name[0]]
		profiles := []Profile{ProfileSite, ProfileOperations}
		if class == ClassTugger {
			profiles = []Profile{ProfileSite}
		}
		list = append(list, Member{FailingSite + "-" + name, FailingSite, class, NoMachine, FirstSitePort + index, profiles})
	}
	return list
}

// IsReleased reports whether m runs an earlier release.
func (m Member) IsReleased() bool { return strings.HasPrefix(m.Name, FailingSite+"-o") }

// IsNew reports whether m is absent from the fleet file, and enrolls or joins during a run.
func (m Member) IsNew() bool { return m.Name == LateRobot || slices.Contains(JoiningRobots, m.Name) }

// GetFleetClass gives the monitor of north only wire format v1.
func (m Member) GetFleetClass() string {
	switch {
	case m.Class == classGated:
		return ClassRobot
	case m.Class == ClassMonitor && m.Site == "south":
		return ClassScanner
	}
	return m.Class
}

func (m Member) getBufferBytes() int {
	if bufferBytes, isLarge := map[string]int{ClassGateway: 16 << 20, ClassScanner: 1 << 20}[m.GetFleetClass()]; isLarge {
		return bufferBytes
	}
	return 64 << 10
}

// SelectNames returns the members of class in site, or in all of sites if site is empty.
func SelectNames(site, class string) []string {
	var names []string
	for _, m := range Members {
		if m.Class == class && (m.Site == site || site == "" && slices.Contains(Sites, m.Site)) {
			names = append(names, m.Name)
		}
	}
	return names
}

// GetSite returns the site of a member name or a sender.
func GetSite(name string) string { return name[:strings.IndexAny(name, "-/")] }

// FindMember returns the zero member for an unknown name.
func FindMember(name string) Member {
	if index := slices.IndexFunc(Members, func(m Member) bool { return m.Name == name }); index >= 0 {
		return Members[index]
	}
	return Member{}
}
