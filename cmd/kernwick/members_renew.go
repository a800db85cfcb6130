package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// namesakesDirectoryName has, by site, the renewals of members whose name another site has too, and which would share a node directory.
const namesakesDirectoryName = "namesakes"

// renewOptions holds the flags of a renewal.
type renewOptions struct {
	issuerOptions
	site, rostersPath string
	isAll             bool
}

// renewalReport lists members by name.
type renewalReport struct {
	ExpiresAt  string   `json:"expires_at"`
	Renewed    []string `json:"renewed"`
	RenewedTLS []string `json:"renewed_tls"`
}

// memberReference is one entry of a roster.
type memberReference struct {
	site  *roster.Roster
	index memberset.Index
}

func newMembersRenewCommand() *cobra.Command {
	var options renewOptions
	command := &cobra.Command{
		Use:   "renew {NAME... | --site SITE | --all} --dir FLEET_DIRECTORY",
		Short: "Sign new certificates for the keys that members already have",
		Long: "Sign a new certificate for each member, and write it to FLEET_DIRECTORY/nodes/NAME/" + config.RenewalFileName + ".\n\n" +
			"The file is not secret. Copy it next to the node's " + config.CredentialsFileName + ", and a gateway's " + fleet.TLSCertificateFileName + "\n" +
			"too. The node adopts it within a minute, or on SIGHUP. The old certificate stays valid until its\nown expiry, so renew early enough for devices that are offline.",
		PreRunE: rejectEmptyFlags,
	}
	flags := command.Flags()
	flags.StringVar(&options.site, "site", "", "renew every member of this site")
	flags.BoolVar(&options.isAll, "all", false, "renew every member of the fleet")
	flags.StringVar(&options.rostersPath, "rosters", "", "read the members from this rosters.bin `file`, if no gateway can answer")
	options.addSigningFlags(command)
	command.MarkFlagsMutuallyExclusive("site", "all")
	runOnline := addAPIAction(command, func(api *connection, names []string) error {
		issuer, err := options.openIssuer(api)
		if err != nil {
			return err
		}
		return options.renewMembers(&api.printer, issuer, names)
	}).RunE
	command.RunE = func(_ *cobra.Command, names []string) error {
		if (len(names) > 0) == (options.isAll || options.site != "") {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: errors.New("select the members with either names, --site or --all")}
		} else if options.rostersPath == "" {
			return runOnline(command, names)
		}
		issuer, err := options.loadIssuer(func() ([]*roster.Roster, error) { return config.ReadRosters(options.rostersPath) })
		if err != nil {
			return err
		}
		isJSON, _ := flags.GetBool("json")
		return options.renewMembers(&printer{isJSON: isJSON, getOutput: command.OutOrStdout}, issuer, names)
	}
	return command
}

func (o *renewOptions) selectMembers(rosters []*roster.Roster, names []string) ([]memberReference, error) {
	var selected []memberReference
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		site, index := roster.FindMember(name, rosters)
		if siteName, memberName, _ := strings.Cut(name, "/"); memberName != "" && roster.FindSite(siteName, rosters) != nil {
			site, index = roster.FindMember(memberName, []*roster.Roster{roster.FindSite(siteName, rosters)})
		}
		if site == nil {
			return nil, fmt.Errorf("%q is not a member of the fleet, or is removed", name)
		}
		selected = append(selected, memberReference{site, index})
	}
	if o.site != "" && roster.FindSite(o.site, rosters) == nil {
		return nil, fmt.Errorf("--site %q is not a site of the fleet", o.site)
	}
	for _, site := range rosters {
		for index := range site.Members {
			if (o.isAll || site.Site == o.site) && !site.Members[index].Removed {
				selected = append(selected, memberReference{site, memberset.Index(index)})
			}
		}
	}
	return selected, nil
}

func (o *renewOptions) renewMembers(output *printer, issuer *fleet.Issuer, names []string) error {
	selected, err := o.selectMembers(issuer.Rosters, names)
	if err != nil {
		return err
	}
	firstExpiry := issuer.NotAfter
	for index, member := range selected {
		if notAfter := issuer.GetNotAfter(member.site.Site); index == 0 || notAfter.Before(firstExpiry) {
			firstExpiry = notAfter
		}
	}
	report := renewalReport{ExpiresAt: identity.FormatExpiry(firstExpiry.Unix()), Renewed: []string{}, RenewedTLS: []string{}}
	duplicateNames, namesakeNote := roster.ListDuplicateNames(issuer.Rosters), ""
	for _, member := range selected {
		name, directory := member.site.Members[member.index].Name, o.fleetDirectory
		if slices.Contains(duplicateNames, name) {
			directory = filepath.Join(directory, namesakesDirectoryName, member.site.Site)
			namesakeNote += fmt.Sprintf("\nSeveral sites have a member named %s. The renewal for site %s is in %s.",
				name, member.site.Site, fleet.GetNodeDirectory(directory, name))
			name = member.site.Site + "/" + name
		}
		hasTLS, err := issuer.Renew(directory, member.site, member.index)
		if err != nil {
			return fmt.Errorf("renew %s: %w", name, err)
		}
		report.Renewed = append(report.Renewed, name)
		if hasTLS {
			report.RenewedTLS = append(report.RenewedTLS, name)
		}
	}
	if len(report.RenewedTLS) > 0 {
		if err := issuer.Authority.WriteTLSAuthorities(o.fleetDirectory); err != nil {
			return err
		}
	}
	text := fmt.Sprintf("renewed until %s (members: %d, TLS certificates: %d). Copy %s, and a gateway's %s, from %s to each node.",
		firstExpiry.UTC().Format(time.DateOnly), len(report.Renewed), len(report.RenewedTLS),
		config.RenewalFileName, fleet.TLSCertificateFileName, fleet.GetNodeDirectory(o.fleetDirectory, "NAME"))
	return printSentence(output, report, text+namesakeNote)
}
