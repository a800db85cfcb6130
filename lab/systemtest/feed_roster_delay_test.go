package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/identity"
)

func TestEnrollmentDoesNotDelaySafetyMessagesToASlowRelay(t *testing.T) {
	t.Parallel()
	const memberCount, originCount, maxAddedLatency = 5000, 10, 100 * time.Millisecond
	f := startFleet(t, fleetOptions{sites: append([]string{"{gateway: 3, slowrelay: 1}"}, slices.Repeat([]string{"{gateway: 1}"}, originCount)...)})
	enrolledCount := 0
	enrollMembers := func(count int) {
		batch := &protocol.EnrollBatch{}
		for range count {
			enrolledCount++
			batch.Members = append(batch.Members, protocol.Enroll{
				Name: fmt.Sprint("door-", enrolledCount), Class: "door", PublicKey: identity.PublicKey{1, byte(enrolledCount), byte(enrolledCount >> 8)},
			})
		}
		f.mustCall("s00", protocol.Request{Operation: batch})
	}
	for range memberCount / 500 {
		enrollMembers(500)
	}
	f.Run(settleTimeout)
	relays := f.listNodes("s00-slowrelay")
	stream := &traffic{
		template: protocol.Publish{To: "name=" + relays[0], Size: 16}, gateway: f.listNodes("s00-gateway")[0], interval: 20 * time.Millisecond, receivers: relays,
	}
	// A lost packet delays some rounds, so the best one counts.
	measureLatency := func(enrollmentCount int) time.Duration {
		var latencies []time.Duration
		for range 5 {
			if enrollmentCount > 0 {
				enrollMembers(enrollmentCount)
			}
			latencies = append(latencies, f.runTraffic(stream, time.Second))
		}
		t.Logf("highest latencies with %d enrollments: %v", enrollmentCount, latencies)
		return slices.Min(latencies)
	}
	if baseline, latency := measureLatency(0), measureLatency(1); latency > baseline+maxAddedLatency {
		t.Errorf("an enrollment adds %v, expected at most %v", latency-baseline, maxAddedLatency)
	}
}
