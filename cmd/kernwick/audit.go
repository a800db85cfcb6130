package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/auditreport"
	"github.com/kernwick/kernwick/cmd/internal/cli"
)

// errAuditIncomplete has the exit code of a result that is not final.
var errAuditIncomplete = cli.ExitError{Code: exitCodePending, Err: errors.New("the audit log is incomplete for this period")}

func newAuditCommand() *cobra.Command {
	return newCommandGroup("audit", "Export the audit log, or explain a clearance", newAuditExportCommand(), newAuditExplainCommand())
}

// timeFlag is an RFC 3339 time, or a duration before now.
type timeFlag time.Time

func (f *timeFlag) Type() string { return "time" }

func (f *timeFlag) String() string { return auditreport.FormatTime(time.Time(*f)) }

func (f *timeFlag) Set(text string) error {
	instant, err := time.Parse(time.RFC3339, text)
	if age, ageErr := time.ParseDuration(text); ageErr == nil && age >= 0 {
		instant, err = time.Now().Add(-age), nil
	}
	if err != nil {
		return errors.New("must be a time with its zone, such as 2030-01-31T03:12:00+01:00, or an age, such as 24h")
	}
	*f = timeFlag(instant)
	return nil
}

func newAuditExportCommand() *cobra.Command {
	var filter client.AuditFilter
	var format string
	command := &cobra.Command{
		Use: "export", Short: "Write the audit log to standard output, as JSON lines or CSV", Args: cobra.NoArgs,
		Long: "Write the audit log to standard output, site by site, oldest first.\nA missing range appears as an event of kind gap, and makes the exit code 3.",
	}
	flags := command.Flags()
	flags.StringVar(&filter.Site, "site", "", "only this site")
	flags.Var((*timeFlag)(&filter.Since), "since", "earliest time, as RFC 3339 or an age such as 24h")
	flags.Var((*timeFlag)(&filter.Until), "until", "latest time, as RFC 3339 or an age")
	flags.StringSliceVar(&filter.Kinds, "kind", nil, "only these kinds, such as publish,clearance, or the groups zone and member")
	flags.StringVar(&filter.Message, "message", "", "only the events of the message with this `ID`")
	flags.StringVar(&filter.Member, "member", "", "only the events that name this member, as `NAME` or SITE/NAME")
	flags.StringVar(&format, "format", "jsonl", "jsonl or csv")
	return addAPIAction(command, func(api *connection, _ []string) error {
		output := bufio.NewWriter(command.OutOrStdout())
		write := func(event *client.AuditEvent) error { return json.NewEncoder(output).Encode(event) }
		switch {
		case format == "csv" && !api.isJSON:
			write = auditreport.NewCSVWriter(output)
		case format != "jsonl":
			return cli.ExitError{Code: cli.ExitCodeUsage, Err: fmt.Errorf("--format %q must be jsonl or, without --json, csv", format)}
		}
		err := exportAudit(api, filter, write)
		if client.GetStatusCode(err) == http.StatusBadRequest {
			return err // output has only the header.
		}
		return cmp.Or(output.Flush(), err)
	})
}

func exportAudit(api *connection, filter client.AuditFilter, write func(*client.AuditEvent) error) (result error) {
	for event, err := range api.ExportAudit(api.command.Context(), filter) {
		if err != nil {
			return err
		}
		switch event.Kind {
		case client.AuditGap:
			auditreport.PrintGap(api.command.ErrOrStderr(), event)
			result = errAuditIncomplete
		case client.AuditHistoryChange:
			auditreport.PrintHistoryChange(api.command.ErrOrStderr(), event)
		}
		isLoss := event.Kind == client.AuditHistoryChange || event.Kind == client.AuditGap && event.State == client.AuditHistoryLost
		if isLoss && len(filter.Kinds) > 0 && !slices.Contains(filter.Kinds, client.AuditHistoryLost) && !slices.Contains(filter.Kinds, "all") {
			continue
		}
		if err := write(event); err != nil {
			return err
		}
	}
	return result
}
