package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
)

func newMessagesCommand() *cobra.Command {
	return newCommandGroup("messages", "List recent messages, or end the delivery of one", newMessagesListCommand(), newMessagesExpireCommand())
}

func newMessagesListCommand() *cobra.Command {
	var filter client.MessageFilter
	command := &cobra.Command{Use: "list", Short: "List recent messages, newest first", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.StringVar(&filter.Site, "site", "", "only the senders of this site")
	flags.StringVar(&filter.Sender, "sender", "", "only this sender, as `SITE/NAME`")
	flags.StringVar(&filter.Peer, "peer", "", "only messages that target the member with this `name`")
	flags.StringVar((*string)(&filter.Outcome), "outcome", "", "only pending, complete or failed messages")
	flags.IntVar(&filter.Limit, "limit", 20, "size of the page")
	flags.StringVar(&filter.After, "after", "", "`cursor` that the previous page printed")
	return addAPIAction(command, func(api *connection, _ []string) error {
		page, err := api.ListMessages(command.Context(), filter)
		if err != nil {
			return err
		}
		return printResult(&api.printer, page, func(output io.Writer) { printMessagePage(output, page) })
	})
}

func printMessagePage(output io.Writer, page *client.MessagePage) {
	var rows [][]string
	for _, status := range page.Messages {
		rows = append(rows, []string{
			status.ID, string(status.Outcome), formatRatio(status.Required.Delivered, status.Required.Total),
			formatRatio(status.Targets.Delivered, status.Targets.Total), status.Priority, status.Subject, formatAge(status.AcceptedAt),
		})
	}
	printTable(output, "ID OUTCOME REQUIRED TARGETS PRIORITY SUBJECT ACCEPTED", rows)
	printUnreachableSites(output, page.UnreachableSites)
	if page.Next != "" {
		fmt.Fprintln(output, "Next page: --after", page.Next)
	}
}

func printUnreachableSites(output io.Writer, sites []string) {
	if len(sites) > 0 {
		fmt.Fprintf(output, "No answer from %s; `kernwick sites` shows why.\n", strings.Join(sites, ", "))
	}
}

func newMessagesExpireCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "expire ID", Short: "End the retention of a message now, to stop a bad rollout", Args: cobra.ExactArgs(1),
		Long: "End the retention of a message now. Pending targets become refused (expired).\nDevices that already have the message keep it.",
	}
	return addAPIAction(command, func(api *connection, arguments []string) error {
		status, err := api.Expire(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printSentence(&api.printer, status, fmt.Sprintf("expired: %d of %d targets had confirmed it", status.Targets.Delivered, status.Targets.Total))
	})
}
