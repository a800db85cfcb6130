package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const (
	machineCount = 5
	maxStaleness = 2 * time.Second
	brakingTime  = time.Second
	positionTTL  = 3 * time.Second
	// longRetention outlasts a run, so such a message never expires.
	longRetention = time.Hour
)

var (
	sites = []string{"north", "south"}
	zones = []string{"a", "b", "c"}
	// historyBySite makes south purge messages during a run.
	historyBySite = map[string]time.Duration{"north": time.Hour, "south": 20 * time.Second}
	members       = listMembers()
)

type member struct {
	name, site, class string
	machine, port     int
}

// listMembers gives each site 3 voters and a spare. Machine 4 has only gateways, so it may be destroyed.
func listMembers() []member {
	var list []member
	for siteIndex, machines := range [][]int{{0, 1, 4, 2}, {2, 3, 4, 1}} {
		site := sites[siteIndex]
		for index, machine := range machines {
			list = append(list, member{fmt.Sprintf("%s-g%d", site, index), site, "gateway", machine, 11840 + 4*siteIndex + index})
		}
		for index := range 8 {
			list = append(list, member{fmt.Sprintf("%s-r%d", site, index), site, "robot", index % 4, 0})
		}
		for index := range 2 {
			list = append(list, member{fmt.Sprintf("%s-s%d", site, index), site, "scanner", 2*index + siteIndex, 0})
		}
	}
	return list
}

// selectNames returns the members of class in site, or in all sites if site is empty.
func selectNames(site, class string) []string {
	var names []string
	for _, m := range members {
		if m.class == class && (site == "" || m.site == site) {
			names = append(names, m.name)
		}
	}
	return names
}

// getSite returns the site of a member name or a sender.
func getSite(name string) string { return name[:strings.IndexAny(name, "-/")] }

func createFleet(o *options) error {
	var text strings.Builder
	fmt.Fprintf(&text, "classes: {robot: {zone_state: true, stop_guarantee: {max_staleness: %s, braking_time: %s}}}\n", maxStaleness, brakingTime)
	text.WriteString("limits: {message_cache: 64KiB, max_retained: 192MiB, max_payload: 4MiB, max_message_count: 70000}\nsites:\n")
	for _, site := range sites {
		var gateways, devices []string
		for _, m := range members {
			if m.site == site && m.class == "gateway" {
				gateways = append(gateways, fmt.Sprintf("{name: %s, address: '%s:%d'}", m.name, o.addresses[m.machine], m.port))
			} else if m.site == site {
				devices = append(devices, fmt.Sprintf("{name: %s, class: %s}", m.name, m.class))
			}
		}
		fmt.Fprintf(&text, "  - {name: %s, zones: [%s], gateways: [%s], devices: [%s]}\n",
			site, strings.Join(zones, ", "), strings.Join(gateways, ", "), strings.Join(devices, ", "))
	}
	if err := os.WriteFile(o.fleetDirectory+".yaml", []byte(text.String()), 0o600); err != nil {
		return err
	}
	command := exec.Command(o.binary, "init", o.fleetDirectory+".yaml", "--dir", o.fleetDirectory)
	command.Stderr = os.Stderr
	return command.Run()
}

// findMember returns the zero member for an unknown name.
func findMember(name string) member {
	if index := slices.IndexFunc(members, func(m member) bool { return m.name == name }); index >= 0 {
		return members[index]
	}
	return member{}
}
