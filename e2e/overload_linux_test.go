package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/base/testtier"
)

const (
	confinedFloodDuration = 15 * time.Second
	// The flood needs more than one core of the gateways, even at the minimum rate of admission.
	confinedFloodRate, confinedFloodBytes = 60, 16_000
	confinedClosureRate                   = 10
	// maxRecoveryCPUTime is counted in the gateways' CPU time, which other load on the machine does not lengthen.
	maxRecoveryCPUTime = 5 * time.Second
)

// confinedSite is a lab cluster whose three gateways share one core.
type confinedSite struct {
	*overloadedSite
	gatewayIDs []int
}

// schedulerTimes are sums over the gateways' threads. waitTime is the time for which they were runnable without a core.
type schedulerTimes struct{ runTime, waitTime time.Duration }

// publishResults is guarded by overloadedSite.mutex.
type publishResults struct {
	acceptedIDs  []string
	failureCount int
}

// TestOverloadedSiteRefusesWorkAndRecovers measures another release with -overload.binary.
func TestOverloadedSiteRefusesWorkAndRecovers(t *testing.T) {
	testtier.SkipUnlessFull(t)
	s := startConfinedSite(t)
	atStart := s.readSchedulerTimes()
	ctx, cancel := context.WithTimeout(t.Context(), confinedFloodDuration)
	defer cancel()
	var closures, flood publishResults
	var senders sync.WaitGroup
	senders.Go(func() {
		closures = s.publishAtRate(ctx, s.newClient(commandTimeout), confinedClosureRate, func(index int) client.Publication {
			return newZonePublication("s00/closures", "safety", index)
		})
	})
	flood = s.publishAtRate(ctx, s.newClient(time.Second), confinedFloodRate, newFloodPublication)
	senders.Wait()
	atEnd := s.readSchedulerTimes()

	// A device gets each sender's messages in order, so this one completes after the whole flood.
	api := s.newClient(commandTimeout)
	last, err := api.Publish(t.Context(), newFloodPublication(0))
	s.requireSuccess(err)
	s.requireComplete(api, last.ID)
	recoveryTime := s.readSchedulerTimes().runTime - atEnd.runTime
	s.requireComplete(api, slices.Concat(closures.acceptedIDs, flood.acceptedIDs)...)
	t.Logf("%d publishes were accepted and %d refused; the recovery took %v of CPU time", len(flood.acceptedIDs), flood.failureCount, recoveryTime)
	if closures.failureCount > 0 || len(flood.acceptedIDs) == 0 {
		t.Fatalf("%d closures failed and %d normal publishes were accepted, expected 0 and at least 1", closures.failureCount, len(flood.acceptedIDs))
	}
	if recoveryTime <= maxRecoveryCPUTime {
		return
	}
	// Late devices must cause no refusal at this rate, so the limit holds only if the gateways were the bottleneck.
	if runnableTime := atEnd.runTime + atEnd.waitTime - atStart.runTime - atStart.waitTime; runnableTime < 2*confinedFloodDuration {
		t.Skipf("the three gateways were runnable for only %v in a flood of %v", runnableTime, confinedFloodDuration)
	}
	t.Errorf("the gateways needed %v of CPU time after the flood, expected at most %v", recoveryTime, maxRecoveryCPUTime)
}

func newFloodPublication(int) client.Publication {
	payload := make([]byte, confinedFloodBytes)
	_, _ = rand.Read(payload)
	return client.Publication{Sender: "s00/flood", To: "site=s00,class=robot", Payload: payload}
}

func startConfinedSite(t *testing.T) *confinedSite {
	var allowed, confined unix.CPUSet
	s := &confinedSite{overloadedSite: &overloadedSite{shell: installBinary(t)}}
	if s.requireSuccess(unix.SchedGetaffinity(0, &allowed)); allowed.Count() < 4 {
		t.Skipf("needs 4 cores, and has %d", allowed.Count())
	}
	for core := 0; confined.Count() == 0; core++ {
		if allowed.IsSet(core) {
			confined.Set(core)
		}
	}
	// The devices write hundreds of MiB a second, which a disk might limit.
	directory, err := os.MkdirTemp("/dev/shm", "kernwick-test-")
	s.requireSuccess(err)
	scenario, err := filepath.Abs("testdata/confined.yaml")
	s.requireSuccess(err)
	binaryPath := strings.TrimSpace(s.runCommandLine("command -v " + *overloadBinary))
	t.Cleanup(func() {
		defer os.RemoveAll(directory)
		s.requireSuccess(exec.Command(binaryPath, "lab", "down", "--dir", directory).Run())
	})
	s.runCommandLine(fmt.Sprintf("%q lab up %q --dir %q --nodes-per-process 25", binaryPath, scenario, directory))
	for _, node := range s.readCluster(directory) {
		if node.API != "" {
			s.gatewayIDs = append(s.gatewayIDs, node.PID)
			s.setAffinity(node.PID, &confined)
		}
	}
	return s
}

// setAffinity repeats its pass until no thread is new.
func (s *confinedSite) setAffinity(processID int, cores *unix.CPUSet) {
	for isChanged := true; isChanged; {
		isChanged = false
		for _, threadID := range s.listThreads(processID) {
			var current unix.CPUSet
			if unix.SchedGetaffinity(threadID, &current) == nil && current != *cores {
				s.requireSuccess(unix.SchedSetaffinity(threadID, cores))
				isChanged = true
			}
		}
	}
}

func (s *confinedSite) listThreads(processID int) (threadIDs []int) {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
	s.requireSuccess(err)
	for _, entry := range entries {
		threadIDs = append(threadIDs, decodeOutput[int](s.shell, entry.Name()))
	}
	return threadIDs
}

func (s *confinedSite) readSchedulerTimes() (sum schedulerTimes) {
	for _, processID := range s.gatewayIDs {
		for _, threadID := range s.listThreads(processID) {
			var thread schedulerTimes
			data, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/schedstat", processID, threadID))
			s.requireSuccess(err)
			_, err = fmt.Sscan(string(data), &thread.runTime, &thread.waitTime)
			s.requireSuccess(err)
			sum = schedulerTimes{sum.runTime + thread.runTime, sum.waitTime + thread.waitTime}
		}
	}
	return sum
}

func (s *confinedSite) publishAtRate(ctx context.Context, api *client.Client, rate int, build func(index int) client.Publication) (results publishResults) {
	s.sendAtRate(ctx, rate, func(index int) error {
		status, err := api.Publish(s.Context(), build(index))
		if err == nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			results.acceptedIDs = append(results.acceptedIDs, status.ID)
		}
		return err
	}, func(_ *overloadPhase, _ time.Duration, err error) {
		if err != nil {
			results.failureCount++
		}
	})
	return results
}

func (s *confinedSite) requireComplete(api *client.Client, ids ...string) {
	s.Helper()
	for _, id := range ids {
		status, err := api.Wait(s.Context(), id, client.LevelDelivered, 5*commandTimeout)
		if s.requireSuccess(err); status.Outcome != client.OutcomeComplete {
			s.Fatalf("the outcome of %s is %s, expected complete", id, status.Outcome)
		}
	}
}
