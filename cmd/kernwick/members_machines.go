package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/gateway/fleet"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/roster"
)

func newMembersConfirmCommand() *cobra.Command {
	var original client.Original
	var machine string
	command := &cobra.Command{
		Use: "confirm NAME", Short: "End a duplicate, once only one machine uses the member's key",
		Long: "End a duplicate. Switch off the copy first: the key goes to the machine that still runs,\nand the duplicate returns if two do.",
		Args: cobra.ExactArgs(1),
	}
	command.Flags().Uint32Var(&original.Incarnation, "incarnation", 0, "give the key only to this start")
	command.Flags().StringVar(&machine, "machine", "", "")
	command.Flags().Lookup("machine").Hidden = true
	return addAPIAction(command, func(api *connection, arguments []string) error {
		if machine != "" {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("--machine belongs to `kernwick members bind %s --machine %s`", arguments[0], machine)}
		}
		member, err := api.ConfirmOriginal(command.Context(), arguments[0], original)
		if err != nil {
			return err
		}
		return printSentence(&api.printer, member, member.Name+" is no duplicate. A machine that waits for its key gets it within a few seconds")
	})
}

// bindOptions holds the flags of `members bind`.
type bindOptions struct {
	binding              client.Binding
	site, fleetDirectory string
	isRemoval            bool
}

func newMembersBindCommand() *cobra.Command {
	var options bindOptions
	command := &cobra.Command{
		Use: "bind {NAME [--machine ID | --remove] | --site SITE} [--dir FLEET_DIRECTORY]", Short: "Bind keys to machines, so that a copy of a key is refused",
		Long: "Bind a member's key to one machine, by default the one that it reports. Any other is then refused.\n" +
			"With --site, bind each unbound member of the site to the machine that it reports.",
		Args: cobra.MaximumNArgs(1), PreRunE: rejectEmptyFlags,
	}
	flags := command.Flags()
	flags.StringVar(&options.binding.Machine, "machine", "", "the machine's serial number, or the refused_machine `ID` that members list shows")
	flags.BoolVar(&options.isRemoval, "remove", false, "let any machine use the key again")
	flags.StringVar(&options.site, "site", "", "bind the members of this site")
	flags.StringVar(&options.fleetDirectory, "dir", "", "fleet `directory`, from which a recovery restores the bindings")
	command.MarkFlagsMutuallyExclusive("machine", "remove", "site")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		if (len(arguments) == 0) == (options.site == "") {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: errors.New("name either a member or a --site")}
		}
		if options.fleetDirectory == "" {
			fmt.Fprintln(command.ErrOrStderr(), "Note: without --dir, a recovery from an old disk or a backup can lose this change.")
		} else if err := fleet.CheckDirectory(options.fleetDirectory); err != nil {
			return err
		}
		if options.site != "" {
			return options.bindSite(api)
		}
		return options.bindMember(api, arguments[0])
	})
}

func (o *bindOptions) bindMember(api *connection, name string) (err error) {
	var member *client.Member
	if o.isRemoval {
		member, err = api.UnbindMember(api.command.Context(), name)
	} else {
		member, err = api.BindMember(api.command.Context(), name, o.binding)
	}
	if err == nil {
		err = recordBindings(o.fleetDirectory, member.Site, *member)
	}
	if err != nil {
		return err
	} else if o.isRemoval {
		return printSentence(&api.printer, member, "Any machine can use the key of "+member.Name)
	}
	return printSentence(&api.printer, member, fmt.Sprintf("Only machine %s can use the key of %s", member.MachineID, member.Name))
}

func (o *bindOptions) bindSite(api *connection) error {
	// The directory keeps a binding that the ledger has lost.
	isUnbound := func(member client.Member) bool { return member.MachineID == "" }
	list, err := api.BindSite(api.command.Context(), o.site)
	if err == nil {
		err = recordBindings(o.fleetDirectory, o.site, slices.DeleteFunc(slices.Clone(list.Members), isUnbound)...)
	}
	if err != nil {
		return err
	}
	return printResult(&api.printer, list, func(output io.Writer) {
		boundCount := 0
		for _, member := range list.Members {
			if member.MachineID != "" {
				boundCount++
			} else if member.Unbound {
				fmt.Fprintf(output, "%s stays unbound: %s.\n", member.Name, explainUnboundRobot(&member))
			}
		}
		fmt.Fprintf(output, "%d of %d members of site %s are bound.\n", boundCount, len(list.Members), o.site)
	})
}

func explainUnboundRobot(member *client.Member) string {
	switch {
	case member.Duplicate:
		return "it is a duplicate"
	case member.Incarnation == 0:
		return "it has not started"
	case member.AwaitingKey:
		return "it has just started, so repeat the command"
	case member.ReportedMachineID == "":
		return "it reports no machine ID, and its log says why"
	default:
		return "its machine ID is a placeholder, so name another file in its machine_id_file"
	}
}

// recordBindings makes fleetDirectory, unless that is empty, agree with the ledger about members of site.
func recordBindings(fleetDirectory, site string, members ...client.Member) error {
	if fleetDirectory == "" {
		return nil
	}
	var bindings []roster.Binding
	for _, member := range members {
		binding := roster.Binding{}
		if len(member.PublicKey) != len(identity.PublicKey{}) {
			return fmt.Errorf("the gateway's answer lacks the public key of %s", member.Name)
		}
		binding.PublicKey = identity.PublicKey(member.PublicKey)
		if member.MachineID != "" {
			var err error
			if binding.MachineID, err = identity.ParseMachineID(member.MachineID); err != nil {
				return fmt.Errorf("machine_id of %s: %w", member.Name, err)
			}
		}
		bindings = append(bindings, binding)
	}
	if err := fleet.WriteBindings(fleetDirectory, site, bindings); err != nil {
		return fmt.Errorf("the ledger has the bindings but the fleet directory does not, so repeat the command: %w", err)
	}
	return nil
}
