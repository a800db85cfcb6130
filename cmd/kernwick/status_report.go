package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

// maxPrintedPeerCount bounds the table of missing devices. JSON has all of them.
const maxPrintedPeerCount = 500

// statusReport is a status and the devices that have not confirmed.
type statusReport struct {
	*client.Status
	Missing []client.Peer `json:"missing"`
	// Results has the targets whose application has reported a failure.
	Results []client.Peer `json:"results,omitempty"`
	// MissingError says why Missing or Results is incomplete. It does not change the outcome.
	MissingError string `json:"missing_error,omitempty"`
	level        client.Level
	// omittedCount is the number of missing devices beyond the limit of the report.
	omittedCount int
}

// buildStatusReport lists the missing devices among the required ones or, with includeOptional, among all targets.
// It reads no further pages once it has limit devices, unless limit is 0.
func buildStatusReport(ctx context.Context, api *client.Client, status *client.Status, level client.Level, includeOptional bool, limit int) *statusReport {
	report := &statusReport{Status: status, Missing: []client.Peer{}, level: cmp.Or(level, client.LevelDelivered)}
	report.addResults(ctx, api, limit)
	counts := status.Required
	if includeOptional {
		counts = status.Targets
	}
	if countConfirmed(counts, level) == counts.Total {
		return report
	}
	filter := client.PeerFilter{RequiredOnly: !includeOptional}
	if counts.Refused == 0 && level != client.LevelApplied {
		filter.State, filter.Limit = client.StatePending, limit
	}
	for peer, err := range api.AllPeers(ctx, status.ID, filter) {
		if err != nil {
			report.MissingError = err.Error()
		} else if peer.State != client.StateDelivered || level == client.LevelApplied && !peer.Applied {
			report.Missing = append(report.Missing, *peer)
		}
		if limit > 0 && len(report.Missing) == limit {
			report.omittedCount = counts.Total - countConfirmed(counts, level) - limit
			break
		}
	}
	return report
}

func (r *statusReport) addResults(ctx context.Context, api *client.Client, limit int) {
	if r.FailedResults == 0 {
		return
	}
	for peer, err := range api.AllPeers(ctx, r.ID, client.PeerFilter{HasResult: true, Limit: limit}) {
		if err != nil {
			r.MissingError = err.Error()
		} else if r.Results = append(r.Results, *peer); len(r.Results) == limit {
			break
		}
	}
}

func (r *statusReport) printResults(output io.Writer) {
	if len(r.Results) == 0 {
		return
	}
	var rows [][]string
	for _, peer := range r.Results {
		detail := peer.Result.Detail
		if peer.Result.DetailOmitted {
			detail = "(only in the audit log)"
		}
		rows = append(rows, []string{peer.Name, peer.Result.Code, detail})
	}
	textformat.PrintTable(output, "FAILED-ON CODE DETAIL", rows)
	if omittedCount := r.FailedResults - len(rows); omittedCount > 0 {
		fmt.Fprintf(output, "and %d more, which --json lists\n", omittedCount)
	}
}

func (r *statusReport) printText(output io.Writer) {
	fmt.Fprintf(output, "%s: %s to %d of %d required (threshold %d) and %d of %d targets",
		r.Outcome, r.level, countConfirmed(r.Required, r.level), r.Required.Total, r.ThresholdCount, countConfirmed(r.Targets, r.level), r.Targets.Total)
	if r.Targets.Refused > 0 {
		fmt.Fprintf(output, ", %d refused", r.Targets.Refused)
	}
	if r.FailedResults > 0 {
		fmt.Fprintf(output, ", %d failed in the application", r.FailedResults)
	}
	if !r.CompletedAt.IsZero() && r.level == client.LevelDelivered {
		fmt.Fprintf(output, ", in %d ms", r.CompletedAt.Sub(r.AcceptedAt).Milliseconds())
	}
	fmt.Fprintln(output)
	if r.Cause != "" {
		fmt.Fprintln(output, "Cause:", r.Cause)
	}
	if len(r.UnresolvedSites) > 0 {
		fmt.Fprintf(output, "Unresolved sites: %s. Their ledgers have not evaluated the zone selector, so their devices are neither counted nor listed.\n",
			strings.Join(r.UnresolvedSites, ", "))
	}
	if len(r.UnverifiedSites) > 0 {
		fmt.Fprintf(output, "Unverified sites: %s. Their ledgers have not confirmed that the targets include every matching device.\n", strings.Join(r.UnverifiedSites, ", "))
	}
	if len(r.Missing) > 0 {
		var rows [][]string
		for _, peer := range r.Missing {
			rows = append(rows, []string{peer.Name, string(peer.State), describePeerCause(&peer), textformat.FormatAge(peer.LastSeenAt)})
		}
		textformat.PrintTable(output, "MISSING STATE CAUSE LAST-SEEN", rows)
	}
	if r.omittedCount > 0 {
		fmt.Fprintf(output, "and %d more, which --json lists\n", r.omittedCount)
	}
	r.printResults(output)
	if r.MissingError != "" {
		fmt.Fprintln(output, "The list of missing devices is incomplete:", r.MissingError)
	}
}

func describePeerCause(peer *client.Peer) string {
	parts := []string{cmp.Or(peer.Reason, peer.Cause, "no receipt yet")}
	if peer.State == client.StateDelivered {
		parts[0] = "not applied yet"
	}
	if peer.Result != nil {
		parts[0] = "failed with " + peer.Result.Code
	}
	if peer.Detail != "" {
		parts = append(parts, peer.Detail)
	}
	if peer.BlockedBy != "" {
		parts = append(parts, "behind "+peer.BlockedBy)
	}
	if peer.LateReceipt {
		parts = append(parts, "confirmed late")
	}
	return strings.Join(parts, ": ")
}
