package labcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/cmd/internal/zonetext"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/scenario"
)

const demoScenario = `
duration: 1s
classes:
  gateway: {formats: [1, 2], rate: 1Gbit, buffer: 4MiB, latency: 200us, fsync: 1ms}
  scanner: {formats: [1, 2], rate: 50Mbit, buffer: 1MiB, latency: 3ms, jitter: 2ms, loss: 0.001, fsync: 5ms}
  robot:   {formats: [1], rate: 10Mbit, buffer: 64KiB, latency: 10ms, jitter: 5ms, loss: 0.01, fsync: 10ms}
sites:
  - {count: 1, zones: 2, radio_rate: 100Mbit, nodes: {gateway: 3, scanner: 4, robot: 12}}
`

const (
	demoSite   = "s00"
	demoHolder = "door"
)

// NewDemoCommand returns `kernwick demo`.
func NewDemoCommand() *cobra.Command {
	var shouldKeep bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Close a zone on a small cluster of real processes, with one robot paused",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := runDemo(command.Context(), command.OutOrStdout(), shouldKeep)
			if err != nil && command.Context().Err() != nil {
				return errors.New("the demo was interrupted")
			}
			return err
		},
	}
	command.Flags().BoolVar(&shouldKeep, "keep", false, "leave the cluster running afterwards")
	return command
}

// runDemo removes the cluster, unless shouldKeep is true and every step succeeded.
func runDemo(ctx context.Context, output io.Writer, shouldKeep bool) error {
	spec, err := scenario.Parse([]byte(demoScenario))
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "kernwick-demo-")
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "Starting 3 gateways, 4 scanners and 12 robots: one process each, on emulated lossy radio links.")
	started, err := cluster.Start(ctx, spec, cluster.Options{Directory: directory, IsDetached: shouldKeep})
	if err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	err = runDemoSteps(ctx, output, started)
	if err == nil && shouldKeep {
		fmt.Fprintf(output, "\nThe cluster is still running. See %s\n", started.Directory.GetManifestPath())
		printClusterAccess(output, started)
		return nil
	}
	if err := errors.Join(err, started.Stop(), os.RemoveAll(directory)); err != nil {
		return err
	}
	fmt.Fprintln(output, "\nThe cluster is stopped and removed. `kernwick demo --keep` leaves it running.")
	return nil
}

// demo holds what the steps share.
type demo struct {
	output io.Writer
	api    *client.Client
	nodes  []cluster.Node
}

func runDemoSteps(ctx context.Context, output io.Writer, labCluster *cluster.Cluster) error {
	api, err := labCluster.NewClient(demoSite)
	if err != nil {
		return err
	}
	defer api.Close()
	steps := demo{output: output, api: api, nodes: labCluster.Nodes}

	fmt.Fprintln(output, "\n1. Close zone z00. Every robot gets the closure, and those in the zone must confirm it.")
	firstID, err := steps.closeZone(ctx, "z00", true)
	if err != nil {
		return err
	}

	index := slices.IndexFunc(labCluster.Nodes, func(node cluster.Node) bool { return node.Class == scenario.RobotClass && node.Zone == "z01" })
	name, pause := labCluster.Nodes[index].Name, &scenario.Fault{Action: scenario.ActionPause}
	fmt.Fprintf(output, "\n2. Pause %s with SIGSTOP, and close its zone, z01.\n", name)
	if err := labCluster.Apply(pause, []int{index}); err != nil {
		return err
	}
	if _, err := steps.closeZone(ctx, "z01", false); err != nil {
		return err
	}

	fmt.Fprintf(output, "\n3. Resume %s. It catches up, stores the closure and confirms it.\n", name)
	if err := labCluster.Undo(pause, []int{index}); err != nil {
		return err
	}
	if err := steps.showOutcome(ctx, "z01", true); err != nil {
		return err
	}

	fmt.Fprintln(output, "\n4. Release z00. A closure never expires, so z01 stays closed.")
	if err := api.ReleaseZone(ctx, client.Release{Site: demoSite, Zone: "z00", Holder: demoHolder, ClosureID: firstID}); err != nil {
		return fmt.Errorf("release zone z00: %w", err)
	}
	states, err := api.ListZones(ctx, demoSite, client.LevelDelivered)
	if err != nil {
		return err
	}
	for _, zone := range states.Zones {
		fmt.Fprintf(output, "  %s: %s\n", zone.Zone, zonetext.DescribeState(&zone))
	}
	return nil
}

func (d demo) closeZone(ctx context.Context, zone string, isClearExpected bool) (closureID string, err error) {
	result, err := d.api.CloseZone(ctx, client.Closure{Site: demoSite, Zone: zone, Holder: demoHolder, Reason: "demo"})
	if err != nil {
		return "", fmt.Errorf("close zone %s: %w", zone, err)
	}
	return result.ClosureID, d.showOutcome(ctx, zone, isClearExpected)
}

// showProgress prints each change of the confirmed robots until zone is clear, or for timeout.
func (d demo) showProgress(ctx context.Context, zone string, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startedAt, lastLine := time.Now(), ""
	for clearance, err := range d.api.WatchZoneClearance(ctx, demoSite, zone, client.LevelDelivered) {
		if err == nil && clearance.Cause == "" && d.describeProgress(zone, clearance) != lastLine {
			lastLine = d.describeProgress(zone, clearance)
			fmt.Fprintf(d.output, "  %4d ms: %s\n", time.Since(startedAt).Milliseconds(), lastLine)
		}
		if err != nil || clearance.Clear {
			return
		}
	}
}

// describeProgress counts apart the blockers outside zone, which are not among clearance.Total.
func (d demo) describeProgress(zone string, clearance *client.Clearance) string {
	outsideCount := 0
	for _, blocker := range clearance.Blocking {
		if !slices.ContainsFunc(d.nodes, func(node cluster.Node) bool { return node.Name == blocker.Name && node.Zone == zone }) {
			outsideCount++
		}
	}
	confirmedCount := clearance.Total - (len(clearance.Blocking) - outsideCount)
	text := fmt.Sprintf("%d of %d robots have confirmed", confirmedCount, clearance.Total)
	if outsideCount > 0 {
		text += fmt.Sprintf("; also waiting for %d outside the zone", outsideCount)
	}
	return text
}

// showOutcome prints the progress of the closure and then the clearance of zone, which must equal isClearExpected.
func (d demo) showOutcome(ctx context.Context, zone string, isClearExpected bool) error {
	timeout := demoTimeout
	if !isClearExpected {
		timeout = demoPauseDuration
	}
	d.showProgress(ctx, zone, timeout)
	clearance, err := d.api.GetZoneClearance(ctx, demoSite, zone, client.LevelDelivered)
	if err != nil {
		return err
	}
	if clearance.Clear {
		fmt.Fprintf(d.output, "Zone %s is clear: all %d robots in it hold the closure. Staff may enter.\n", zone, clearance.Total)
	} else {
		fmt.Fprintf(d.output, "Zone %s is NOT clear. Staff must wait.\n", zone)
	}
	for _, blocker := range clearance.Blocking {
		fmt.Fprintf(d.output, "  blocked by %s (%s)\n", blocker.Name, blocker.Cause)
	}
	if clearance.Clear != isClearExpected {
		return fmt.Errorf("clearance of zone %s is %t, expected %t", zone, clearance.Clear, isClearExpected)
	}
	return nil
}
