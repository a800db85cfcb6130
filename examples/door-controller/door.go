package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
)

const (
	// closureContentType is what examples/robot decodes.
	closureContentType = "application/vnd.example.closure+json"
	// retention bounds a visit: an expired closure clears nothing.
	retention = 12 * time.Hour
)

var errStaffLeft = errors.New("staff have left")

type door struct {
	gateways     *client.Client
	sender, zone string
	output       io.Writer
}

// admitStaff closes the zone, controls the lock until staffLeft is closed, and then reopens the zone.
// On an error the door is locked against entry and the zone stays closed.
func (d *door) admitStaff(ctx context.Context, staffLeft <-chan struct{}) error {
	d.lockDoor("the zone is not closed yet")
	// Closing is always safe, so it has no precondition.
	closure, err := d.publishZoneState(ctx, true, "")
	if err != nil {
		return fmt.Errorf("close zone %s: %w", d.zone, err)
	}
	watchCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-staffLeft:
			cancel(errStaffLeft)
		case <-watchCtx.Done():
		}
	}()
	err = d.followClearance(watchCtx, closure.ID)
	d.lockDoor("the visit has ended")
	if !errors.Is(context.Cause(watchCtx), errStaffLeft) {
		return fmt.Errorf("zone %s stays closed: %w", d.zone, err)
	}
	// With if_latest, a delayed request fails instead of cancelling a newer closure.
	if _, err := d.publishZoneState(ctx, false, closure.ID); err != nil {
		return fmt.Errorf("reopen zone %s: %w", d.zone, err)
	}
	return nil
}

// publishZoneState tells every robot of the site, because any of them may enter. Those in the zone are served first.
func (d *door) publishZoneState(ctx context.Context, isClosed bool, ifLatest string) (*client.Status, error) {
	payload, err := json.Marshal(struct {
		Zone     string `json:"zone"`
		IsClosed bool   `json:"closed"`
	}{d.zone, isClosed})
	if err != nil {
		return nil, err
	}
	site, _, _ := strings.Cut(d.sender, "/")
	return d.gateways.Publish(ctx, client.Publication{
		Sender: d.sender, To: "class=robot,site=" + site, Require: "zone=" + d.zone, AllowEmptyRequire: true,
		Priority: "safety", Retention: retention, Subject: d.zone, IfLatest: ifLatest,
		ContentType: closureContentType, Payload: payload,
	})
}

// followClearance returns why it ended. The watcher reports silence of the gateways as not clear.
func (d *door) followClearance(ctx context.Context, id string) error {
	for clearance, err := range d.gateways.WatchClearance(ctx, id, d.zone, client.LevelApplied) {
		switch {
		case err != nil:
			return err
		case clearance.Clear:
			d.unlockDoor()
		case clearance.IsFinal():
			return fmt.Errorf("closure %s can no longer clear it: %s", id, clearance.Cause)
		default:
			d.lockDoor(describeBlockers(clearance))
		}
	}
	return errors.New("the clearance stream ended")
}

func describeBlockers(clearance *client.Clearance) string {
	var reasons []string
	if clearance.Cause != "" {
		reasons = append(reasons, clearance.Cause)
	}
	for _, blocker := range clearance.Blocking {
		reasons = append(reasons, blocker.Name+" is "+blocker.Cause)
	}
	return strings.Join(reasons, ", ")
}

// lockDoor and unlockDoor stand for the hardware, which must also lock when this process stops or hangs.
func (d *door) lockDoor(reason string) { fmt.Fprintln(d.output, "locked:", reason) }

func (d *door) unlockDoor() { fmt.Fprintln(d.output, "unlocked") }
