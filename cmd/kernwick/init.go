package main

import (
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/identity"
)

func newInitCommand() *cobra.Command {
	var directory string
	var allowSingleVoter bool
	command := &cobra.Command{
		Use:   "init FLEET.yaml --dir DIR",
		Short: "Create a fleet's authority, and the credentials and configuration of each node",
		Long: `Create a fleet's authority, and the credentials and configuration of each node.

DIR/nodes/NAME is all that the machine of node NAME needs. DIR/authority.key signs
certificates and tokens: no node needs it, so keep it offline. An existing fleet is
never overwritten.`,
		Example: "  kernwick init examples/fleet.yaml --dir fleet",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			spec, err := fleet.LoadSpec(arguments[0])
			if err != nil {
				return err
			}
			if count := spec.CountGateways(); count < fleet.MinVoterCount && !allowSingleVoter {
				return fmt.Errorf("%s has %d of the %d gateways that a fleet needs. Each ledger would have one voter: the loss of its disk loses accepted messages, "+
					"and a restored disk can report a zone as clear that is not. Add gateways or, for a test fleet, pass --allow-single-voter",
					arguments[0], count, fleet.MinVoterCount)
			}
			printNotes(command, spec.Notes)
			created, err := fleet.Create(spec, directory, fleet.CreateOptions{})
			if err != nil {
				return err
			}
			printFleetSummary(command.OutOrStdout(), created, directory)
			warnOfUnpositionedRobots(command, created.Rosters, created.Members...)
			return nil
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "directory to create the fleet in")
	command.Flags().BoolVar(&allowSingleVoter, "allow-single-voter", false, "accept fewer than 3 gateways, with which the loss of one disk loses data")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	return command
}

func printNotes(command *cobra.Command, notes []string) {
	for _, note := range notes {
		fmt.Fprintf(command.ErrOrStderr(), "Note: %s.\n", note)
	}
}

func printFleetSummary(output io.Writer, newFleet *fleet.Fleet, directory string) {
	var gateways []*fleet.Member
	gatewayCounts := make(map[string]int)
	for i := range newFleet.Members {
		if member := &newFleet.Members[i]; member.Role == identity.Gateway {
			gateways = append(gateways, member)
			gatewayCounts[member.Site]++
		}
	}
	fmt.Fprintf(output, "Created a fleet in %s (sites: %d, gateways: %d, devices: %d).\n",
		directory, len(newFleet.Rosters), len(gateways), len(newFleet.Members)-len(gateways))
	for _, site := range newFleet.Rosters {
		if borrowedCount := len(site.Voters) - gatewayCounts[site.Site]; borrowedCount > 0 {
			fmt.Fprintf(output, "Note: site %s borrows %d of its %d voters from other sites, so it depends on the WAN.\n",
				site.Site, borrowedCount, len(site.Voters))
		}
	}
	fmt.Fprintf(output, "Clearance waits only for these classes (limits.robot_classes): %s.\n", strings.Join(newFleet.Limits.WithDefaults().RobotClasses, ", "))
	fmt.Fprintln(output, "No zone is clear until a feed reports the positions of its site, or `kernwick sites settings SITE --positions-never-lapse`.")
	if len(gateways) < fleet.MinVoterCount {
		fmt.Fprintln(output, "Warning: with fewer than 3 gateways, the loss of one machine can lose accepted messages.")
	}
	fmt.Fprintf(output, "\nCopy each directory in %s to its machine, and start it there. For example:\n  kernwick node --config %s\n",
		filepath.Join(directory, fleet.NodesDirectoryName), quoteShellWord(fleet.GetConfigPath(directory, gateways[0].Name)))
	fmt.Fprintf(output, "\nThen begin the history of each site, once:\n  kernwick sites start --dir %s\n", quoteShellWord(directory))
	fmt.Fprintf(output, "\nTo use the API:\n  export KERNWICK_TOKEN=\"$(cat %s)\"\n", quoteShellWord(filepath.Join(directory, fleet.AdminTokenFileName)))
	fmt.Fprintf(output, "  export KERNWICK_API=%s\n", quoteShellWord(fleet.FormatAPIURL(gateways[0].API, gateways[0].Address)))
	if !gateways[0].API.Addr().IsLoopback() {
		fmt.Fprintf(output, "  export KERNWICK_CA=%s\n", quoteShellWord(filepath.Join(directory, fleet.TLSAuthorityFileName)))
	}
}

var plainShellWordPattern = regexp.MustCompile(`^[-A-Za-z0-9_./:]+$`)

func quoteShellWord(word string) string {
	if plainShellWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
