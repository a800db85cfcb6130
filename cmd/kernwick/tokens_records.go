package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func (o *tokenOptions) createJoinToken(api *connection, arguments []string) error {
	flags := api.command.Flags()
	if len(o.actions) != 1 || len(o.sites) != 1 || o.class == "" || flags.Changed("sender") {
		return cli.ExitError{Code: cli.ExitCodeUsage, Err: errors.New("--action enroll needs one --site and a --class, and takes no other action and no --sender")}
	} else if err := message.ValidateName("--site", o.sites[0]); err != nil {
		return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
	}
	request := client.JoinTokenRequest{
		Name: arguments[0], Class: o.class, Uses: o.useCount, Lifetime: client.Duration(defaultJoinTokenLifetime), NotRobot: o.isNotRobot,
	}
	if flags.Changed("lifetime") {
		request.Lifetime = client.Duration(o.lifetime)
	}
	created, err := api.CreateJoinToken(api.command.Context(), o.sites[0], request)
	if err != nil {
		return err
	}
	return printResult(&api.printer, created, func(output io.Writer) {
		fmt.Fprintf(api.command.ErrOrStderr(), "Token %s has the ID %s, and admits %d devices until %s. On each, run:\n  kernwick join URL --token TOKEN --name NAME --dir DIRECTORY\n",
			created.Name, created.ID, created.MaxUses, formatDate(created.ExpiresAt))
		fmt.Fprintln(output, created.Text)
	})
}

// recordToken has the fleet record a new token, if a gateway is selected and answers. It fails only if the token names an unknown site.
func (o *tokenOptions) recordToken(command *cobra.Command, text string, claims *token.Claims) error {
	api := connection{token: text, timeout: recordTimeout}
	api.addresses, _ = command.Flags().GetString("api")
	api.caPath, _ = command.Flags().GetString("ca")
	cause := errors.New("no gateway is selected")
	if cmp.Or(api.addresses, os.Getenv(apiVariable)) != "" {
		if cause = api.openClient(); cause == nil {
			cause = api.RecordToken(command.Context())
			api.Close()
		}
	}
	if problem, _ := errors.AsType[*client.Problem](cause); problem != nil && problem.Status == http.StatusNotFound && problem.Parameter == "site" {
		return newUnknownSiteError("--site", problem.Value)
	} else if cause == nil {
		return nil
	}
	if err := o.checkSitesInDirectory(claims.Sites); err != nil {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "Note: the token is not recorded (%v), so no list or alert has it until `kernwick tokens record` runs with it.\n", cause)
	return nil
}

// checkSitesInDirectory accepts any site if the fleet directory has no rosters.
func (o *tokenOptions) checkSitesInDirectory(sites []string) error {
	if len(sites) == 0 {
		return nil
	}
	rosters, _ := fleet.ReadRosters(o.fleetDirectory)
	if index := slices.IndexFunc(sites, func(site string) bool { return roster.FindSite(site, rosters) == nil }); index >= 0 && len(rosters) > 0 {
		return fmt.Errorf("--site %q is not a site in --dir %s; if it was added elsewhere, select a gateway with --api", sites[index], o.fleetDirectory)
	}
	return nil
}

func newTokensRecordCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "record", Short: "Add the token in --token to the list, if it was created without a gateway", Args: cobra.NoArgs,
	}
	return addAPIAction(command, func(api *connection, _ []string) error {
		if err := api.RecordToken(command.Context()); err != nil {
			return err
		}
		return printSentence(&api.printer, struct{}{}, "recorded the token")
	})
}

func newTokensListCommand() *cobra.Command {
	var fleetDirectory string
	command := &cobra.Command{Use: "list", Short: "List the recorded tokens, with their expiry and uses", Args: cobra.NoArgs}
	addFleetDirectoryFlag(command, &fleetDirectory, "fleet `directory` with the defaults of --api, --token and --ca")
	return addAPIAction(command, func(api *connection, _ []string) error {
		list, err := api.ListTokens(command.Context())
		if err != nil {
			return err
		}
		return printResult(&api.printer, list, func(output io.Writer) {
			var rows [][]string
			for _, listed := range list.Tokens {
				uses := ""
				if listed.Class != "" {
					uses = textformat.FormatRatio(len(listed.Members), listed.MaxUses)
				}
				rows = append(rows, []string{
					listed.Name, listed.ID, listed.State, cmp.Or(formatDate(listed.ExpiresAt), "never"), formatScope(listed.Actions), formatScope(listed.Sites), listed.Class, uses,
				})
			}
			textformat.PrintTable(output, "NAME ID STATE EXPIRES ACTIONS SITES CLASS USES", rows)
		})
	})
}
