package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/auditreport"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

func newSitesCommand() *cobra.Command {
	return newListingGroup("sites", "Show quorum health, add a site, or recover its ledger", "Show the quorum health of each site", listSites,
		newSitesAddCommand(), newSitesZonesCommand(), newSitesVotersCommand(), newSitesUpgradeCommand(), newSitesBackupCommand(), newSitesRecoverCommand(), newSitesResumeCommand())
}

func listSites(api *connection, _ []string) error {
	list, err := api.ListSites(api.command.Context())
	if err != nil {
		return err
	}
	return printResult(&api.printer, list, func(output io.Writer) {
		var rows [][]string
		var advice []string
		for _, site := range list.Sites {
			rows = append(rows, formatSiteRow(&site))
			advice = append(advice, listSiteAdvice(&site)...)
		}
		textformat.PrintTable(output, "SITE QUORUM HISTORY PHASE LEADER VOTERS CONNECTED ZONES MESSAGES RETAINED", rows)
		fmt.Fprint(output, strings.Join(advice, ""))
	})
}

func formatSiteRow(site *client.Site) []string {
	zoneCount := strconv.Itoa(len(site.Zones))
	if !site.Quorum {
		return []string{site.Name, "NO", strconv.Itoa(site.History), "", "", textformat.FormatRatio(0, len(site.Voters)), fmt.Sprintf("?/%d", site.Members), zoneCount, "", ""}
	}
	connected := textformat.FormatRatio(site.Connected, site.Members)
	if site.ConnectionUnknown > 0 {
		connected = fmt.Sprintf("?/%d", site.Members)
	}
	return []string{
		site.Name, "yes", strconv.Itoa(site.History), site.Phase, site.Leader, textformat.FormatRatio(countActiveVoters(site), len(site.Voters)),
		connected, zoneCount, strconv.Itoa(site.RetainedMessages), humanize.IBytes(site.RetainedBytes),
	}
}

// listSiteAdvice returns a line for each condition that needs an operator.
func listSiteAdvice(site *client.Site) (lines []string) {
	if advice := describePhase(site); advice != "" {
		lines = append(lines, advice+".\n")
	}
	lines = append(lines, listVoterAdvice(site)...)
	if len(site.Voters) == 2 {
		lines = append(lines, site.Name+": it has only 2 voters, so the failure of either stops it. Add a third; see `kernwick sites set-voters --help`.\n")
	}
	for _, name := range site.DuplicateNames {
		lines = append(lines, fmt.Sprintf("%s: another site also has a member named %s. Write it as %[1]s/%[2]s, and select it together with its site. "+
			"If it is a gateway, other sites reject it: remove one with `kernwick members remove SITE/%[2]s`.\n",
			site.Name, name))
	}
	for _, relay := range site.IncompatibleRelays {
		lines = append(lines, fmt.Sprintf("%s: %s has relay protocol version %d, so it is refused, and gets and passes on no message. "+
			"Run the same release on every relay and gateway.\n", site.Name, relay.Name, relay.Protocol))
	}
	for _, mismatch := range site.AddressMismatches {
		lines = append(lines, fmt.Sprintf("%s: %s sends from %s, but other nodes dial %s. Unless NAT or a second interface explains that, the address is stale: "+
			"restore its listen address, or see `kernwick gateways replace --help`, before you move another gateway.\n",
			site.Name, mismatch.Name, mismatch.ObservedAddress, mismatch.Address))
	}
	lines = append(lines, listRobotAdvice(site)...)
	if site.Audit.Truncated {
		lines = append(lines, fmt.Sprintf("%s: the audit log has reached max_audit_size, and keeps only events since %s. Raise that limit.\n",
			site.Name, auditreport.FormatTime(site.Audit.OldestAt)))
	}
	if site.Audit.Failing {
		lines = append(lines, fmt.Sprintf("%s: %s cannot write the audit log. Check its disk.\n", site.Name, site.Leader))
	}
	return lines
}

func newSitesZonesCommand() *cobra.Command {
	command := &cobra.Command{Use: "add-zones SITE ZONE...", Short: "Declare further zones in a site", Args: cobra.MinimumNArgs(2)}
	return addAPIAction(command, func(api *connection, arguments []string) error {
		site, zones := arguments[0], arguments[1:]
		if err := api.DeclareZones(command.Context(), site, zones); err != nil {
			return err
		}
		return printSentence(&api.printer, client.ZoneList{Zones: zones}, fmt.Sprintf("declared the zones %v in site %s", zones, site))
	})
}
