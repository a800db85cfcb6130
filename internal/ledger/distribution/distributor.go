// Package distribution is the leader's part of artifacts. It copies the plans and versions of its own site to the other
// sites' ledgers, starts the waves of its own rollouts, and admits its site's members to those of any site. All its state is
// soft: a new leader asks each site what it has. See journal/decisions/artifacts.md and rollouts.md.
package distribution

import (
	"maps"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/fsm"
	"github.com/kernwick/kernwick/internal/ledger/fsm/artifacts"
	"github.com/kernwick/kernwick/internal/ledger/fsm/core"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/artifact"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Config is what a Distributor needs from its replica.
type Config struct {
	State *fsm.State
	// CallLedger is that of ledger.Host.
	CallLedger func(now monotonic.Time, site string, request *protocol.Request, respond func(monotonic.Time, *protocol.Response)) (cancel func())
	// DescribePresence returns the fields of a member that MembersQuery.PresenceOnly selects.
	DescribePresence func(now monotonic.Time, member *protocol.Member)
	GetConnection    func(now monotonic.Time, index memberset.Index) protocol.Connection
	// IsOverloaded reports whether the site refuses bulk publishes.
	IsOverloaded func(now monotonic.Time) bool
	// Propose calls finish later, unless it returns an error.
	Propose  func(now monotonic.Time, c *fsm.Command, finish func(monotonic.Time, fsm.Result)) *protocol.Error
	WallTime func() time.Time
}

// Distributor belongs to one period of leadership.
type Distributor struct {
	config   Config
	registry *artifacts.Registry
	sites    map[string]*siteCopy
	// No call is due before dueAt, and no decision before stagesDueAt, unless changeCount or siteCount differs from that of the state.
	dueAt, stagesDueAt monotonic.Time
	changeCount        uint64
	siteCount          int

	inFlight map[decisionKey]bool
	soaks    map[artifact.Name]*soak
	// location is the site's time zone, once a window has needed it.
	location *time.Location
}

type decisionKey struct {
	artifact artifact.Name
	step     artifacts.Step
}

// siteCopy is what the leader knows of another site, and its calls to that site. No call has a timeout.
type siteCopy struct {
	name string
	// reports is nil until the site has answered a poll.
	reports            map[artifact.Name]protocol.PlanReport
	reportsRequestedAt monotonic.Time
	// cancelPoll is nil unless a poll is in progress. polledAt is the end of the last one, or 0 if the next one is due at once.
	cancelPoll func()
	polledAt   monotonic.Time
	// installed has the revisions that the site has confirmed since that poll was answered.
	installed map[artifact.Name]protocol.Revision
	transfers map[artifact.Name]*planTransfer
	// cancelClose is nil unless a call of closeLostStages is in progress. closeAt is the earliest time of the next one.
	cancelClose func()
	closeAt     monotonic.Time
	// closedRevisions has the revision of each plan that closeReleasedStage has found closed.
	closedRevisions map[artifact.Name]protocol.Revision
}

// planTransfer brings one plan to one site: it offers the plan, sends a version that the site lacks, and repeats that.
type planTransfer struct {
	revision protocol.Revision
	// cancel is nil unless a call is in progress.
	cancel func()
	// next is the version to send before the next offer, or nil.
	next    *protocol.StoreVersion
	retryAt monotonic.Time
	// refusal is the site's last error.
	refusal string
}

// New returns a distributor that knows nothing of other sites.
func New(config Config) *Distributor {
	return &Distributor{
		config: config, registry: config.State.Artifacts, sites: map[string]*siteCopy{}, inFlight: map[decisionKey]bool{}, soaks: map[artifact.Name]*soak{},
	}
}

// Advance starts the calls and proposes the decisions that are due, and returns the next deadline.
func (d *Distributor) Advance(now monotonic.Time) monotonic.Time {
	if changeCount, siteCount := d.registry.GetChangeCount(), len(d.config.State.Sites); changeCount != d.changeCount || siteCount != d.siteCount {
		d.changeCount, d.siteCount, d.dueAt, d.stagesDueAt = changeCount, siteCount, now, now
	}
	if now >= d.dueAt {
		d.advanceCopies(now)
	}
	if now >= d.stagesDueAt {
		d.stagesDueAt = d.advanceStages(now)
	}
	return min(d.dueAt, d.stagesDueAt)
}

func (d *Distributor) advanceCopies(now monotonic.Time) {
	state := d.config.State
	d.dueAt = monotonic.Never
	for _, a := range d.registry.Artifacts {
		for _, site := range state.Sites {
			if site != state.Own && d.registry.IsOwn(a) && d.registry.NeedsPlan(a, site) {
				d.advanceCopy(now, a, d.getSiteCopy(site))
			}
		}
		if d.registry.IsOwn(a) {
			d.recordAdmissions(now, a)
			d.withholdLostWaves(now, a)
		}
	}
	if lossEpoch := d.registry.GetLossEpoch(); lossEpoch != 0 {
		for _, site := range state.Sites {
			if site != state.Own {
				d.closeLostStages(now, d.getSiteCopy(site), lossEpoch)
			}
		}
	}
}

// closeLostStages stops the admissions of site to the rollouts that precede lossEpoch, also to those that this ledger has lost.
func (d *Distributor) closeLostStages(now monotonic.Time, site *siteCopy, lossEpoch message.Epoch) {
	var openName artifact.Name
	for name, report := range site.reports {
		if report.Stage != nil && report.Revision.Epoch < lossEpoch && (report.Stage.IsOpen || d.mayHaveReleasedStage(site, &report)) {
			openName = max(openName, name)
		}
	}
	if site.reports != nil && openName == "" {
		return
	}
	if d.pollIfDue(now, site, rolloutPollInterval); openName == "" || site.cancelClose != nil || !d.isDue(now, site.closeAt) {
		return
	}
	if report := site.reports[openName]; d.mayHaveReleasedStage(site, &report) {
		d.closeReleasedStage(now, site, &report)
		return
	}
	operation := &protocol.InstallPlan{Plan: protocol.Plan{Artifact: openName}, LossEpoch: lossEpoch}
	d.startCall(now, site.name, operation, &site.cancelClose, func(now monotonic.Time, response *protocol.Response) {
		if stage := site.reports[openName].Stage; response.Err != nil {
			site.closeAt = now.Add(retryDelay)
		} else if stage != nil {
			stage.IsOpen = false
		}
	})
}

// Close cancels every call.
func (d *Distributor) Close() {
	for _, name := range slices.Sorted(maps.Keys(d.sites)) {
		site := d.sites[name]
		cancelCall(&site.cancelPoll)
		cancelCall(&site.cancelClose)
		for _, name := range slices.Sorted(maps.Keys(site.transfers)) {
			cancelCall(&site.transfers[name].cancel)
		}
	}
}

func (d *Distributor) getSiteCopy(site *core.Site) *siteCopy {
	if d.sites[site.Name] == nil {
		d.sites[site.Name] = &siteCopy{
			name: site.Name, installed: map[artifact.Name]protocol.Revision{}, transfers: map[artifact.Name]*planTransfer{},
			closedRevisions: map[artifact.Name]protocol.Revision{},
		}
	}
	return d.sites[site.Name]
}

// isDue reports whether deadline has passed, and otherwise schedules the next Advance for it.
func (d *Distributor) isDue(now, deadline monotonic.Time) bool {
	if now < deadline {
		d.dueAt = min(d.dueAt, deadline)
	}
	return now >= deadline
}

// startCall sets *cancel until the response arrives.
func (d *Distributor) startCall(now monotonic.Time, site string, operation protocol.Operation, cancel *func(), handle func(monotonic.Time, *protocol.Response)) {
	isAnswered := false
	started := d.config.CallLedger(now, site, &protocol.Request{Operation: operation}, func(now monotonic.Time, response *protocol.Response) {
		isAnswered, *cancel, d.dueAt = true, nil, now
		handle(now, response)
	})
	if !isAnswered {
		*cancel = started
	}
}

func cancelCall(cancel *func()) {
	if *cancel != nil {
		(*cancel)()
		*cancel = nil
	}
}

func (d *Distributor) pollIfDue(now monotonic.Time, site *siteCopy, interval time.Duration) {
	if site.cancelPoll == nil && (site.polledAt == 0 || d.isDue(now, site.polledAt.Add(interval))) {
		d.pollSite(now, site)
	}
}

func (d *Distributor) advanceCopy(now monotonic.Time, a *artifacts.Artifact, site *siteCopy) {
	d.pollIfDue(now, site, getPollInterval(a.FindActiveRollout()))
	name := a.Plan.Artifact
	transfer := site.transfers[name]
	report := site.reports[name]
	isOutdated := a.Plan.Revision.After(report.Revision) || a.Plan.Revision == report.Revision && report.IsIncomplete
	needsPlan := site.reports != nil && isOutdated && a.Plan.Revision.After(site.installed[name])
	if transfer != nil && (!needsPlan || transfer.revision != a.Plan.Revision) {
		// The site keeps the bytes that it has pulled, in case the next plan needs them too.
		cancelCall(&transfer.cancel)
		delete(site.transfers, name)
		transfer = nil
	}
	if !needsPlan {
		return
	}
	if transfer == nil {
		transfer = &planTransfer{revision: a.Plan.Revision}
		site.transfers[name] = transfer
	}
	if transfer.cancel == nil && d.isDue(now, transfer.retryAt) {
		d.continueTransfer(now, a, site, transfer)
	}
}

func (d *Distributor) pollSite(now monotonic.Time, site *siteCopy) {
	requestedAt := now
	d.startCall(now, site.name, &protocol.PlansQuery{Origin: d.config.State.SiteName}, &site.cancelPoll, func(now monotonic.Time, response *protocol.Response) {
		if site.polledAt = now; response.Err != nil {
			return
		}
		site.reportsRequestedAt, site.reports = requestedAt, map[artifact.Name]protocol.PlanReport{}
		clear(site.installed)
		for _, report := range response.Plans {
			site.reports[report.Artifact] = report
		}
	})
}

func (d *Distributor) continueTransfer(now monotonic.Time, a *artifacts.Artifact, site *siteCopy, transfer *planTransfer) {
	var operation protocol.Operation = &protocol.InstallPlan{Plan: a.Plan, Admissions: a.ListRecords(site.name)}
	if transfer.next != nil {
		operation, transfer.next = transfer.next, nil
	}
	name := a.Plan.Artifact
	d.startCall(now, site.name, operation, &transfer.cancel, func(now monotonic.Time, response *protocol.Response) {
		switch installation := response.Installation; {
		case response.Err != nil:
			transfer.retryAt, transfer.refusal = now.Add(retryDelay), response.Err.Detail
		case installation == nil || transfer.revision != a.Plan.Revision:
		case len(installation.Missing) > 0:
			version := &installation.Missing[0]
			transfer.next = &protocol.StoreVersion{Artifact: name, Version: *version, Payload: a.GetInlineData(version), Base: installation.Base}
		default:
			// The last counts stay until the next poll, but say nothing about the new plan.
			site.installed[name] = installation.Revision
			if slices.ContainsFunc(a.Plan.Assignments, func(assignment protocol.Assignment) bool { return assignment.Stage != nil }) {
				site.polledAt = 0
			}
		}
	})
}
