package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// maxConcurrentDelegations bounds the rosters that every gateway and ledger of the fleet must take in at once.
const maxConcurrentDelegations = 4

// authorityOptions holds the flags of the commands that use the root key.
type authorityOptions struct {
	fleetDirectory string
	lifetime       time.Duration
	isAll, isForce bool
}

// authorityReport is the result of those commands.
type authorityReport struct {
	Generation identity.Generation `json:"generation"`
	Sites      []string            `json:"sites"`
}

func newAuthorityCommand() *cobra.Command {
	return newCommandGroup("authority", "Give sites their issuers, and replace the fleet's root key",
		newAuthorityDelegateCommand(), newAuthorityRotateCommand(), newAuthorityStatusCommand(), newAuthorityRetireCommand())
}

// addFleetDirectoryFlag adds --dir, which also supplies the defaults of --api, --token and --ca.
func addFleetDirectoryFlag(command *cobra.Command, directory *string, help string) {
	command.Flags().StringVar(directory, "dir", "", help)
	command.PreRunE = func(*cobra.Command, []string) error { return setFleetDefaults(command, *directory) }
}

func (o *authorityOptions) bindCommand(command *cobra.Command, run func(*connection, *fleet.Issuer, []string) error) *cobra.Command {
	addFleetDirectoryFlag(command, &o.fleetDirectory, fleetDirectoryHelp)
	markRequired(command, "dir")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		lock, err := fleet.LockAuthority(o.fleetDirectory)
		if err != nil {
			return err
		}
		defer lock.Close()
		signing := issuerOptions{fleetDirectory: o.fleetDirectory, isLifetimeSet: func() bool { return false }}
		issuer, err := signing.openIssuer(api)
		if err != nil {
			return err
		}
		return run(api, issuer, arguments)
	})
}

func newAuthorityDelegateCommand() *cobra.Command {
	var options authorityOptions
	command := &cobra.Command{
		Use: "delegate {SITE... | --all} --dir FLEET", Short: "Give a site an issuer for its own devices",
		Long: "Give the gateways of each SITE a key that can sign only that site's leaves. Devices can then join it, and\n" +
			"renew their certificates over their links. The command also renews the site's relays and gateways.\n\n" +
			"Repeat it after adding a gateway or editing a class. That invalidates no certificate.",
	}
	command.Flags().BoolVar(&options.isAll, "all", false, "delegate to every site")
	command.Flags().DurationVar(&options.lifetime, "lifetime", 0, "validity of the issuer's certificates (default: unchanged, or certificate_lifetime of the fleet file)")
	return options.bindCommand(command, options.delegateToSites)
}

func (o *authorityOptions) delegateToSites(api *connection, issuer *fleet.Issuer, names []string) error {
	if o.isAll == (len(names) > 0) {
		return cli.ExitError{Code: cli.ExitCodeUsage, Err: errors.New("select the sites with either names or --all")}
	} else if api.command.Flags().Changed("lifetime") && o.lifetime < fleet.MinIssuerLifetime {
		return cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("--lifetime %s must be at least %s", o.lifetime, fleet.MinIssuerLifetime)}
	}
	var sites []*roster.Roster
	for _, name := range names {
		if sites = append(sites, roster.FindSite(name, issuer.Rosters)); sites[len(sites)-1] == nil {
			return newUnknownSiteError("SITE", name)
		}
	}
	if o.isAll {
		sites = issuer.Rosters
	}
	if err := o.installIssuers(api, issuer, sites); err != nil {
		return err
	}
	report := buildAuthorityReport(issuer, sites)
	return printSentence(&api.printer, report, "delegated to "+strings.Join(report.Sites, ", ")+
		". Create a join token with `kernwick tokens create NAME --action enroll --site SITE --class CLASS --uses N`.")
}

func newUnknownSiteError(parameter, name string) error {
	return fmt.Errorf("%s %q is not a site of the fleet; `kernwick sites` lists them", parameter, name)
}

func buildAuthorityReport(issuer *fleet.Issuer, sites []*roster.Roster) authorityReport {
	report := authorityReport{Generation: issuer.Authority.Trust.GetLatest()}
	for _, site := range sites {
		report.Sites = append(report.Sites, site.Site)
	}
	return report
}

// installIssuers tries every one of sites, also after a failure.
func (o *authorityOptions) installIssuers(api *connection, issuer *fleet.Issuer, sites []*roster.Roster) error {
	errs, slots := make([]error, len(sites)), make(chan struct{}, maxConcurrentDelegations)
	var group sync.WaitGroup
	for index, site := range sites {
		slots <- struct{}{}
		group.Go(func() {
			defer func() { <-slots }()
			delegated, err := issuer.Delegate(o.fleetDirectory, site, o.lifetime)
			if err == nil {
				delegated.Certificates = issuer.SignRelayCertificates(site)
				err = api.SetIssuer(api.command.Context(), site.Site, client.IssuerUpdate{Issuer: delegated.Append(nil)})
			}
			if err != nil {
				errs[index] = fmt.Errorf("site %s: %w", site.Site, err)
			}
		})
	}
	group.Wait()
	return errors.Join(errs...)
}

func newAuthorityRotateCommand() *cobra.Command {
	var options authorityOptions
	return options.bindCommand(&cobra.Command{
		Use: "rotate --dir FLEET", Short: "Add a new root key, and move every node to it", Args: cobra.NoArgs,
		Long: "Add a new root to " + fleet.AuthorityFileName + ", give every site a new issuer, and renew every node over its links.\n" +
			"The former root stays valid until `kernwick authority retire`. Until then, repeating the command\ncontinues the same rotation.",
	}, options.rotateRoot)
}

func (o *authorityOptions) rotateRoot(api *connection, issuer *fleet.Issuer, _ []string) error {
	if !issuer.Authority.Trust.IsRotating() {
		rotated, err := issuer.Authority.Rotate()
		if err != nil {
			return err
		}
		issuer.Authority = rotated
	}
	// No node may learn of a root whose key a crash could lose.
	if err := issuer.Authority.Save(o.fleetDirectory); err != nil {
		return err
	}
	if err := o.installIssuers(api, issuer, issuer.Rosters); err != nil {
		return fmt.Errorf("the rotation is incomplete and both roots work, so repeat the command: %w", err)
	}
	report := buildAuthorityReport(issuer, issuer.Rosters)
	return printSentence(&api.printer, report, fmt.Sprintf("every site has root %d. Replace your other copies of %s, and give API clients the new %s.\n"+
		"Follow the nodes with `kernwick authority status`, and end with `kernwick authority retire`.", report.Generation, fleet.AuthorityFileName, fleet.TLSAuthorityFileName))
}

func newAuthorityRetireCommand() *cobra.Command {
	var options authorityOptions
	command := &cobra.Command{
		Use: "retire --dir FLEET", Short: "Make every node refuse the former root", Args: cobra.NoArgs,
		Long: "Make every node refuse the certificates and issuers of the former root, and its tokens that `kernwick tokens\n" +
			"list` lacks. This cannot be undone. The command refuses while a member depends on that root.",
	}
	command.Flags().BoolVar(&options.isForce, "force", false, "cut off the leaves that depend on the former root; such a robot blocks its zones")
	return options.bindCommand(command, options.retireFormerRoot)
}

func (o *authorityOptions) retireFormerRoot(api *connection, issuer *fleet.Issuer, _ []string) error {
	ctx := api.command.Context()
	if !issuer.Authority.Trust.IsRotating() {
		return errors.New("the fleet has no former root to retire; `kernwick authority rotate` adds a new one")
	}
	status, err := api.GetAuthority(ctx)
	if err != nil {
		return err
	}
	// The token of this command must outlast its root.
	if err := cmp.Or(o.checkRetirement(status, issuer.Authority.Trust.GetLatest()), api.RecordToken(ctx)); err != nil {
		return err
	}
	issuer.Authority = issuer.Authority.RetireFormerRoot()
	if err := o.installIssuers(api, issuer, issuer.Rosters); err != nil {
		return fmt.Errorf("the retirement is incomplete, so repeat the command: %w", err)
	}
	if err := issuer.Authority.Save(o.fleetDirectory); err != nil {
		return err
	}
	report := buildAuthorityReport(issuer, issuer.Rosters)
	return printSentence(&api.printer, report, fmt.Sprintf("retired root %d. The tokens in `kernwick tokens list` stay valid. "+
		"Once the gateways' TLS certificates are renewed,\ndelete all but the last certificate from each copy of %s.", report.Generation-1, fleet.TLSAuthorityFileName))
}

func (o *authorityOptions) checkRetirement(status *client.Authority, latest identity.Generation) error {
	var dependents []string
	for _, site := range status.Sites {
		if site.Problem != "" {
			return fmt.Errorf("the members of site %s may depend on the former root: %s", site.Site, site.Problem)
		} else if site.Generation != int(latest) {
			return fmt.Errorf("site %s lacks root %d; repeat `kernwick authority rotate`", site.Site, latest)
		}
		for _, dependent := range site.Dependents {
			if !o.isForce || dependent.Role != identity.Leaf.String() {
				dependents = append(dependents, site.Site+"/"+dependent.Name)
			}
		}
	}
	if len(dependents) > 0 {
		return fmt.Errorf("%d members depend on the former root: %.300s\n`kernwick authority status` gives the causes", len(dependents), strings.Join(dependents, ", "))
	}
	return nil
}
