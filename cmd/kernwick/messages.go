package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

func newMessagesCommand() *cobra.Command {
	return newCommandGroup("messages", "List recent messages, resend one, or end its delivery", newMessagesListCommand(), newMessagesResendCommand(), newMessagesExpireCommand())
}

func newMessagesListCommand() *cobra.Command {
	var filter client.MessageFilter
	command := &cobra.Command{Use: "list", Short: "List recent messages, newest first", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.StringVar(&filter.Site, "site", "", "only the senders of this site")
	flags.StringVar(&filter.Sender, "sender", "", "only this sender, as `SITE/NAME`")
	flags.StringVar(&filter.Peer, "peer", "", "only messages that target the member with this `name`, each with its state there")
	flags.StringVar((*string)(&filter.Outcome), "outcome", "", "only pending, complete or failed messages")
	flags.IntVar(&filter.Limit, "limit", 20, "size of the page")
	flags.StringVar(&filter.After, "after", "", "`cursor` that the previous page printed")
	return addAPIAction(command, func(api *connection, _ []string) error {
		page, err := api.ListMessages(command.Context(), filter)
		if err != nil {
			return err
		}
		return printResult(&api.printer, page, func(output io.Writer) { printMessagePage(output, page, filter.Peer != "") })
	})
}

func printMessagePage(output io.Writer, page *client.MessagePage, hasPeer bool) {
	var rows [][]string
	for _, status := range page.Messages {
		rows = append(rows, []string{
			status.ID, string(status.Outcome), textformat.FormatRatio(status.Required.Delivered, status.Required.Total),
			textformat.FormatRatio(status.Targets.Delivered, status.Targets.Total), status.Priority, status.Subject, textformat.FormatAge(status.AcceptedAt),
		})
	}
	header := "ID OUTCOME REQUIRED TARGETS PRIORITY SUBJECT ACCEPTED"
	if hasPeer {
		header += " PEER-STATE"
		for i := range rows {
			rows[i] = append(rows[i], formatPeerState(page.Messages[i].Peer))
		}
	}
	textformat.PrintTable(output, header, rows)
	printUnreachableSites(output, page.UnreachableSites)
	if page.Next != "" {
		fmt.Fprintln(output, "Next page: --after", page.Next)
	}
}

func formatPeerState(peer *client.Peer) string {
	switch {
	case peer.LateReceipt:
		return string(peer.State) + " (confirmed late)"
	case peer.Applied:
		return string(client.LevelApplied)
	case peer.Reason != "" || peer.Cause != "":
		return fmt.Sprintf("%s (%s)", peer.State, cmp.Or(peer.Reason, peer.Cause))
	}
	return string(peer.State)
}

func printUnreachableSites(output io.Writer, sites []string) {
	if len(sites) > 0 {
		fmt.Fprintf(output, "No answer from %s; `kernwick sites` shows why.\n", strings.Join(sites, ", "))
	}
}

const resendScopeHelp = "`scope` of the targets that count as lacking the message: refused, undelivered (also pending ones) or unapplied"

func newMessagesResendCommand() *cobra.Command {
	var resend client.Resend
	var options waitOptions
	command := &cobra.Command{
		Use: "resend ID FILE", Short: "Publish a message again, to the targets that lack it", Args: cobra.ExactArgs(2), PreRunE: rejectEmptyFlags,
		Long: "Publish a copy of a message, under a new ID, to its targets that are pending, were refused, or have not applied it.\n" +
			"FILE, or standard input if it is -, must have the same payload. Repeating the command returns the same copy;\n" +
			"if devices miss that too, resend the copy. The copy omits the targets of later versions of its subject.\n\n" + outcomeExitCodesHelp,
	}
	command.Flags().DurationVar(&resend.Retention, "retention", 0, "how long delivery is attempted (default: as for the original)")
	command.Flags().StringVar(&resend.Threshold, "threshold", "", "required receipts: all, a percentage or a count (default: the same share as for the original)")
	command.Flags().StringVar((*string)(&resend.To), "resend-to", string(client.ResendUnapplied), resendScopeHelp)
	command.Flags().StringVar(&resend.IdempotencyKey, "idempotency-key", "", "`key` of a further copy (default: one for each ID and scope)")
	options.addFlags(command, defaultPublishWait)
	return addAPIAction(command, func(api *connection, arguments []string) (err error) {
		resend.ID = arguments[0]
		resend.Payload, err = readPayload(command.InOrStdin(), arguments[1])
		if err != nil {
			return err
		}
		status, err := api.ResendMessage(command.Context(), resend)
		if err != nil {
			return err
		}
		return api.reportAcceptance(status, options)
	})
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
		api.warnOfOlderVersion(status)
		return printSentence(&api.printer, status, fmt.Sprintf("expired: %d of %d targets had confirmed it", status.Targets.Delivered, status.Targets.Total))
	})
}

// warnOfOlderVersion names a retained earlier message on the subject of expired, which a wiped device would get in its place.
func (c *connection) warnOfOlderVersion(expired *client.Status) {
	const pageSize, maxPageCount = 1000, 20
	filter := client.MessageFilter{Sender: expired.Sender, Limit: pageSize}
	for pageCount := 0; expired.Subject != "" && pageCount < maxPageCount; pageCount++ {
		page, err := c.ListMessages(c.command.Context(), filter)
		if err != nil {
			printNotes(c.command, []string{fmt.Sprintf("older versions of subject %q could not be checked: %v", expired.Subject, err)})
			return
		}
		for _, other := range page.Messages {
			if other.Subject == expired.Subject && other.Sequence < expired.Sequence && !other.Expired && other.SHA256 != expired.SHA256 {
				fmt.Fprintf(c.command.ErrOrStderr(), "Warning: the older message %s on subject %q is still retained, so a wiped or returning device "+
					"now gets that version. Unless you want that, expire it too, or publish the current version again.\n", other.ID, other.Subject)
				return
			}
		}
		if filter.After = page.Next; page.Next == "" {
			return
		}
	}
}
