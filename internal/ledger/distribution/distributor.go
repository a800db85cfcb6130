// Package distribution is the leader's part of artifacts. It copies the plans and versions of its own site to the other
// sites' ledgers. All its state is soft: a new leader asks each site what it has. See journal/decisions/artifacts.md.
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
)

const (
	// pollInterval is the period at which a site is asked for its plans. Only a new history of that site takes one from it.
	pollInterval = 5 * time.Second
	// retryDelay follows a refusal.
	retryDelay = time.Second
)

// Config is what a Distributor needs from its replica.
type Config struct {
	State *fsm.State
	// CallLedger is that of ledger.Host.
	CallLedger func(now monotonic.Time, site string, request *protocol.Request, respond func(monotonic.Time, *protocol.Response)) (cancel func())
	// DescribePresence returns the fields of a member that MembersQuery.PresenceOnly selects.
	DescribePresence func(now monotonic.Time, member *protocol.Member)
}

// Distributor belongs to one period of leadership.
type Distributor struct {
	config   Config
	registry *artifacts.Registry
	sites    map[string]*siteCopy
	// Nothing is due before dueAt, unless changeCount or siteCount differs from that of the state.
	dueAt       monotonic.Time
	changeCount uint64
	siteCount   int
}

// siteCopy is what the leader knows of another site, and its calls to that site. No call has a timeout.
type siteCopy struct {
	name string
	// reports is nil until the site has answered a poll.
	reports map[artifact.Name]protocol.PlanReport
	// cancelPoll is nil unless a poll is in progress.
	cancelPoll func()
	pollAt     monotonic.Time
	transfers  map[artifact.Name]*planTransfer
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
	return &Distributor{config: config, registry: config.State.Artifacts, sites: map[string]*siteCopy{}}
}

// Advance starts the calls that are due, and returns the next deadline.
func (d *Distributor) Advance(now monotonic.Time) monotonic.Time {
	state := d.config.State
	if now < d.dueAt && d.changeCount == d.registry.GetChangeCount() && d.siteCount == len(state.Sites) {
		return d.dueAt
	}
	d.dueAt, d.changeCount, d.siteCount = monotonic.Never, d.registry.GetChangeCount(), len(state.Sites)
	for _, a := range d.registry.Artifacts {
		for _, site := range state.Sites {
			if site != state.Own && d.registry.IsOwn(a) && d.registry.NeedsPlan(a, site) {
				d.advanceCopy(now, a, d.getSiteCopy(site))
			}
		}
	}
	return d.dueAt
}

// Close cancels every call.
func (d *Distributor) Close() {
	for _, name := range slices.Sorted(maps.Keys(d.sites)) {
		site := d.sites[name]
		cancelCall(&site.cancelPoll)
		for _, name := range slices.Sorted(maps.Keys(site.transfers)) {
			cancelCall(&site.transfers[name].cancel)
		}
	}
}

func (d *Distributor) getSiteCopy(site *core.Site) *siteCopy {
	if d.sites[site.Name] == nil {
		d.sites[site.Name] = &siteCopy{name: site.Name, transfers: map[artifact.Name]*planTransfer{}}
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

func (d *Distributor) advanceCopy(now monotonic.Time, a *artifacts.Artifact, site *siteCopy) {
	if site.cancelPoll == nil && d.isDue(now, site.pollAt) {
		d.pollSite(now, site)
	}
	name := a.Plan.Artifact
	transfer := site.transfers[name]
	needsPlan := site.reports != nil && a.Plan.Revision.After(site.reports[name].Revision)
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
	d.startCall(now, site.name, &protocol.PlansQuery{Origin: d.config.State.SiteName}, &site.cancelPoll, func(now monotonic.Time, response *protocol.Response) {
		if site.pollAt = now.Add(retryDelay); response.Err != nil {
			return
		}
		site.pollAt, site.reports = now.Add(pollInterval), map[artifact.Name]protocol.PlanReport{}
		for _, report := range response.Plans {
			site.reports[report.Artifact] = report
		}
	})
}

func (d *Distributor) continueTransfer(now monotonic.Time, a *artifacts.Artifact, site *siteCopy, transfer *planTransfer) {
	var operation protocol.Operation = &protocol.InstallPlan{Plan: a.Plan}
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
			site.reports[name] = protocol.PlanReport{Artifact: name, Revision: installation.Revision}
		}
	})
}
