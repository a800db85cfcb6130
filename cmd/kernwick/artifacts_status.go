package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/textformat"
)

const (
	artifactExitCodesHelp = "Exit code: 0 if every matching device has its version, 3 if one lacks it or a site is unknown, 1 error, 2 usage."
	// summaryPeerLimit bounds the devices that a status names without --missing.
	summaryPeerLimit = 20
)

func newArtifactsStatusCommand() *cobra.Command {
	var selection client.ArtifactQuery
	var listsMissing, listsAll bool
	var options waitOptions
	command := &cobra.Command{
		Use: "status SITE/NAME", Short: "Show which devices have their assigned version",
		Long:    "Ask every site which devices have their assigned version. A site that does not answer is unknown.\n\n" + artifactExitCodesHelp,
		Example: "  kernwick artifacts status rotterdam/map --missing",
	}
	command.Flags().BoolVar(&listsMissing, "missing", false, "name every device that lacks its version, and not only the first "+strconv.Itoa(summaryPeerLimit))
	command.Flags().BoolVar(&listsAll, "all", false, "name every device")
	command.Flags().StringVarP(&selection.Selector, "selector", "l", "", "only the devices that match")
	command.MarkFlagsMutuallyExclusive("missing", "all")
	options.addFlags(command, 0)
	return addArtifactAction(command, 1, func(api *connection, name string, _ []string) error {
		selection.State, selection.Limit = client.ArtifactMissing, client.MaxArtifactPeerLimit
		if listsAll {
			selection.State = ""
		} else if !listsMissing {
			selection.Limit = summaryPeerLimit
		}
		_, err := api.reportArtifact(name, selection, options)
		return err
	})
}

// reportArtifact waits, prints the status, and returns it with its exit code. The status is nil if the call has failed.
func (c *connection) reportArtifact(name string, selection client.ArtifactQuery, options waitOptions) (*client.ArtifactStatus, error) {
	selection.Level = options.level
	progress := c.newProgressLog()
	status, err := c.WaitForArtifact(c.command.Context(), name, selection, options.wait, func(status *client.ArtifactStatus) {
		progress.printChange(fmt.Sprint(status.Devices), describeArtifactCounts(&status.Devices))
	})
	for err == nil && status.Next != "" && selection.Limit == client.MaxArtifactPeerLimit {
		var page *client.ArtifactStatus
		selection.After = status.Next
		if page, err = c.GetArtifactStatus(c.command.Context(), name, selection); err == nil {
			status.Peers, status.Next = append(status.Peers, page.Peers...), page.Next
		}
	}
	if err != nil {
		return nil, err
	}
	printErr := printResult(&c.printer, status, func(output io.Writer) { printArtifactStatus(output, status, selection.Selector) })
	return status, cmp.Or(printErr, selectExitError(status.Complete, false))
}

// progressLog prints a line to standard error whenever the state that it describes has changed.
type progressLog struct {
	output    io.Writer
	lastState string
}

func (c *connection) newProgressLog() *progressLog {
	if c.isJSON {
		return &progressLog{output: io.Discard}
	}
	return &progressLog{output: c.command.ErrOrStderr()}
}

func (p *progressLog) printChange(state, line string) {
	if state != p.lastState {
		p.lastState = state
		fmt.Fprintln(p.output, textformat.SanitizeText(line))
	}
}

func describeArtifactCounts(counts *client.ArtifactCounts) string {
	text := fmt.Sprintf("%d of %d devices have their version", counts.Current, counts.Total)
	if counts.Refused+counts.Failed > 0 {
		text += fmt.Sprintf("; %d refused it, and %d failed", counts.Refused, counts.Failed)
	}
	return text
}

func printArtifactStatus(output io.Writer, status *client.ArtifactStatus, selector string) {
	var rows [][]string
	unsettledCount := 0
	for _, site := range status.Sites {
		var versions []string
		for _, count := range site.Versions {
			if count.Held > 0 {
				versions = append(versions, fmt.Sprintf("%s:%d", count.Version, count.Held))
			}
		}
		current := textformat.FormatRatio(site.Devices.Current, site.Devices.Total)
		if site.State != client.SiteSynchronized {
			unsettledCount++
		}
		if site.State == client.SiteUnknown && site.Devices.Total == 0 {
			current = ""
		}
		rows = append(rows, []string{site.Site, site.State, current, strings.Join(versions, " "), site.Detail})
	}
	if len(rows) > 0 {
		textformat.PrintTable(output, "SITE STATE CURRENT VERSIONS DETAIL", rows)
		fmt.Fprintln(output)
	}
	printArtifactPeers(output, status)
	switch {
	case status.Complete && status.Devices.Total == 0 && selector != "":
		fmt.Fprintln(output, textformat.SanitizeText(fmt.Sprintf("no device with an assignment matches %q", selector)))
	case status.Complete && status.Devices.Total == 0:
		fmt.Fprintln(output, "complete, but no device has an assignment; `kernwick members list --selector SELECTOR` shows what a selector matches")
	case status.Complete:
		fmt.Fprintln(output, "complete: "+describeArtifactCounts(&status.Devices))
	case unsettledCount > 0:
		fmt.Fprintf(output, "pending: %s, and %d of %d sites are not synchronized\n", describeArtifactCounts(&status.Devices), unsettledCount, len(status.Sites))
	default:
		fmt.Fprintln(output, "pending: "+describeArtifactCounts(&status.Devices))
	}
}

func printArtifactPeers(output io.Writer, status *client.ArtifactStatus) {
	if len(status.Peers) == 0 {
		return
	}
	rows := make([][]string, len(status.Peers))
	for i := range status.Peers {
		peer := &status.Peers[i]
		rows[i] = []string{peer.Name, peer.Has, peer.Assigned, string(peer.State), peer.Cause, textformat.FormatAge(peer.Since), peer.Detail}
	}
	textformat.PrintTable(output, "DEVICE HAS ASSIGNED STATE CAUSE SINCE DETAIL", rows)
	if status.Next != "" {
		fmt.Fprintf(output, "`kernwick artifacts status %s --missing` names the others.\n", status.Artifact)
	}
	fmt.Fprintln(output)
}
