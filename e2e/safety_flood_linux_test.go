package e2e

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testtier"
)

const safetyFloodDuration, safetyFloodRate = 10 * time.Second, 150

func TestSiteRecoversFromAFloodOfSafetyPublishes(t *testing.T) {
	testtier.SkipUnlessFull(t)
	newPublication := func(index int) client.Publication {
		publication := newFloodPublication(index)
		publication.Priority, publication.Payload = "safety", publication.Payload[:8000]
		return publication
	}
	s := startConfinedSite(t)
	atStart := s.readSchedulerTimes()
	ctx, cancel := context.WithTimeout(t.Context(), safetyFloodDuration)
	defer cancel()
	var closures publishResults
	var senders sync.WaitGroup
	senders.Go(func() {
		closures = s.publishAtRate(ctx, s.newClient(commandTimeout), confinedClosureRate, func(index int) client.Publication {
			return newZonePublication("s00/closures", "safety", index)
		})
	})
	flood := s.publishAtRate(ctx, s.newClient(time.Second), safetyFloodRate, newPublication)
	senders.Wait()
	atEnd := s.readSchedulerTimes()

	api := s.newClient(5 * commandTimeout)
	last, err := api.Publish(t.Context(), newPublication(0))
	s.requireSuccess(err)
	s.requireComplete(api, last.ID)
	recoveryTime := s.readSchedulerTimes().runTime - atEnd.runTime
	s.requireComplete(api, closures.acceptedIDs...)
	runnableTime := atEnd.runTime + atEnd.waitTime - atStart.runTime - atStart.waitTime
	t.Logf("%d publishes were accepted and %d refused; the gateways were runnable for %v, and the recovery took %v of CPU time",
		len(flood.acceptedIDs), flood.failureCount, runnableTime, recoveryTime)
	if closures.failureCount > 0 || len(flood.acceptedIDs) == 0 {
		t.Fatalf("%d closures failed and %d publishes of the flood were accepted, expected 0 and at least 1", closures.failureCount, len(flood.acceptedIDs))
	}
	if recoveryTime <= maxRecoveryCPUTime {
		return
	}
	// Late devices must cause no refusal, so the limit holds only if the gateways were the bottleneck.
	if runnableTime < 2*safetyFloodDuration {
		t.Skipf("the three gateways were runnable for only %v in a flood of %v", runnableTime, safetyFloodDuration)
	}
	t.Errorf("the gateways needed %v of CPU time after the flood, expected at most %v", recoveryTime, maxRecoveryCPUTime)
}
