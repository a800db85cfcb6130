package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const (
	machineCount    = 5
	maxPayloadBytes = 4 << 20
)

// listFleet returns the members of the fleet file.
func (o *options) listFleet() []record.Member {
	return slices.DeleteFunc(slices.Clone(record.Members), func(m record.Member) bool {
		isOmittedTugger := m.Class == record.ClassTugger && (o.isStateOnly || m.IsReleased() && o.releasedBinary == "")
		return !slices.Contains(m.Profiles, o.profile) || isOmittedTugger || m.IsNew()
	})
}

func (o *options) getAddress(m record.Member) string {
	if m.Machine == record.NoMachine {
		return fmt.Sprintf("127.0.0.1:%d", m.Port)
	}
	return fmt.Sprintf("%s:%d", o.addresses[m.Machine], m.Port)
}

func (o *options) formatDeclarations() string {
	const smallDevice = "{formats: [1], rate: 10Mbit, buffer: 64KiB, content_types: ['application/*']}"
	formatRobot := func(site string) string {
		return fmt.Sprintf("{zone_state: true, reports_position: %t, stop_guarantee: {max_staleness: %s, braking_time: %s}}", o.profile == record.ProfileOperations,
			record.ParametersBySite[site].MaxStaleness, record.ParametersBySite[site].BrakingTime)
	}
	return map[record.Profile]string{
		record.ProfileLoad: fmt.Sprintf("classes: {robot: %s}\nlimits: {message_cache: 64KiB, max_retained: 192MiB, max_payload: %dB, max_message_count: 70000}\n",
			formatRobot("north"), maxPayloadBytes),
		record.ProfileProbe:      fmt.Sprintf("classes: {monitor: %s}\nlimits: {robot_classes: [robot], max_payload: %dB}\n", smallDevice, maxPayloadBytes),
		record.ProfileSite:       fmt.Sprintf("classes: {robot: %s, tugger: %s}\nlimits: {robot_classes: [robot, tugger]}\n", formatRobot(record.FailingSite), smallDevice),
		record.ProfileOperations: fmt.Sprintf("classes: {robot: %s}\n", formatRobot(record.FailingSite)),
	}[o.profile]
}

func (o *options) formatFleetFile() string {
	gateways, devices := map[string][]string{}, map[string][]string{}
	for _, m := range o.listFleet() {
		switch {
		case m.Class != record.ClassGateway:
			devices[m.Site] = append(devices[m.Site], fmt.Sprintf("{name: %s, class: %s}", m.Name, m.GetFleetClass()))
		case m.Site != record.FailingSite:
			gateways[m.Site] = append(gateways[m.Site], fmt.Sprintf("{name: %s, address: '%s'}", m.Name, o.getAddress(m)))
		default:
			if len(gateways[record.FailingSite]) == o.localGatewayCount {
				m.Site = record.NeighborSite
			}
			gateways[m.Site] = append(gateways[m.Site], fmt.Sprintf("{name: %s, address: '127.0.0.1:%d', listen: '%s'}", m.Name, m.Port+record.PublicPortOffset, o.getAddress(m)))
		}
	}
	var text strings.Builder
	text.WriteString(o.formatDeclarations() + "sites:\n")
	for _, site := range slices.Concat(record.Sites, []string{record.FailingSite, record.NeighborSite}) {
		if len(gateways[site]) > 0 {
			fmt.Fprintf(&text, "  - {name: %s, zones: [%s], gateways: [%s], devices: [%s]}\n",
				site, strings.Join(record.ParametersBySite[site].Zones, ", "), strings.Join(gateways[site], ", "), strings.Join(devices[site], ", "))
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
		if m.Class != record.ClassGateway && m.Port != 0 {
			setNodeOption(filepath.Join(o.fleetDirectory, "nodes", m.Name), "listen", o.getAddress(m))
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
