//go:build linux

// Command robot is a robot application that embeds a Kernwick node. Its class needs zone_state.
//
//	robot --config /var/lib/kernwick/node.yaml --zone z01
//
// Its output stands for the commands to the motor controller: "stop: REASON", or "move until T" with T in
// milliseconds of CLOCK_BOOTTIME. The controller must stop by itself at T, because this process can hang.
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
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick"
)

// renewalInterval is the time between commands while the zone state does not change.
const renewalInterval = 100 * time.Millisecond

func main() {
	configPath := flag.String("config", "node.yaml", "the node's node.yaml")
	zone := flag.String("zone", "", "the zone that the robot is in")
	flag.Parse()
	if *zone == "" {
		log.Fatal("--zone is required")
	}
	node, err := kernwick.Open(*configPath)
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, unix.SIGTERM)
	go func() {
		if err := skipEntries(ctx, node); ctx.Err() == nil {
			log.Fatal(err)
		}
	}()
	err = controlMotors(ctx, node, *zone)
	stop()
	if err := errors.Join(err, node.Close()); err != nil {
		log.Fatal(err)
	}
}

func controlMotors(ctx context.Context, node *kernwick.Node, zone string) error {
	defer fmt.Println("stop: shutting down")
	for ctx.Err() == nil {
		// The clock is read first, so that a pause of this process cannot extend the deadline.
		var askedAt unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &askedAt); err != nil {
			return fmt.Errorf("read CLOCK_BOOTTIME: %w", err)
		}
		zones := node.Zones()
		switch {
		case slices.Contains(zones.Closed, zone):
			fmt.Println("stop: zone", zone, "is closed")
		case !zones.Current:
			fmt.Println("stop: not current:", zones.Problem)
		case !zones.AllowsMotion(zone):
			fmt.Println("stop: the validity has ended")
		default:
			fmt.Println("move until", (time.Duration(askedAt.Nano()) + zones.ValidFor).Milliseconds())
		}
		// This is reported as applied, so the motors get their command first. A robot that stands still also obeys a state that is not current.
		if zones.ID != (kernwick.ID{}) {
			if err := node.AcknowledgeZones(zones.ID); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
		case <-zones.Changed:
		case <-time.After(renewalInterval):
		}
	}
	return nil
}

// skipEntries frees the other messages without reporting them as applied. An application that acts on them calls Advance instead.
// A gap cannot hide a closure, because each zone state is complete.
func skipEntries(ctx context.Context, node *kernwick.Node) error {
	cursor, _ := node.Committed()
	subscription, err := node.Subscribe(cursor)
	for err == nil {
		var entry kernwick.Entry
		if entry, err = subscription.Next(ctx); err == nil {
			cursor.Skip(entry.ID)
			err = node.Commit(cursor)
		}
	}
	return err
}
