package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

const (
	artifact       = record.FailingSite + "/" + record.ArtifactName
	robotsSelector = "class=" + record.ClassRobot
	// faultySuffix ends the name of a version that each application fails to install.
	faultySuffix = "-faulty"
	// versionBytes is enough for deltas.
	versionBytes = 70_000
	// An artifact has at most 256 versions. Each rollout has one of its own.
	assignedVersionCount, maxRolloutCount = 4, 250
)

// artifactOperator alternates between assignments of a few versions and rollouts of new ones.
type artifactOperator struct {
	*site
	// offers may still apply.
	offers       []*record.Offer
	rolloutCount int
}

// putVersion stores a version that differs from the others in its first line only, and returns an offer that begins before the call.
func (a *artifactOperator) putVersion(ctx context.Context, version string) (offer *record.Offer, isStored bool) {
	payload, path := make([]byte, versionBytes), filepath.Join(a.dataDirectory, "version.bin")
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	copy(payload, version+"\n")
	exitOnError(os.WriteFile(path, payload, 0o600))
	offer = &record.Offer{Interval: record.Interval{Start: record.GetTime()}, Version: version, Checksum: crc32.ChecksumIEEE(payload)}
	return offer, a.isSuccessful(ctx, "artifacts", "put", artifact, version, path)
}

func (a *artifactOperator) isSuccessful(ctx context.Context, arguments ...string) bool {
	exitCode, _ := a.runKernwick(ctx, nil, arguments...)
	return exitCode == 0
}

// rollBackActiveRollout reports whether no rollout remains that would refuse an assignment.
func (a *artifactOperator) rollBackActiveRollout(ctx context.Context) bool {
	for _, rollout := range decodeBody[client.RolloutList](a.sendUntilDefinite(ctx, newRead("%s/rollouts", sitePath))).Rollouts {
		if slices.Contains([]client.RolloutState{"running", "paused", "failed"}, rollout.State) {
			return a.isSuccessful(ctx, "rollouts", "rollback", rollout.ID)
		}
	}
	return true
}

func (a *artifactOperator) recordOffers(end record.Timestamp) {
	for _, offer := range a.offers {
		offer.End = end
		a.writeEvent(record.Event{Offer: offer})
	}
}

func (a *artifactOperator) assignVersion(ctx context.Context) {
	version, offer, isStored := fmt.Sprint("v", rand.IntN(assignedVersionCount)), (*record.Offer)(nil), false
	calls := a.repeatUntilKept(ctx, version+" is assigned", func() bool {
		offer, isStored = a.putVersion(ctx, version)
		return isStored && a.rollBackActiveRollout(ctx) && a.isSuccessful(ctx, "artifacts", "assign", artifact, version, "--to", robotsSelector)
	})
	a.recordOffers(calls.End)
	offer.Start, a.offers = calls.Start, []*record.Offer{offer}
}

func (a *artifactOperator) changeVersion(ctx context.Context) {
	a.assignVersion(ctx)
	sleepFor(ctx, drawElement([]time.Duration{0, 300 * time.Millisecond, 2 * time.Second}))
	if rand.IntN(2) == 0 || a.rolloutCount == maxRolloutCount {
		return
	}
	a.rolloutCount++
	offer, isStored := a.putVersion(ctx, fmt.Sprint("r", a.rolloutCount, drawElement([]string{"", "", faultySuffix})))
	if isStored {
		offer.Canary, a.offers = drawElement(a.listRobots()).Name, append(a.offers, offer)
		a.isSuccessful(ctx, "rollouts", "start", artifact, offer.Version, "--to", robotsSelector, "--wave", "name="+offer.Canary,
			"--soak", record.RolloutSoak.String(), "--level", string(client.LevelApplied), "--wait", "5s")
		sleepFor(ctx, 2*record.RolloutSoak)
	}
}

// readStatus reports whether every robot is current.
func (a *artifactOperator) readStatus(ctx context.Context, level client.Level) bool {
	answer := a.sendOnce(ctx, call{method: http.MethodGet, path: fmt.Sprintf("%s/artifacts/%s/peers?level=%s", sitePath, record.ArtifactName, level), timeout: maxAttemptTimeout})
	status := decodeBody[client.ArtifactStatus](answer)
	if len(status.Peers) > 0 {
		a.writeEvent(record.Event{ArtifactStatus: &record.ArtifactStatus{Interval: answer.Interval, Level: level, IsComplete: status.Complete, Peers: status.Peers}})
	}
	return status.Complete && len(status.Peers) == len(a.listRobots())
}

func (a *artifactOperator) observeStatus(ctx context.Context) {
	a.readStatus(ctx, drawElement(levels))
	sleepFor(ctx, 50*time.Millisecond)
}

// finishOffers assigns no further version, since that would repair a device that has missed the last one.
func (a *artifactOperator) finishOffers(ctx context.Context) {
	waitUntil(ctx, "no rollout is active", func() bool { return a.rollBackActiveRollout(ctx) })
	isComplete := pollUntil(ctx, stepTimeout, func() bool { return a.readStatus(ctx, client.LevelDelivered) })
	a.recordComparison("artifact_at_last", "every robot is current after the faults", isComplete, true)
	a.recordOffers(record.MaxTimestamp)
	sleepFor(ctx, a.drainDuration)
}

// isFaultyVersion reports whether the application must report a failure for h.
func isFaultyVersion(h *record.Handoff) bool {
	return h.Sender == record.ArtifactSender && strings.HasSuffix(h.Key, faultySuffix)
}
