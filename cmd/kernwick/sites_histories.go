package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/withdrawal"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	siteoperator "github.com/kernwick/kernwick/internal/gateway/operator"
)

// addFleetAction is addAPIAction for a command with --dir, whose fleet directory has the defaults of the API's flags.
func addFleetAction(command *cobra.Command, usage string, run func(*connection, *siteoperator.Operator, []string) error) *cobra.Command {
	directory := command.Flags().String("dir", "", usage)
	command.PreRunE = func(*cobra.Command, []string) error { return setFleetDefaults(command, *directory) }
	return addAPIAction(command, func(api *connection, arguments []string) error {
		fleetOperator, err := siteoperator.New(api.Client, *directory)
		if err != nil {
			return err
		}
		return run(api, fleetOperator, arguments)
	})
}

// setFleetDefaults sets each flag of the API that neither the command line nor the environment has set.
func setFleetDefaults(command *cobra.Command, directory string) (err error) {
	if directory == "" {
		return nil
	}
	flags := command.Flags()
	setDefault := func(name, variable string, getValue func() string) {
		if !flags.Changed(name) && os.Getenv(variable) == "" {
			err = cmp.Or(err, flags.Set(name, getValue()))
		}
	}
	setDefault("token", tokenVariable, func() string {
		token, _ := os.ReadFile(filepath.Join(directory, fleet.AdminTokenFileName)) // openClient reports a missing token.
		return string(token)
	})
	// Addresses from elsewhere may be those of a proxy with another certificate.
	setDefault("api", apiVariable, func() string {
		setDefault("ca", caVariable, func() string { return filepath.Join(directory, fleet.TLSAuthorityFileName) })
		rosters, _ := fleet.ReadRosters(directory) // siteoperator.New reports that error.
		return strings.Join(fleet.ListAPIURLs(directory, rosters), ",")
	})
	return err
}

func newSitesStartCommand() *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:   "start [SITE...] --dir FLEET",
		Short: "Begin the first history of new sites",
		Long: "Begin the first history of each SITE, by default of every site that has had none. A ledger never starts\n" +
			"by itself, because its gateways cannot tell a first boot from the loss of their disks.\n\n" +
			"The command waits for the voters, and refuses a site that has had a history. It can be repeated if it is\n" +
			"interrupted. Without --api and --token, it uses the gateways and the admin token of the fleet directory.",
		Example: "  kernwick sites start --dir fleet",
	}
	command.Flags().DurationVar(&wait, "wait", defaultStartWait, "how long to wait for the voters")
	addFleetAction(command, "fleet `directory`, which records the histories of each site", func(api *connection, fleetOperator *siteoperator.Operator, sites []string) error {
		ctx, cancel := context.WithTimeoutCause(command.Context(), wait, fmt.Errorf("--wait %s has passed", wait))
		defer cancel()
		return startSites(ctx, api, fleetOperator, sites)
	})
	markRequired(command, "dir")
	return command
}

func startSites(ctx context.Context, api *connection, fleetOperator *siteoperator.Operator, sites []string) error {
	isDefault := len(sites) == 0
	if isDefault {
		if sites = fleetOperator.ListSites(); len(sites) == 0 {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: errors.New("--dir has the files of no gateway, so name each SITE")}
		}
	}
	fleetOperator.ReportWait = newWaitReporter(api.command.ErrOrStderr())
	var failures, refusals []error
	started := struct {
		Sites []string `json:"sites"`
	}{}
	for _, result := range fleetOperator.StartSites(ctx, sites) {
		switch {
		case result.Err == nil:
			started.Sites = append(started.Sites, result.Site)
		case isDefault && errors.Is(result.Err, siteoperator.ErrAlreadyStarted):
			refusals = append(refusals, result.Err)
		default:
			failures = append(failures, result.Err)
		}
	}
	if len(started.Sites) == 0 {
		return errors.Join(append(failures, refusals...)...)
	}
	return errors.Join(append(failures, printSentence(&api.printer, started, "started the ledgers of "+strings.Join(started.Sites, ", ")))...)
}

// newWaitReporter prints each site's reason when it changes, but not in the first moments of a fleet's start.
func newWaitReporter(output io.Writer) func(site string, reason error) {
	var mutex sync.Mutex
	startedAt, printed := time.Now(), map[string]string{}
	return func(site string, reason error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(startedAt) > voterProgressInterval && printed[site] != reason.Error() {
			printed[site] = reason.Error()
			fmt.Fprintf(output, "%s: waiting: %v\n", site, reason)
		}
	}
}

func newSitesRecoverCommand() *cobra.Command {
	var isConfirmed bool
	var options client.RecoveryOptions
	var backupPath string
	command := &cobra.Command{
		Use:   "recover SITE --accept-data-loss [--from FILE]",
		Short: "Begin a later history of a site whose ledger cannot continue",
		Long: "Begin a later history of the site's ledger, with every voter that answers, from the best of their logs.\n" +
			"Without --accept-data-loss, the command only prints the voters, the log and the members that it would use.\n\n" +
			"Power off each voter that does not answer, and wipe it before it runs again. Changes that only such\n" +
			"voters had are lost. The site is then held until `kernwick sites resume`.\n\n" +
			"The command needs only an admin token and one gateway. It can be repeated if it is interrupted.",
		Args: cobra.ExactArgs(1),
	}
	command.Flags().BoolVar(&isConfirmed, "accept-data-loss", false, "confirm that accepted messages may be lost")
	command.Flags().StringVar(&options.Source, "source", "", "`gateway` whose log continues, if logs of different histories answer")
	command.Flags().StringVar(&backupPath, "from", "", "`file` of kernwick sites backup, which continues instead of the voters' logs")
	command.MarkFlagsMutuallyExclusive("from", "source")
	usage := "fleet `directory`, if it is at hand: its counter keeps the history's number unique"
	return addFleetAction(command, usage, func(api *connection, fleetOperator *siteoperator.Operator, arguments []string) error {
		if err := withdrawal.CheckGatewayRoots(command.Context(), api.Client, command.Flags().Lookup("dir").Value.String()); err != nil {
			return err
		}
		if command.Flags().Changed("from") {
			return restoreBackup(api, fleetOperator, arguments[0], backupPath, isConfirmed)
		}
		options.DryRun = !isConfirmed
		planned, err := fleetOperator.RecoverSite(command.Context(), arguments[0], options)
		if !isConfirmed {
			if err == nil {
				err = printSentence(&api.printer, planned, "would begin "+describeCharter(planned))
			}
			unconfirmed := fmt.Errorf("recovering site %s can lose accepted messages: confirm with --accept-data-loss", arguments[0])
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: errors.Join(err, unconfirmed)}
		} else if err != nil {
			return err
		}
		return printSentence(&api.printer, planned, "began "+describeCharter(planned)+"\n"+describeNextSteps(planned))
	})
}

func describeCharter(planned *client.Charter) string {
	lines := []string{fmt.Sprintf("history %d of site %s, with the voters %s.", planned.History, planned.Site, strings.Join(planned.Voters, ", "))}
	if planned.BaseIndex == 0 {
		lines = append(lines, "No log survives, so every message and closure of the site is lost.")
	} else {
		lines = append(lines, fmt.Sprintf("It continues the log of history %d through index %d.", planned.BaseHistory, planned.BaseIndex))
	}
	if len(planned.Excluded) > 0 {
		lines = append(lines, fmt.Sprintf("Unreachable or with a failing disk, and no longer voters: %s. What only they had is lost. "+
			"Keep them off until they are wiped.", strings.Join(planned.Excluded, ", ")))
	}
	lines = append(lines, fmt.Sprintf("Its %d members: %s.", len(planned.Members), strings.Join(planned.Members, ", ")))
	lines = append(lines, fmt.Sprintf("The sites that it knows: %s.", strings.Join(planned.Sites, ", ")))
	return strings.Join(lines, "\n")
}

func describeNextSteps(planned *client.Charter) string {
	text := fmt.Sprintf("The site is held. Send the positions again, close each zone that must be closed, and run: kernwick sites resume %s", planned.Site)
	if len(planned.Excluded) > 0 {
		text += fmt.Sprintf("\nThen restore redundancy: kernwick sites set-voters %s GATEWAY...", planned.Site)
	}
	return text
}
