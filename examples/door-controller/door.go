//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/client"
)

const (
	pollInterval = 100 * time.Millisecond
	// requestTimeout is the longest validity of a clearance, so a later answer is useless.
	requestTimeout = time.Second
)

type door struct {
	gateways           *client.Client
	site, zone, holder string
}

// admitStaff closes the zone, controls the lock until staffLeft is closed, and then releases the zone.
// On an error the door is locked against entry and the zone stays closed.
func (d *door) admitStaff(ctx context.Context, staffLeft <-chan struct{}) error {
	fmt.Println("locked: the zone is not closed yet")
	closure, err := d.gateways.CloseZone(ctx, client.Closure{Site: d.site, Zone: d.zone, Holder: d.holder, Reason: "staff in the zone"})
	if err != nil {
		return fmt.Errorf("close zone %s: %w", d.zone, err)
	}
	for {
		fmt.Println(d.chooseCommand(ctx, closure.ClosureID))
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			fmt.Println("locked: shutting down")
			return fmt.Errorf("zone %s is not released: %w", d.zone, ctx.Err())
		case <-staffLeft:
			fmt.Println("locked: the visit has ended")
			// With the closure's ID, a delayed request fails instead of releasing a newer closure.
			return d.gateways.ReleaseZone(ctx, client.Release{Site: d.site, Zone: d.zone, Holder: d.holder, ClosureID: closure.ClosureID})
		}
	}
}

func (d *door) chooseCommand(ctx context.Context, closureID string) string {
	// The clock is read first, so that no delay can extend the deadline.
	var askedAt unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &askedAt); err != nil {
		return "locked: read CLOCK_BOOTTIME: " + err.Error()
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	clearance, err := d.gateways.GetZoneClearance(ctx, d.site, d.zone, client.LevelApplied)
	switch {
	case err != nil:
		return "locked: no clearance: " + err.Error()
	case !clearance.Clear:
		return "locked: " + describeBlockers(clearance)
	case !slices.ContainsFunc(clearance.Holders, func(holder client.Holder) bool { return holder.ClosureID == closureID }):
		return "locked: the closure was released or replaced" // The remaining holders may release the zone at any time.
	}
	// The validity ends early if a position or an immobilization does.
	return fmt.Sprint("unlocked until ", time.Duration(askedAt.Nano()).Milliseconds()+clearance.ValidForMillis)
}

func describeBlockers(clearance *client.Clearance) string {
	reasons := []string{clearance.Cause}
	for _, blocker := range clearance.Blocking {
		reasons = append(reasons, blocker.Name+" is "+blocker.Cause)
	}
	return strings.TrimPrefix(strings.Join(reasons, ", "), ", ")
}
