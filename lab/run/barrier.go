package run

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/lab/cluster"
	"github.com/kernwick/kernwick/lab/load"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	// labSenderPrefix starts the names of the lab's own senders.
	labSenderPrefix = "lab."
	// barrierReady precedes the publish phase.
	barrierReady load.Barrier = "ready"
	// arrivalFormat is the subject of an arrival: the machine's index and its time in Unix milliseconds.
	arrivalFormat = "machine-%d-at-%d"
)

// isLabSender reports whether the messages of sender are the lab's own, and no part of the scenario.
// The name of a scenario's sender ends in a hyphen and a number.
func isLabSender(sender string) bool {
	_, name, _ := strings.Cut(sender, "/")
	return strings.HasPrefix(name, labSenderPrefix) && !strings.Contains(name, "-")
}

// barriers synchronizes machines through the fleet's public API. A machine arrives at a
// barrier by publishing one byte to the gateways of the last site, and lists the others' arrivals.
type barriers struct {
	gateways *client.Client
	site     string
	target   string
	machines cluster.Machines
}

func newBarriers(s *scenario.Scenario, manifest *cluster.Manifest, machines cluster.Machines) (*barriers, error) {
	site := &s.Sites[len(s.Sites)-1]
	gateways, err := manifest.NewClient(site.Name)
	return &barriers{gateways: gateways, site: site.Name, target: "site=" + site.Name + ",class=" + scenario.GatewayClass, machines: machines}, err
}

// waitForBarrier returns the time of the last arrival, which is the same on every machine.
func (b *barriers) waitForBarrier(ctx context.Context, barrier load.Barrier, deadline time.Time) (lastArrival time.Time, err error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	sender := b.site + "/" + labSenderPrefix + string(barrier)
	err = retryUntilSuccess(ctx, func() error {
		subject := fmt.Sprintf(arrivalFormat, b.machines.Index, time.Now().UnixMilli())
		_, err := b.gateways.Publish(ctx, client.Publication{Sender: sender, To: b.target, Subject: subject, Payload: []byte{0}})
		return err
	})
	if err == nil {
		err = retryUntilSuccess(ctx, func() (err error) {
			lastArrival, err = b.findLastArrival(ctx, sender)
			return err
		})
	}
	if err != nil {
		return lastArrival, fmt.Errorf("wait, through the gateways of site %s, until every machine is %s: %w", b.site, barrier, err)
	}
	return lastArrival, nil
}

// findLastArrival counts only the first arrival of each machine, since a retry can add another.
func (b *barriers) findLastArrival(ctx context.Context, sender string) (time.Time, error) {
	arrivals := make([]int64, b.machines.GetCount())
	for filter := (client.MessageFilter{Sender: sender}); ; {
		page, err := b.gateways.ListMessages(ctx, filter)
		if err != nil {
			return time.Time{}, err
		}
		for _, status := range page.Messages {
			var index uint
			var at int64
			if _, err := fmt.Sscanf(status.Subject, arrivalFormat, &index, &at); err != nil || index >= uint(len(arrivals)) {
				return time.Time{}, fmt.Errorf("arrival %q is not of one of %d machines", status.Subject, len(arrivals))
			}
			arrivals[index] = at
		}
		filter.After = page.Next
		if page.Next == "" {
			break
		}
	}
	var missing []string
	var last int64
	for index, at := range arrivals {
		last = max(last, at)
		if at == 0 {
			missing = append(missing, fmt.Sprintf("%d (%s)", index, b.machines.Addresses[index]))
		}
	}
	if len(missing) > 0 {
		return time.Time{}, fmt.Errorf("these machines are not: %s", strings.Join(missing, ", "))
	}
	return time.UnixMilli(last), nil
}

// probeSite returns once a message of site has reached every gateway of the fleet.
func probeSite(ctx context.Context, gateways *client.Client, site string) error {
	const waitTime = 2 * time.Second
	err := retryUntilSuccess(ctx, func() error {
		status, err := gateways.Publish(ctx, client.Publication{
			Sender: site + "/" + labSenderPrefix + "probe", To: "class=" + scenario.GatewayClass, IdempotencyKey: "probe", Payload: []byte{0},
		})
		if err == nil {
			status, err = gateways.Wait(ctx, status.ID, client.LevelDelivered, waitTime)
		}
		if err == nil && status.Outcome != client.OutcomeComplete {
			return fmt.Errorf("the gateways of sites %s have not confirmed it", strings.Join(listPendingSites(status), ", "))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("send a probe from site %s to every gateway; is every machine running? %w", site, err)
	}
	return nil
}

func listPendingSites(status *client.Status) (sites []string) {
	for _, site := range slices.Sorted(maps.Keys(status.Sites)) {
		if status.Sites[site].Targets.Pending > 0 {
			sites = append(sites, site)
		}
	}
	return sites
}

// retryUntilSuccess repeats attempt until it succeeds or ctx ends. It then returns the last error that ctx did not cause.
func retryUntilSuccess(ctx context.Context, attempt func() error) (lastErr error) {
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !sleepWithContext(ctx, barrierPollInterval) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		}
	}
}

// sleepWithContext reports whether duration passed before ctx ended.
func sleepWithContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
