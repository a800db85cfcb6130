package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
	"github.com/kernwick/kernwick/internal/base/durable"
	"github.com/kernwick/kernwick/internal/model/artifact"
)

func newArtifactsCommand() *cobra.Command {
	return newCommandGroup("artifacts", "Keep devices on a version of a map or another file",
		newArtifactsPutCommand(), newArtifactsGetCommand(), newArtifactsDeleteCommand(), newArtifactsListCommand(), newArtifactsShowCommand(),
		newArtifactsAssignCommand(), newArtifactsUnassignCommand(), newArtifactsResendCommand(), newArtifactsStatusCommand())
}

// addArtifactAction is addAPIAction for a command with argumentCount arguments, of which the first is SITE/NAME.
func addArtifactAction(command *cobra.Command, argumentCount int, run func(api *connection, name string, arguments []string) error) *cobra.Command {
	command.Args, command.PreRunE = cobra.ExactArgs(argumentCount), rejectEmptyFlags
	return addAPIAction(command, func(api *connection, arguments []string) error {
		if _, err := artifact.ParseName(arguments[0]); err != nil {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
		}
		return run(api, arguments[0], arguments[1:])
	})
}

func newArtifactsPutCommand() *cobra.Command {
	var contentType string
	command := &cobra.Command{
		Use: "put SITE/NAME VERSION FILE", Short: "Store a file, or - for standard input, as an immutable version",
		Long:    "Store a version in the ledger of SITE, which creates the artifact. No device gets it until it is assigned.",
		Example: "  kernwick artifacts put rotterdam/map v42 map.bin",
	}
	command.Flags().StringVar(&contentType, "content-type", "application/octet-stream", "media type with which devices get the version")
	return addArtifactAction(command, 3, func(api *connection, name string, arguments []string) error {
		if err := artifact.ValidateVersion(arguments[0]); err != nil {
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: err}
		}
		content, err := readPayload(command.InOrStdin(), arguments[1])
		if err != nil {
			return err
		}
		version, err := api.PutVersion(command.Context(), name, arguments[0], contentType, content)
		if err != nil {
			return err
		}
		return printSentence(&api.printer, version, fmt.Sprintf("stored: %s %s, %d bytes, sha256 %s", name, version.Version, version.Size, version.SHA256))
	})
}

func newArtifactsGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get SITE/NAME VERSION FILE", Short: "Download a version to a file, or - for standard output"}
	return addArtifactAction(command, 3, func(api *connection, name string, arguments []string) error {
		content, err := api.GetVersion(command.Context(), name, arguments[0])
		if err != nil {
			return err
		}
		if arguments[1] == "-" {
			_, err = api.getOutput().Write(content)
			return err
		}
		return durable.WriteOutput(arguments[1], content)
	})
}

func newArtifactsDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete SITE/NAME VERSION", Short: "Free the storage of a version that is neither assigned nor the previous one"}
	return addArtifactAction(command, 2, func(api *connection, name string, arguments []string) error {
		described, err := api.DeleteVersion(command.Context(), name, arguments[0])
		if err != nil {
			return err
		}
		return printSentence(&api.printer, described, "deleted: "+name+" "+arguments[0])
	})
}

func newArtifactsListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list SITE", Short: "List a site's own artifacts, and those that are assigned in it", Args: cobra.ExactArgs(1)}
	return addAPIAction(command, func(api *connection, arguments []string) error {
		list, err := api.ListArtifacts(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printResult(&api.printer, list, func(output io.Writer) {
			var rows [][]string
			for _, listed := range list.Artifacts {
				var versions []string
				for _, assignment := range listed.Assignments {
					versions = append(versions, assignment.Version)
				}
				rows = append(rows, []string{listed.Name, strings.Join(versions, ","), textformat.FormatRatio(listed.Devices.Current, listed.Devices.Total)})
			}
			textformat.PrintTable(output, "ARTIFACT ASSIGNED CURRENT", rows)
		})
	})
}

func newArtifactsShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show SITE/NAME", Short: "Show the versions, and the assignments in order of precedence"}
	return addArtifactAction(command, 1, func(api *connection, name string, _ []string) error {
		described, err := api.GetArtifact(command.Context(), name)
		if err != nil {
			return err
		}
		return printResult(&api.printer, described, func(output io.Writer) {
			var rows [][]string
			for _, version := range described.Versions {
				rows = append(rows, []string{version.Version, strconv.Itoa(version.Size), version.ContentType, version.SHA256, textformat.FormatAge(version.CreatedAt)})
			}
			textformat.PrintTable(output, "VERSION BYTES TYPE SHA256 CREATED", rows)
			fmt.Fprintln(output)
			printAssignments(output, described.Assignments)
		})
	})
}

func printAssignments(output io.Writer, assignments []client.Assignment) {
	var rows [][]string
	for _, assignment := range assignments {
		if assignment.Staged {
			assignment.To += " (those that rollout " + assignment.Rollout + " has reached)"
		}
		rows = append(rows, []string{assignment.ID, assignment.Version, assignment.To, strconv.Itoa(int(assignment.Priority)), textformat.FormatAge(assignment.AssignedAt)})
	}
	textformat.PrintTable(output, "ASSIGNMENT VERSION TO PRIORITY ASSIGNED", rows)
}

func newArtifactsAssignCommand() *cobra.Command {
	var request client.AssignmentRequest
	var id string
	var options waitOptions
	command := &cobra.Command{
		Use: "assign SITE/NAME VERSION --to SELECTOR", Short: "Give a version to the devices that match a selector, now and later",
		Long: "Give a version to the devices that match a selector, also to those that are enrolled, relabeled or wiped later.\n" +
			"It replaces the assignment with the same selector. Where several match a device, the highest --priority wins,\n" +
			"and among equal ones the latest call.\n\nWith --wait: " + artifactExitCodesHelp,
		Example: "  kernwick artifacts assign rotterdam/map v42 --to class=robot --wait 2m",
	}
	command.Flags().StringVar(&request.To, "to", "", "`selector` of the devices, without zone")
	command.Flags().Int32Var(&request.Priority, "priority", 0, "precedence over other assignments, such as 1 to keep a test robot on its version")
	command.Flags().StringVar(&id, "id", "", "`ID` of the assignment to create or replace (default: derived from the selector)")
	options.addFlags(command, 0)
	markRequired(command, "to")
	return addArtifactAction(command, 2, func(api *connection, name string, arguments []string) error {
		request.Version, id = arguments[0], cmp.Or(id, client.ComputeAssignmentID(request.To))
		described, err := api.Assign(command.Context(), name, id, request)
		if err != nil {
			return err
		}
		if !api.isJSON || options.wait == 0 {
			err = printSentence(&api.printer, described, textformat.SanitizeText(fmt.Sprintf("assigned: %s %s to %s, as assignment %s", name, request.Version, request.To, id)))
		}
		if err != nil || options.wait == 0 {
			return err
		}
		status, err := api.reportArtifact(name, client.ArtifactQuery{Selector: request.To, State: client.ArtifactMissing, Limit: summaryPeerLimit}, options)
		if err == nil && status.Devices.Total == 0 {
			return fmt.Errorf("--to %q matches no device, so --wait has confirmed nothing; the assignment stays for later devices, and `kernwick artifacts unassign %s %s` removes it",
				request.To, name, id)
		}
		return err
	})
}

func newArtifactsUnassignCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "unassign SITE/NAME ASSIGNMENT", Short: "Remove an assignment",
		Long: "Remove an assignment that `kernwick artifacts show` lists. Its devices get the version of the next one that matches them.\n" +
			"Without one, they keep what they have, and are no longer tracked.",
	}
	return addArtifactAction(command, 2, func(api *connection, name string, arguments []string) error {
		described, err := api.Unassign(command.Context(), name, arguments[0])
		if err != nil {
			return err
		}
		return printResult(&api.printer, described, func(output io.Writer) { printAssignments(output, described.Assignments) })
	})
}

func newArtifactsResendCommand() *cobra.Command {
	var request client.ArtifactResend
	command := &cobra.Command{
		Use: "resend SITE/NAME --to SELECTOR", Short: "Send devices their assigned version again",
		Long: "Send devices their assigned version as a new message, as after an application has lost the file or failed to install it.\n" +
			"A device whose node was wiped needs no resend.",
	}
	command.Flags().StringVar(&request.To, "to", "", "`selector` of the devices")
	command.Flags().BoolVar(&request.FailedOnly, "failed", false, "only the devices that have refused their version or reported a failure")
	markRequired(command, "to")
	return addArtifactAction(command, 1, func(api *connection, name string, _ []string) error {
		described, err := api.ResendArtifact(command.Context(), name, request)
		if err != nil {
			return err
		}
		return printSentence(&api.printer, described, "resending; follow it with `kernwick artifacts status "+name+"`")
	})
}
