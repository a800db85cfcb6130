package distribution

import (
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/artifacts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// The origin starts a wave only on the reports of every site that has a member in an earlier one. A site that is silent
// could have exceeded the budget, so it stops the rollout, and no timeout starts it again. The last wave also needs the
// report of every other site that the selector allows, since that may have members which the origin does not know.

// progress sums the reports about an active rollout.
type progress struct {
	protocol.RolloutDescription
	// failedCount is from the reports about the present plan, since earlier ones may precede a retry.
	failedCount int
	// failureLimit is the budget of the started waves.
	failureLimit int
	// requestedAt is when the oldest report of a site with a member in a started wave was requested.
	requestedAt monotonic.Time
	// currentAt is when the latest report with a current member in the last started wave was requested, or 0.
	currentAt monotonic.Time
}

func sumWaves(waves []protocol.WaveCounts) (total protocol.WaveCounts) {
	for _, wave := range waves {
		total.AddCounts(wave)
	}
	return total
}

// findReport returns the last report of site about the plan of a, and when it was requested.
func (d *Distributor) findReport(now monotonic.Time, a *artifacts.Artifact, site *core.Site) (protocol.PlanReport, monotonic.Time) {
	if site == d.config.State.Own {
		return protocol.PlanReport{Revision: a.Plan.Revision, Stage: d.reportStage(now, a)}, now
	}
	if known := d.sites[site.Name]; known != nil {
		return known.reports[a.Plan.Artifact], known.reportsRequestedAt
	}
	return protocol.PlanReport{}, 0
}

func (d *Distributor) sumProgress(now monotonic.Time, a *artifacts.Artifact, rollout *protocol.Rollout) *progress {
	sum := &progress{requestedAt: now}
	sum.Rollout, sum.Waves, sum.Obstacles = *rollout, make([]protocol.WaveCounts, len(rollout.Terms.Waves)+1), map[string]string{}
	if rollout.RemainingSoak != nil {
		sum.RemainingSoak = *rollout.RemainingSoak
	}
	isOpen := artifacts.FindStage(&a.Plan).Stage.IsOpen
	for _, site := range d.config.State.Sites {
		report, requestedAt := d.findReport(now, a, site)
		hasCounts := report.Stage != nil && report.Stage.Rollout == rollout.Start && len(report.Stage.Waves) == len(sum.Waves)
		isCurrent := hasCounts && report.Revision == a.Plan.Revision && now.Sub(requestedAt) < getPollInterval(rollout)+reportTimeout && (isOpen || !report.Stage.IsOpen)
		waves := make([]protocol.WaveCounts, len(sum.Waves))
		if !isCurrent {
			for i, size := range d.registry.CountWaveMembers(&a.Plan, site) {
				waves[i].Waiting = size
			}
		}
		isAwaited := sumWaves(waves[:rollout.StartedCount]).Waiting > 0 || !a.FindRecord(site.Name, rollout.Start).Members.IsEmpty() ||
			rollout.StartedCount == len(waves) && d.registry.AllowsSite(rollout.Terms.To, site)
		if hasCounts {
			waves = report.Stage.Waves
		}
		for i := range waves {
			sum.Waves[i].AddCounts(waves[i])
		}
		switch started := sumWaves(waves[:rollout.StartedCount]); {
		case started.Sum() == 0 && !isAwaited:
		case isCurrent:
			sum.failedCount, sum.requestedAt = sum.failedCount+started.Failed, min(sum.requestedAt, requestedAt)
			sum.BlockingRetryCount += report.Stage.UnansweredRetryCount
			if waves[rollout.StartedCount-1].Current > 0 {
				sum.currentAt = max(sum.currentAt, requestedAt)
			}
			if report.Stage.Obstacle != "" {
				sum.Obstacles[site.Name] = report.Stage.Obstacle
			}
		default:
			sum.UnknownSites = append(sum.UnknownSites, site.Name)
		}
	}
	started := sumWaves(sum.Waves[:rollout.StartedCount])
	if sum.failureLimit = rollout.Terms.MaxFailed.ComputeLimit(started.Sum()); sum.failedCount+sum.BlockingRetryCount <= sum.failureLimit {
		sum.BlockingRetryCount = 0
	}
	return sum
}

// advanceRollout proposes the next step of a running rollout of an own artifact, if one is due. It reports whether that is a Fail.
func (d *Distributor) advanceRollout(now monotonic.Time, a *artifacts.Artifact, rollout *protocol.Rollout, isOpen bool) (isFailing bool) {
	sum := d.sumProgress(now, a, rollout)
	decision, started := artifacts.Decision{Counts: sum.Waves}, sumWaves(sum.Waves[:rollout.StartedCount])
	wave, isLast := &sum.Waves[rollout.StartedCount-1], rollout.StartedCount == len(sum.Waves)
	// The completion ends the window, so it would send the version at once to the connected members that wait for theirs.
	awaitsWindow := isLast && !rollout.Terms.Window.IsWholeDay() && started.Waiting > 0
	// A last wave without a member that could confirm the version passes on the evidence of the earlier ones.
	isExempt := isLast && rollout.StartedCount > 1 && wave.Sum() == wave.Failed && started.Sum() > started.Failed
	counted := d.countSoak(now, a, rollout, sum.currentAt, isExempt)
	switch {
	case sum.failedCount > sum.failureLimit:
		decision.Step = artifacts.Fail
		decision.Reason = fmt.Sprintf("%d of the %d devices in the started waves have failed, and max_failed %s allows %d",
			sum.failedCount, started.Sum(), rollout.Terms.MaxFailed, sum.failureLimit)
	case isOpen && counted.isCommitDue(sum.RemainingSoak) && !d.inFlight[decisionKey{artifact: a.Plan.Artifact, step: artifacts.Soak}]:
		decision.Step, decision.Elapsed, counted.elapsed = artifacts.Soak, counted.elapsed, 0
	case len(sum.UnknownSites) > 0:
		return false
	case !isOpen:
		decision.Step = artifacts.Open
	case sum.BlockingRetryCount > 0 || sum.currentAt == 0 && !isExempt:
		return false
	case rollout.RemainingSoak == nil && !isExempt && isSettled(wave, rollout.Terms.Threshold):
		decision.Step = artifacts.Soak
	case counted.endedAt != 0 && sum.requestedAt >= counted.endedAt && !awaitsWindow:
		decision.Step = artifacts.Advance
	default:
		return false
	}
	d.proposeDecision(now, a, decision)
	return decision.Step == artifacts.Fail
}

// isSettled reports whether enough connected members of a wave have answered.
func isSettled(wave *protocol.WaveCounts, threshold protocol.Threshold) bool {
	connectedCount := wave.Sum() - wave.Offline
	return int64(wave.Current+wave.Failed) >= min(threshold.ComputeCount(connectedCount), int64(connectedCount))
}

// proposeDecision keeps at most one decision of each step and artifact in flight.
func (d *Distributor) proposeDecision(now monotonic.Time, a *artifacts.Artifact, decision artifacts.Decision) {
	decision.Artifact, decision.Revision = a.Plan.Artifact, a.Plan.Revision
	key := decisionKey{artifact: decision.Artifact, step: decision.Step}
	if !d.inFlight[key] {
		d.inFlight[key] = d.config.Propose(now, &fsm.Command{Rollout: &decision}, func(monotonic.Time, fsm.Result) { delete(d.inFlight, key) }) == nil
	}
}

// advanceStages does the work for the active rollouts, of any origin, and returns when it is due again.
func (d *Distributor) advanceStages(now monotonic.Time) monotonic.Time {
	deadline := monotonic.Never
	for _, a := range d.registry.Artifacts {
		staged := artifacts.FindStage(&a.Plan)
		rollout := a.FindActiveRollout()
		isRunning := rollout != nil && rollout.State == protocol.RolloutRunning
		if staged == nil || !staged.Stage.IsOpen && !isRunning {
			continue
		}
		deadline = now.Add(stageInterval)
		if isFailing := isRunning && d.config.State.Phase.IsServing() && d.advanceRollout(now, a, rollout, staged.Stage.IsOpen); !isFailing {
			d.admitMembers(now, a, staged.Stage)
		}
	}
	return deadline
}

// describeRollouts returns the rollouts of a, the latest first.
func (d *Distributor) describeRollouts(now monotonic.Time, a *artifacts.Artifact) (descriptions []protocol.RolloutDescription) {
	for _, rollout := range slices.Backward(a.Rollouts) {
		description := protocol.RolloutDescription{Rollout: rollout, Waves: rollout.Counts}
		if rollout.State.IsActive() {
			description = d.sumProgress(now, a, &rollout).RolloutDescription
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}
