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
	"strings"
	"syscall"
	"time"
)

type options struct {
	binary, fleetDirectory, dataDirectory, recordDirectory string
	addresses                                              []string
	machine                                                int
	start                                                  timestamp
	loadDuration, faultDuration, clockSkew                 time.Duration
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: fault-check init|host|load|verify [flags]")
	}
	var o options
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	flags.StringVar(&o.binary, "binary", "kernwick", "the kernwick executable")
	flags.StringVar(&o.fleetDirectory, "fleet", "fleet", "the directory that init writes")
	flags.StringVar(&o.dataDirectory, "data", "data", "host: the directory of the nodes")
	flags.StringVar(&o.recordDirectory, "record", "record", "the directory of the record, which must not lose writes in a power loss")
	addresses := flags.String("addresses", "127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1", "init, load: the IP addresses of the 5 machines")
	flags.IntVar(&o.machine, "machine", -1, "host: the index of this machine, or -1 for all")
	startSeconds := flags.Int64("start", time.Now().Unix(), "the Unix time at which the run starts, equal on all machines; also the seed of gateway faults")
	flags.DurationVar(&o.loadDuration, "load-duration", 3*time.Minute, "load: how long to publish")
	flags.DurationVar(&o.faultDuration, "fault-duration", 150*time.Second, "host: how long to inject process and disk faults")
	flags.DurationVar(&o.clockSkew, "clock-skew", 50*time.Millisecond, "verify: the largest difference between the machines' clocks")
	exitOnError(flags.Parse(os.Args[2:]))
	o.addresses, o.start = strings.Split(*addresses, ","), timestamp(*startSeconds)*time.Second
	if len(o.addresses) != machineCount {
		log.Fatalf("-addresses has %d values, expected %d", len(o.addresses), machineCount)
	}
	exitOnError(runCommand(os.Args[1], &o))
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
		return runLoad(ctx, o)
	case "verify":
		events, err := readRecord(o.recordDirectory)
		if err != nil {
			return err
		}
		if !verifyRecord(events, o.clockSkew).printReport(os.Stdout) {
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
