package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/auditreport"
	"github.com/kernwick/kernwick/cmd/internal/cli"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

// maxEventMemberCount bounds the names in one line of text.
const maxEventMemberCount = 5

func newEventsCommand() *cobra.Command {
	var options client.EventOptions
	command := &cobra.Command{
		Use: "events", Short: "Print or follow the events of a site", Args: cobra.NoArgs,
		Long: "Print a site's outcomes, refusals, results and changes of zones, members and rollouts, oldest first.\n" +
			"Each line starts with the cursor that continues after it. Missing events appear as the kind gap, and make the exit code 3.",
		Example: "  kernwick events --site rotterdam --kind outcome,refusal --after now --follow",
	}
	flags := command.Flags()
	flags.StringVar(&options.Site, "site", "", "the site (default: that of --after, or the only one)")
	flags.StringSliceVar(&options.Kinds, "kind", nil, "only these kinds, such as outcome,refusal,result,zone,member,rollout, or all")
	flags.StringVar(&options.After, "after", "", "start after this `CURSOR`, or now (default: at the oldest event)")
	flags.BoolVarP(&options.Follow, "follow", "f", false, "wait for new events")
	return addAPIAction(command, func(api *connection, _ []string) (result error) {
		if !options.Follow {
			buffered := bufio.NewWriter(command.OutOrStdout())
			api.getOutput = func() io.Writer { return buffered }
			defer func() { result = cmp.Or(buffered.Flush(), result) }()
		}
		for event, err := range api.WatchEvents(command.Context(), options) {
			switch {
			case err != nil && options.Follow && command.Context().Err() != nil:
				return result
			case err != nil:
				return err
			case event.Kind == client.KindCursor:
				continue
			case event.Kind == client.AuditGap:
				result = cli.ExitError{Code: exitCodePending, Err: errors.New("the events have a gap")}
			}
			if err := printResult(&api.printer, event, func(output io.Writer) { fmt.Fprintln(output, formatSiteEvent(event)) }); err != nil {
				return err
			}
		}
		return result
	})
}

func formatSiteEvent(event *client.SiteEvent) string {
	members := strings.Join(event.Members[:min(len(event.Members), maxEventMemberCount)], ",")
	if omittedCount := len(event.Members) - maxEventMemberCount; omittedCount > 0 {
		members += fmt.Sprintf(" and %d more", omittedCount)
	}
	fields := []string{
		event.Cursor, cmp.Or(auditreport.FormatTime(event.Time), auditreport.FormatTime(event.Until), "-"), event.Kind,
		event.Message, strings.Join(event.Zones, ","), event.State, members, event.Detail,
	}
	if event.Caller != "" {
		fields = append(fields, "by "+event.Caller)
	}
	return textformat.SanitizeText(strings.Join(slices.DeleteFunc(fields, func(field string) bool { return field == "" }), "  "))
}
