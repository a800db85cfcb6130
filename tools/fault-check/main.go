// Command fault-check records what the clients of a fleet send and receive while its nodes fail, and
// checks that record against the promises. It uses only public interfaces. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// stepTimeout bounds a wait for something that the promises guarantee. It is so long that only a site that is stuck reaches it.
const stepTimeout = 3 * time.Minute

type options struct {
	profile                                                record.Profile
	binary, fleetDirectory, dataDirectory, recordDirectory string
	addresses                                              []string
	machine                                                int
	start                                                  record.Timestamp
	loadDuration, faultDuration, drainDuration, clockSkew  time.Duration
	isBusyMachine                                          bool

	// These apply to ProfileSite and ProfileOperations.
	siteFaults        []string
	releasedBinary    string
	isStateOnly       bool
	localGatewayCount int
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: fault-check init|host|load|verify [flags]")
	}
	o, err := parseOptions(os.Args[1], os.Args[2:])
	exitOnError(err)
	exitOnError(runCommand(os.Args[1], o))
}

func parseOptions(command string, arguments []string) (*options, error) {
	var o options
	flags := flag.NewFlagSet(command, flag.ExitOnError)
	flags.StringVar((*string)(&o.profile), "profile", string(record.ProfileLoad), "load, probe, site or operations")
	flags.StringVar(&o.binary, "binary", "kernwick", "the kernwick executable")
	flags.StringVar(&o.fleetDirectory, "fleet", "fleet", "the directory that init writes")
	flags.StringVar(&o.dataDirectory, "data", "data", "host, load: the directory of the nodes")
	flags.StringVar(&o.recordDirectory, "record", "record", "the directory of the record, which must not lose writes in a power loss")
	addresses := flags.String("addresses", "127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1", "the IP addresses of the 5 machines")
	flags.IntVar(&o.machine, "machine", -1, "host: the index of this machine, or -1 for all")
	startSeconds := flags.Int64("start", time.Now().Unix(), "the Unix time at which the run starts, equal on all machines; also the seed of gateway faults")
	flags.DurationVar(&o.loadDuration, "load-duration", 3*time.Minute, "load: how long to publish. The profiles site and operations continue until they have had each fault.")
	flags.DurationVar(&o.faultDuration, "fault-duration", 150*time.Second, "host: how long to inject process and disk faults")
	flags.DurationVar(&o.drainDuration, "drain-duration", 5*time.Second, "load: the time in which applications read the last entries")
	flags.DurationVar(&o.clockSkew, "clock-skew", 50*time.Millisecond, "verify: the largest difference between the machines' clocks")
	flags.BoolVar(&o.isBusyMachine, "busy-machine", false, "host: fail a gateway only while all voters are current; verify: only print the violations of time limits, and the rules without a case")
	siteFaults := flags.String("site-faults", strings.Join(listSiteFaults(), ","), "load, profiles site and operations: the faults of gateways and of the whole site")
	flags.StringVar(&o.releasedBinary, "released-binary", "", "profile site: adds two robots that run this executable of an earlier release")
	flags.BoolVar(&o.isStateOnly, "state-only", false, "profile site: omits the robots without zone_state")
	flags.IntVar(&o.localGatewayCount, "local-gateway-count", siteGatewayCount, "profile site: the other gateways belong to a second site")
	exitOnError(flags.Parse(arguments))
	o.addresses, o.start, o.siteFaults = strings.Split(*addresses, ","), record.Timestamp(*startSeconds)*time.Second, strings.Split(*siteFaults, ",")
	for _, name := range o.siteFaults {
		if !slices.Contains(listSiteFaults(), name) {
			return nil, fmt.Errorf("-site-faults has %q, expected only %q", name, listSiteFaults())
		}
	}
	switch {
	case len(o.addresses) != machineCount:
		return nil, fmt.Errorf("-addresses has %d values, expected %d", len(o.addresses), machineCount)
	case record.RulesByProfile[o.profile] == nil:
		return nil, fmt.Errorf("-profile %q must be load, probe, site or operations", o.profile)
	case o.localGatewayCount < 1 || o.localGatewayCount > siteGatewayCount:
		return nil, fmt.Errorf("-local-gateway-count %d must be from 1 to %d", o.localGatewayCount, siteGatewayCount)
	}
	return &o, nil
}

func runCommand(command string, o *options) error {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	switch command {
	case "init":
		return createFleet(o)
	case "host":
		runHost(ctx, o)
		return nil
	case "load":
		map[record.Profile]func(*load, context.Context){record.ProfileLoad: (*load).runLoad, record.ProfileProbe: (*load).runProbes,
			record.ProfileSite: (*load).runSite, record.ProfileOperations: (*load).runSite}[o.profile](newLoad(o), ctx)
		return ctx.Err()
	case "verify":
		events, err := readRecord(o.recordDirectory)
		if err != nil {
			return err
		}
		if !record.VerifyRecord(events, o.clockSkew, o.isBusyMachine).PrintReport(os.Stdout, record.RulesByProfile[o.profile]) {
			return errors.New("a rule is violated or has no case")
		}
		return nil
	}
	return fmt.Errorf("command %q must be init, host, load or verify", command)
}

// exitOnError is for failures of the tool itself, after which the record would be incomplete.
func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// sleepFor reports whether ctx is still active after duration.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// pollUntil reports whether isDone became true within timeout.
func pollUntil(ctx context.Context, timeout time.Duration, isDone func() bool) bool {
	for deadline := record.GetTime() + timeout; !isDone(); {
		if record.GetTime() > deadline || !sleepFor(ctx, 50*time.Millisecond) {
			return false
		}
	}
	return true
}

// waitUntil fails the run unless isDone becomes true within stepTimeout.
func waitUntil(ctx context.Context, description string, isDone func() bool) {
	if !pollUntil(ctx, stepTimeout, isDone) {
		exitOnError(ctx.Err())
		log.Fatalf("timeout of %s while waiting until %s", stepTimeout, description)
	}
}
