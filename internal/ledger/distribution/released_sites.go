package distribution

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/artifacts"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// A site of 0.4.0 ignores InstallPlan.LossEpoch, and does not report whether its stage is open. After a loss of history the origin
// therefore returns the site's own plan to it, with a closed stage and the next number. That keeps every change which the origin
// has lost. The revision stays in its epoch, so the origin's next change replaces it.

// mayHaveReleasedStage reports whether report, which has a stage, is from a site of 0.4.0 that may still admit members.
// It is false for a site that is behind: that gets the origin's plan, whose revision the next number could equal.
func (d *Distributor) mayHaveReleasedStage(site *siteCopy, report *protocol.PlanReport) bool {
	a := d.registry.FindArtifact(report.Artifact)
	isBehind := a != nil && a.Plan.Revision.After(report.Revision)
	return len(report.Admissions) == 0 && !isBehind && site.closedRevisions[report.Artifact] != report.Revision
}

// closeReleasedStage reads the plan of report from site, and closes its stage if that is open.
func (d *Distributor) closeReleasedStage(now monotonic.Time, site *siteCopy, report *protocol.PlanReport) {
	name, revision := report.Artifact, report.Revision
	d.startCall(now, site.name, &protocol.ArtifactsQuery{Artifact: name}, &site.cancelClose, func(now monotonic.Time, response *protocol.Response) {
		site.closeAt = now.Add(retryDelay)
		if response.Err != nil || len(response.Artifacts) == 0 || response.Artifacts[0].Plan.Revision != revision {
			return
		}
		plan, wasOpen := artifacts.WithClosedStage(response.Artifacts[0].Plan)
		if !wasOpen {
			site.closedRevisions[name] = revision
			return
		}
		plan.Revision.Number++
		d.startCall(now, site.name, &protocol.InstallPlan{Plan: plan}, &site.cancelClose, func(monotonic.Time, *protocol.Response) { site.polledAt = 0 })
	})
}
