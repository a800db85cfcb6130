package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

func newMembersShowCommand() *cobra.Command {
	var listsAll bool
	command := &cobra.Command{
		Use: "show NAME", Short: "Show one member's connection, lease, versions and pending messages", Args: cobra.ExactArgs(1),
		Long: "Ask the member's site, its relay and the sites of all senders about one member. What one of them\n" +
			"does not answer is shown as unknown. If several sites have or had the name, write it as SITE/NAME.",
		Example: "  kernwick members show rotterdam-robot-0017",
	}
	command.Flags().BoolVar(&listsAll, "all", false, "list every pending message, and not only the oldest of each sender")
	return addAPIAction(command, func(api *connection, arguments []string) error {
		report, err := api.GetMemberReport(command.Context(), arguments[0])
		for i := 0; listsAll && err == nil && i < len(report.Pending.Senders); i++ {
			err = api.fetchRemainingPages(report.Member.Site+"/"+report.Member.Name, &report.Pending.Senders[i])
		}
		if err != nil {
			return err
		}
		return printResult(&api.printer, report, func(output io.Writer) {
			printMemberFacts(output, report)
			printMemberArtifacts(output, report)
			printPendingMessages(output, report)
		})
	})
}

// fetchRemainingPages appends the following pages to sender, whose counts are then exact.
func (c *connection) fetchRemainingPages(name string, sender *client.PendingSender) error {
	for sender.Next != "" {
		page, err := c.ListPendingMessages(c.command.Context(), name, client.PendingFilter{Sender: sender.Sender, After: sender.Next, Limit: client.MaxPendingLimit})
		if err != nil {
			return err
		} else if len(page.UnknownSites) > 0 {
			return fmt.Errorf("site %s did not list the pending messages of sender %s; repeat the command", page.UnknownSites[0], sender.Sender)
		}
		if sender.Next = ""; len(page.Senders) > 0 {
			sender.Messages, sender.Next = append(sender.Messages, page.Senders[0].Messages...), page.Senders[0].Next
		}
	}
	sender.MinCount, sender.MaxCount = len(sender.Messages), len(sender.Messages)
	return nil
}

const (
	unknownText = "unknown"
	// maxNamedSiteCount keeps the note short for a token of one site.
	maxNamedSiteCount = 8
)

func printMemberFacts(output io.Writer, report *client.MemberReport) {
	member := &report.Member
	printFact := func(name, value string) {
		if value != "" {
			fmt.Fprintf(output, "%-13s%s\n", name, textformat.SanitizeText(value))
		}
	}
	position := cmp.Or(strings.Join(member.Zones, ", "), unknownText)
	if member.PositionLapsed {
		position += " (lapsed)"
	}
	expiry := unknownText
	if !report.CertificateExpiresAt.IsZero() {
		expiry = fmt.Sprintf("expires %s, in %d days", report.CertificateExpiresAt.Format(time.RFC3339), time.Until(report.CertificateExpiresAt)/(24*time.Hour))
	}
	printFact("Member", fmt.Sprintf("%s, site %s, class %s, role %s", member.Name, member.Site, member.Class, member.Role))
	printFact("Labels", formatLabels(member.Labels))
	printFact("State", describeMemberState(member))
	printFact("Relay", cmp.Or(member.Relay, unknownText))
	printFact("Last seen", cmp.Or(textformat.FormatAge(member.LastSeenAt), unknownText))
	printFact("Link", describeLink(report))
	printFact("Position", position)
	printFact("Lease", describeLease(report))
	if member.Immobilized != nil {
		printFact("Immobilized", describeOverride(member.Immobilized))
	}
	printFact("Software", cmp.Or(member.Version, "unknown: it has never started"))
	printFact("Certificate", expiry)
}

func describeLink(report *client.MemberReport) string {
	link := report.Link
	switch {
	case report.LinkUnknown != "":
		return "unknown: " + report.LinkUnknown
	case link == nil:
		return "none: it is its own relay"
	case !link.Responsive:
		return fmt.Sprintf("silent; the last round trip was %.1f ms", link.RoundTripMillis)
	}
	text := fmt.Sprintf("round trip %.1f ms (base %.1f ms), loss %.1f%% (%d of %d packets in %d s), rate %s",
		link.RoundTripMillis, link.BaseRoundTripMillis, 100*float64(link.LostPackets)/float64(max(link.SentPackets, 1)),
		link.LostPackets, link.SentPackets, link.LossPeriodMillis/1000, formatBitRate(link.BytesPerSecond))
	if capabilities := report.Member.Capabilities; capabilities != nil {
		text += " of " + formatBitRate(capabilities.BytesPerSecond)
	}
	return text
}

func formatBitRate(bytesPerSecond uint64) string {
	kilobits := float64(bytesPerSecond) * 8 / 1000
	if kilobits >= 1000 {
		return fmt.Sprintf("%.1f Mbit/s", kilobits/1000)
	}
	return fmt.Sprintf("%.1f kbit/s", kilobits)
}

func describeLease(report *client.MemberReport) string {
	switch lease := report.Lease; lease.State { //nolint:exhaustive // The names of the others suffice.
	case client.LeaseGranted:
		return fmt.Sprintf("granted, with an age of %s", time.Duration(lease.AgeMillis)*time.Millisecond)
	case client.LeaseUnapproved:
		return "none until `kernwick members approve`"
	case client.LeaseParked:
		return "parked: " + report.Member.Parked.Reason
	default:
		return string(lease.State)
	}
}

func printMemberArtifacts(output io.Writer, report *client.MemberReport) {
	var rows [][]string
	for i := range report.Artifacts {
		state := &report.Artifacts[i]
		detail := state.Detail
		if state.Unverified != "" {
			detail = strings.TrimSpace(detail + " (unverified: " + state.Unverified + ")")
		}
		rows = append(rows, []string{state.Artifact, state.Has, state.Assigned, string(state.State), state.Cause, textformat.FormatAge(state.Since), detail})
	}
	fmt.Fprintln(output)
	if len(rows) > 0 {
		textformat.PrintTable(output, "ARTIFACT HAS ASSIGNED STATE CAUSE SINCE DETAIL", rows)
	}
	if report.ArtifactsUnknown != "" {
		fmt.Fprintln(output, "Artifacts may be missing here: "+textformat.SanitizeText(report.ArtifactsUnknown))
	} else if len(rows) == 0 {
		fmt.Fprintln(output, "No artifact is assigned to it.")
	}
}

func printPendingMessages(output io.Writer, report *client.MemberReport) {
	var rows [][]string
	var notes []string
	for i := range report.Pending.Senders {
		sender := &report.Pending.Senders[i]
		for j := range sender.Messages {
			rows = append(rows, describePendingMessage(&sender.Messages[j]))
		}
		if sender.Next != "" {
			notes = append(notes, fmt.Sprintf("%s has %s pending messages; --all lists them.", sender.Sender, sender.FormatCount()))
		}
	}
	fmt.Fprintln(output)
	if len(rows) > 0 {
		textformat.PrintTable(output, "PENDING PRIORITY SUBJECT ACCEPTED BYTES CAUSE DETAIL", rows)
	}
	if sites := report.Pending.UnknownSites; len(sites) > 0 {
		names := strings.Join(sites, ", ")
		if len(sites) > maxNamedSiteCount {
			names = fmt.Sprintf("%d sites", len(sites))
		}
		notes = append(notes, "Unknown: the messages from "+names+". These sites did not answer, or are outside the token.")
	} else if len(rows)+len(notes) == 0 {
		notes = append(notes, fmt.Sprintf("No message is pending. `kernwick messages list --peer %s` also has refused and expired ones.", report.Member.Name))
	}
	for _, note := range notes {
		fmt.Fprintln(output, textformat.SanitizeText(note))
	}
}

func describePendingMessage(pending *client.PendingMessage) []string {
	bytes := strconv.Itoa(pending.Size)
	if progress := pending.Progress; progress != nil {
		if bytes = textformat.FormatRatio(progress.DoneBytes, progress.TotalBytes); progress.Delta {
			bytes += " (delta)"
		}
	}
	detail := pending.Detail
	if pending.Cause == client.CauseBlocked {
		detail = "by " + pending.BlockedBy
	}
	return []string{pending.ID, pending.Priority, pending.Subject, textformat.FormatAge(pending.AcceptedAt), bytes, cmp.Or(pending.Cause, "no receipt yet"), detail}
}
