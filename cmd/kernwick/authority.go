package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/withdrawal"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// maxConcurrentDelegations bounds the rosters that every gateway and ledger of the fleet must take in at once.
const maxConcurrentDelegations = 4

// authorityOptions holds the flags of the commands that use the root key.
type authorityOptions struct {
	fleetDirectory             string
	lifetime                   time.Duration
	isAll, isForce, isRotation bool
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
		signing := issuerOptions{fleetDirectory: o.fleetDirectory, isLifetimeSet: func() bool { return false }, isRotation: o.isRotation}
		issuer, err := signing.openIssuer(api)
		if err == nil {
			err = run(api, issuer, arguments)
		}
		if status := client.GetStatusCode(err); errors.Is(err, identity.ErrForeignRoots) || status == http.StatusConflict || status == http.StatusUnprocessableEntity {
			return cmp.Or(discardLostRoot(api, &signing), err)
		}
		return err
	})
}

// discardLostRoot returns nil unless the directory's rotation has lost against another. It then undoes that rotation.
func discardLostRoot(api *connection, signing *issuerOptions) error {
	if issuer, _ := signing.loadIssuer(api.fetchRosters); issuer != nil && issuer.Authority.HasLostRotation(issuer.Rosters) {
		return cmp.Or(issuer.Authority.DiscardLatestRoot(signing.fleetDirectory), fmt.Errorf("the rotation of another copy of the fleet directory came first, "+
			"so --dir %s has discarded its new root; take %s and %s from that copy", signing.fleetDirectory, fleet.AuthorityFileName, fleet.TLSAuthorityFileName))
	}
	return nil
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

// installIssuers tries every one of sites, also after a failure, but a new root must first commit in the first of them.
// It then updates the rosters in the fleet directory.
func (o *authorityOptions) installIssuers(api *connection, issuer *fleet.Issuer, sites []*roster.Roster) error {
	errs, slots := make([]error, len(sites)), make(chan struct{}, maxConcurrentDelegations)
	isNewRoot := issuer.Authority.Trust.GetLatest() > 0 && !issuer.Authority.IsLatestRootCommitted(issuer.Rosters)
	var group sync.WaitGroup
	for index, site := range slices.SortedFunc(slices.Values(sites), roster.CompareSites) {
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
		if isNewRoot && index == 0 {
			if group.Wait(); errs[0] != nil {
				return errs[0]
			}
		}
	}
	group.Wait()
	if len(sites) > 0 && !slices.Contains(errs, nil) {
		return errors.Join(errs...)
	}
	rosters, err := api.fetchRosters()
	if err == nil {
		err = fleet.UpdateRosters(o.fleetDirectory, rosters)
	}
	return errors.Join(append(errs, err)...)
}

func newAuthorityRotateCommand() *cobra.Command {
	options := authorityOptions{isRotation: true}
	return options.bindCommand(&cobra.Command{
		Use: "rotate --dir FLEET", Short: "Add a new root key, and move every node to it", Args: cobra.NoArgs,
		Long: "Add a new root to " + fleet.AuthorityFileName + ", give every site a new issuer, and renew every node over its links.\n" +
			"The former root stays valid until `kernwick authority retire`. Until then, repeating the command\ncontinues the same rotation.",
	}, options.rotateRoot)
}

func (o *authorityOptions) rotateRoot(api *connection, issuer *fleet.Issuer, _ []string) error {
	if !issuer.Authority.Trust.IsRotating() {
		// A root that no site has committed blocks the directory's other commands.
		status, err := api.GetAuthority(api.command.Context())
		if err != nil {
			return err
		} else if index := slices.IndexFunc(status.Sites, func(site client.SiteAuthority) bool { return site.Problem != "" }); index >= 0 {
			return fmt.Errorf("the rotation has not begun, because it needs every site; site %s: %s", status.Sites[index].Site, status.Sites[index].Problem)
		}
		if issuer.Authority, err = issuer.Authority.Rotate(); err != nil {
			return err
		}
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
			"list` lacks. This cannot be undone. The command refuses while a member depends on that root.\n\n" +
			"It exits with 3 and names the gateways that have not stored the retirement. Repeat it until it exits with 0.",
	}
	command.Flags().BoolVar(&options.isForce, "force", false, "cut off the leaves that depend on the former root; such a robot blocks its zones")
	return options.bindCommand(command, options.retireFormerRoot)
}

func (o *authorityOptions) retireFormerRoot(api *connection, issuer *fleet.Issuer, _ []string) error {
	ctx, latest := api.command.Context(), issuer.Authority.Trust.GetLatest()
	if latest == 0 {
		return errors.New("the fleet has no former root to retire; `kernwick authority rotate` adds a new one")
	}
	if issuer.Authority.Trust.IsRotating() {
		status, err := api.GetAuthority(ctx)
		if err != nil {
			return err
		}
		// The token of this command must outlast its root.
		if err := cmp.Or(o.checkRetirement(status, latest), api.RecordToken(ctx)); err != nil {
			return err
		}
		// The directory must know every retirement that a site may have committed.
		issuer.Authority = issuer.Authority.RetireFormerRoot()
		if err := issuer.Authority.Save(o.fleetDirectory); err != nil {
			return err
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(issuer.Rosters), func(site *roster.Roster) bool {
		return site.Issuer != nil && site.Issuer.Trust.FirstAccepted == latest
	})
	if err := errors.Join(o.installIssuers(api, issuer, remaining), withdrawal.ConfirmRetirement(ctx, api.Client, latest)); err != nil {
		return cli.ExitError{Code: exitCodePending, Err: fmt.Errorf("the retirement of root %d stands, but is incomplete, so repeat the command: %w", latest-1, err)}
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
