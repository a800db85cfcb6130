package distribution

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm/artifacts"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
)

// Each site admits its own members to a rollout. It admits only connected ones, so that a pause and the end of the window
// also hold for a member that returns later.

// maxRecordCount bounds the records of one command. The others follow in the next.
const maxRecordCount = 32

// admitMembers proposes the admission of the connected members of the started waves.
func (d *Distributor) admitMembers(now monotonic.Time, a *artifacts.Artifact, stage *protocol.Stage) {
	admissible := d.registry.SelectAdmissible(a)
	if admissible.IsEmpty() || d.findObstacle(now, stage) != "" {
		return
	}
	decision := artifacts.Decision{Step: artifacts.Admit}
	for index := range admissible.All() {
		if d.config.GetConnection(now, index) == protocol.Connected {
			decision.Members.Add(index)
		}
	}
	if !decision.Members.IsEmpty() || a.HasUnopenedWave() {
		d.proposeDecision(now, a, decision)
	}
}

// findObstacle says why the site admits nobody to an open stage, or returns "".
func (d *Distributor) findObstacle(now monotonic.Time, stage *protocol.Stage) string {
	state := d.config.State
	name := state.GetSettings().TimeZone
	switch {
	case !state.Phase.IsServing():
		return "the site is " + state.Phase.Current.String()
	case d.config.IsOverloaded(now):
		return "the site is overloaded"
	case stage.Window.IsWholeDay():
		return ""
	case name == "":
		return "the site has no time zone"
	}
	if d.location == nil || d.location.String() != name {
		location, err := time.LoadLocation(name)
		if err != nil {
			return fmt.Sprintf("its leader cannot load the time zone %s: %v", name, err)
		}
		d.location = location
	}
	if !stage.Window.Contains(d.config.WallTime().In(d.location)) {
		return fmt.Sprintf("it is outside the window %s in %s", stage.Window, name)
	}
	return ""
}

// reportStage returns nil unless the plan of a has an active rollout.
func (d *Distributor) reportStage(now monotonic.Time, a *artifacts.Artifact) *protocol.StageReport {
	staged := artifacts.FindStage(&a.Plan)
	if staged == nil {
		return nil
	}
	report := d.registry.ReportStage(a, func(index memberset.Index) protocol.Connection { return d.config.GetConnection(now, index) })
	if !d.registry.SelectAdmissible(a).IsEmpty() || !d.config.State.Phase.IsServing() {
		report.Obstacle = d.findObstacle(now, staged.Stage)
	}
	return report
}

func (d *Distributor) reportPlans(now monotonic.Time, origin string) (reports []protocol.PlanReport) {
	for _, a := range d.registry.Artifacts {
		if a.Plan.Artifact.Site() == origin {
			report := protocol.PlanReport{Artifact: a.Plan.Artifact, Revision: a.Plan.Revision, IsIncomplete: a.IsUnconfirmed || len(d.registry.ListMissingVersions(a, &a.Plan)) > 0}
			if !a.IsUnconfirmed {
				report.Stage, report.Admissions, report.RolledBack = d.reportStage(now, a), d.registry.ReportAdmissions(a), a.Plan.RolledBack
			}
			reports = append(reports, report)
		}
	}
	return reports
}

// recordAdmissions proposes the admissions that other sites have reported for the present plan of a, if they are new.
func (d *Distributor) recordAdmissions(now monotonic.Time, a *artifacts.Artifact) {
	decision := artifacts.Decision{Step: artifacts.Record}
	for _, site := range d.config.State.Sites {
		known := d.sites[site.Name]
		if known == nil || known.reports[a.Plan.Artifact].Revision != a.Plan.Revision {
			continue
		}
		for _, record := range known.reports[a.Plan.Artifact].Admissions {
			if stored := a.FindRecord(site.Name, record.Rollout); !stored.Equal(&record) && len(decision.Records) < maxRecordCount {
				decision.Records = append(decision.Records, record)
			}
		}
	}
	if decision.Records != nil {
		d.proposeDecision(now, a, decision)
	}
}

// withholdLostWaves proposes a Withhold if a site has a later plan of a, unless that has rolled the active rollout back.
func (d *Distributor) withholdLostWaves(now monotonic.Time, a *artifacts.Artifact) {
	if d.registry.SelectWithholdable(a).IsEmpty() {
		return
	}
	for _, site := range d.sites {
		if report := site.reports[a.Plan.Artifact]; report.Revision.After(a.Plan.Revision) && !slices.Contains(report.RolledBack, a.FindActiveRollout().Start) {
			d.proposeDecision(now, a, artifacts.Decision{Step: artifacts.Withhold})
			return
		}
	}
}
