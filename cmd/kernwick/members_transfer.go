package main

import (
	"cmp"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

func newMembersTransferCommand() *cobra.Command {
	var options issuerOptions
	var transfer client.Transfer
	command := &cobra.Command{
		Use: "transfer NAME --site SITE --dir FLEET_DIRECTORY", Short: "Move a device that has left its site to another, and rewrite its configuration",
		Long: "Declare that a device has left its site, where it then blocks no zone, and enroll it in SITE with the\n" +
			"same name, key, class, labels and settings. Its pending messages become refused (removed).\n" +
			"Repeating the command completes an interrupted transfer.",
		Args: cobra.ExactArgs(1), PreRunE: rejectEmptyFlags,
	}
	command.Flags().StringVar(&transfer.Site, "site", "", "the new site")
	command.Flags().StringSliceVar(&transfer.Zones, "zone", nil, "`zones` in the new site; a robot without any is parked there until it has a position")
	command.Flags().BoolVar(&transfer.OffSite, "off-site", false, "confirm that the device has left its site, although it is still connected")
	options.addSigningFlags(command)
	markRequired(command, "site")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		return options.transferMember(api, arguments[0], transfer)
	})
}

func (o *issuerOptions) transferMember(api *connection, name string, transfer client.Transfer) error {
	issuer, err := o.openIssuer(api)
	if err != nil {
		return err
	}
	origin, err := findTransferOrigin(name, transfer.Site, issuer.Rosters)
	if err != nil {
		return err
	}
	staging, err := fleet.OpenStaging(o.fleetDirectory, issuer.Rosters)
	if err != nil {
		return err
	}
	defer staging.Close()
	// Everything that can fail locally comes first, because the removal cannot be undone.
	if staging.IsUnfinished(origin.Site, origin.Member) {
		return fmt.Errorf("%s has no credentials yet: repeat its import first", origin.Name)
	}
	member, err := fleet.LoadLeaf(o.fleetDirectory, origin)
	if err != nil {
		return err
	}
	result, err := requestTransfer(api, origin, transfer)
	if err != nil {
		return err
	}
	// A recovery would apply a record that an earlier stay in either site has left.
	if err := cmp.Or(recordBindings(o.fleetDirectory, result.Site, *result), recordBindings(o.fleetDirectory, origin.Site, client.Member{PublicKey: result.PublicKey})); err != nil {
		return err
	}
	member.Site, member.Index = result.Site, memberset.Index(result.Index)
	warnOfUnpositionedRobots(api.command, issuer.Rosters, fleet.Member{Site: result.Site, Node: fleet.Node{Name: result.Name, Class: result.Class, Zones: result.Zones}})
	if !member.Listen.Addr().IsUnspecified() {
		member.Listen = netip.AddrPort{} // The address belongs to the network of the old site.
	}
	issuer.Rosters, err = api.fetchRostersWith(*member)
	if err == nil {
		err = cmp.Or(staging.ReplaceLeaf(issuer, member), staging.DeleteSeed(issuer.Rosters))
	}
	if err != nil {
		return fmt.Errorf("%s is transferred but its configuration is not written, so repeat the command: %w", member.Name, err)
	}
	text := fmt.Sprintf("transferred %s from site %s to site %s. Copy %s to the device", member.Name, origin.Site, member.Site, fleet.GetNodeDirectory(o.fleetDirectory, member.Name))
	if config.ComputePublicKey(member.PrivateKey) != origin.PublicKey {
		text += ", append " + fleet.TransferFileName + " to the " + config.CredentialsFileName + " that has its key"
	}
	return printSentence(&api.printer, result, text+", empty its data directory and start it.")
}

// requestTransfer omits unless_removed for a gateway that rejects it, as one of 0.4.0 does until its site is upgraded.
func requestTransfer(api *connection, origin roster.LocatedMember, transfer client.Transfer) (*client.Member, error) {
	ctx, name := api.command.Context(), origin.Site+"/"+origin.Name
	transfer.UnlessRemoved = !origin.Removed
	result, err := api.TransferMember(ctx, name, transfer)
	if client.GetStatusCode(err) == http.StatusBadRequest && strings.Contains(err.Error(), `unknown field "unless_removed"`) {
		transfer.UnlessRemoved = false
		return api.TransferMember(ctx, name, transfer)
	}
	return result, err
}

// findTransferOrigin returns the member that text names outside destination. A removed member needs the
// form SITE/NAME, unless destination has its key already, so that a mistake cannot readmit a stolen device.
func findTransferOrigin(text, destination string, rosters []*roster.Roster) (roster.LocatedMember, error) {
	siteName, name, isQualified := strings.Cut(text, "/")
	if !isQualified {
		name = text
	}
	current, isMember := roster.LocateMembers([]string{name}, rosters)[name]
	if isMember && !isQualified && current.Site != destination {
		return current, nil
	}
	err := fmt.Errorf("NAME %q is not a member of a site other than %s; `kernwick members list` lists them", text, destination)
	for _, site := range slices.DeleteFunc(slices.Clone(rosters), func(site *roster.Roster) bool { return site.Site == destination }) {
		switch index, found := site.FindLatest(name); {
		case !found || isQualified && site.Site != siteName:
		case isQualified || isMember && current.PublicKey == site.Members[index].PublicKey:
			return roster.LocatedMember{Member: &site.Members[index], Site: site.Site, Index: index}, nil
		default:
			err = fmt.Errorf("%s is removed from site %s; to enroll it again with the same key, write it as %[2]s/%[1]s", name, site.Site)
		}
	}
	return roster.LocatedMember{}, err
}
