package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/internal/model/message"
)

const zoneExitCodesHelp = "Exit code: 0 clear, 3 not clear, 1 error, 2 usage."

func newZonesCommand() *cobra.Command {
	return newCommandGroup("zones", "Close and release zones, and ask whether they are clear",
		newZonesListCommand(), newZonesCloseCommand(), newZonesReleaseCommand(), newZonesClearanceCommand())
}

func parseZonePath(text string) (site, zone string, err error) {
	site, zone, _ = strings.Cut(text, "/")
	if cmp.Or(message.ValidateName("site", site), message.ValidateName("zone", zone)) != nil {
		return "", "", cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("zone %q must have the form SITE/ZONE; `kernwick zones list` shows them", text)}
	}
	return site, zone, nil
}

// addZoneAction is addAPIAction for a command whose argument is SITE/ZONE.
func addZoneAction(command *cobra.Command, run func(api *connection, site, zone string) error) *cobra.Command {
	command.Args, command.PreRunE = cobra.ExactArgs(1), rejectEmptyFlags
	return addAPIAction(command, func(api *connection, arguments []string) error {
		site, zone, err := parseZonePath(arguments[0])
		if err != nil {
			return err
		}
		return run(api, site, zone)
	})
}

// zoneChangeOptions holds the flags that a closure and a release share.
type zoneChangeOptions struct {
	holder, payloadPath, contentType string
}

func (o *zoneChangeOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.holder, "holder", "", "`name` of who needs the zone closed, such as a door")
	command.Flags().StringVar(&o.payloadPath, "payload", "", "`file` of up to 16 KiB that robots get as a message, or - for standard input")
	command.Flags().StringVar(&o.contentType, "content-type", "application/octet-stream", "media type of the payload")
	markRequired(command, "holder")
}

func (o *zoneChangeOptions) readPayload(command *cobra.Command) ([]byte, error) {
	if o.payloadPath == "" {
		return nil, nil
	}
	payload, err := readPayload(command.InOrStdin(), o.payloadPath)
	if err == nil && (len(payload) == 0 || len(payload) > client.MaxZonePayloadBytes) {
		return nil, fmt.Errorf("--payload %s has %d bytes, and must have 1 to %d", o.payloadPath, len(payload), client.MaxZonePayloadBytes)
	}
	return payload, err
}

func newZonesCloseCommand() *cobra.Command {
	var change zoneChangeOptions
	var options waitOptions
	var reason string
	command := &cobra.Command{
		Use: "close SITE/ZONE --holder NAME", Short: "Close a zone until it is released, and wait until it is clear",
		Long:    "Close a zone for a holder, and wait until it is clear. The closure stands until it is released,\nalso if the wait ends first.\n\n" + zoneExitCodesHelp,
		Example: "  kernwick zones close rotterdam/storage --holder door-7 --reason 'fallen pallet'",
	}
	change.addFlags(command)
	options.addFlags(command, defaultPublishWait)
	command.Flags().StringVar(&reason, "reason", "", "why the zone is closed, for other operators and the audit log")
	return addZoneAction(command, func(api *connection, site, zone string) error {
		payload, err := change.readPayload(command)
		if err != nil {
			return err
		}
		return api.closeAndReport(client.Closure{
			Site: site, Zone: zone, Holder: change.holder, Reason: reason, Payload: payload, ContentType: change.contentType, Level: options.level,
		}, options)
	})
}

// closeAndReport prints the closure's ID whatever ends the wait, because the release needs it.
func (c *connection) closeAndReport(closure client.Closure, options waitOptions) error {
	result, err := c.CloseZone(c.command.Context(), closure)
	if err != nil {
		return err
	}
	if !c.isJSON {
		fmt.Fprintf(c.getOutput(), "closed: %s\n", result.ClosureID)
	}
	var waitErr error
	if !result.Clear && result.Cause != client.CauseReleased && options.wait > 0 {
		if clearance, err := c.WaitForZoneClearance(c.command.Context(), closure.Site, closure.Zone, options.level, options.wait); err != nil {
			waitErr = fmt.Errorf("closure %s stands, but the wait for its clearance failed: %w", result.ClosureID, err)
		} else {
			result.Clearance = *clearance.RequireClosure(result.ClosureID)
		}
	}
	printErr := printResult(&c.printer, result, newClearancePrinter(closure.Zone, &result.Clearance))
	return cmp.Or(printErr, waitErr, selectExitError(result.Clear, false))
}

func newZonesReleaseCommand() *cobra.Command {
	var change zoneChangeOptions
	var closureID string
	command := &cobra.Command{
		Use: "release SITE/ZONE --holder NAME --closure-id ID", Short: "End a holder's closure",
		Long: "End a holder's closure. The zone opens once it has no holder. Only a token with the name\nof the one that closed it, or an administrator, may release a closure.",
	}
	change.addFlags(command)
	command.Flags().StringVar(&closureID, "closure-id", "", "the holder's latest closure `ID`, as close and list print it")
	markRequired(command, "closure-id")
	return addZoneAction(command, func(api *connection, site, zone string) error {
		payload, err := change.readPayload(command)
		if err != nil {
			return err
		}
		release := client.Release{Site: site, Zone: zone, Holder: change.holder, ClosureID: closureID, Payload: payload, ContentType: change.contentType}
		if err := api.ReleaseZone(command.Context(), release); err != nil {
			return err
		}
		return printSentence(&api.printer, map[string]string{"closure_id": closureID}, fmt.Sprintf("released: %s no longer holds %s/%s", change.holder, site, zone))
	})
}

func newZonesClearanceCommand() *cobra.Command {
	var options clearanceOptions
	command := &cobra.Command{
		Use: "clearance SITE/ZONE", Short: "Ask whether a zone is closed, and every robot in it has confirmed that",
		Long: "Ask whether a zone is closed, and every robot now in it has confirmed that. The answer holds\nfor one instant; --watch prints each change.\n\n" + zoneExitCodesHelp,
	}
	options.addFlags(command)
	return addZoneAction(command, func(api *connection, site, zone string) error {
		if options.isWatch {
			return api.printClearanceChanges(zone, api.WatchZoneClearance(command.Context(), site, zone, options.level))
		}
		clearance, err := api.WaitForZoneClearance(command.Context(), site, zone, options.level, options.wait)
		if err != nil {
			return err
		}
		return api.reportClearance(zone, clearance)
	})
}
