package load

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

// phase is a part of a run. Each follows the previous one.
type phase uint8

const (
	// phaseLoad is the publish phase and the drain.
	phaseLoad phase = iota
	// phaseReview reads every message again, while devices catch up.
	phaseReview
	phaseFinished
)

// Hooks tell the caller about the progress of a run. They run like the environment's callbacks.
type Hooks struct {
	// WaitForMachines calls next once every machine has reached barrier. It is nil if one machine drives the whole run.
	WaitForMachines func(barrier Barrier, next func())
	// HandleDrained runs when all states have settled or the drain time is over. It may be nil.
	HandleDrained func()
	// HandleFinished runs last. err reports faults that the lab could not inject.
	HandleFinished func(records *checker.Records, err error)
}

// Driver runs one plan.
type Driver struct {
	Environment
	hooks    Hooks
	scenario *scenario.Scenario
	plan     *scenario.Plan
	random   *rand.Rand
	// routes is by site.
	routes [][]Route

	phase   phase
	records checker.Records
	errs    []error

	// sampleInterval separates this machine's rounds of extra reads.
	sampleInterval time.Duration

	// pipelines is by sender.
	pipelines []pipeline
	// isSettled is by publish, and unsettledCount counts its false entries.
	isSettled      []bool
	unsettledCount int
	// isReviewed is by publish. It is set if the status was read again before the review.
	isReviewed []bool
	// accepted lists the accepted messages in order, and closures those that can clear a zone.
	accepted, closures []*checker.Message
	requestCount       int

	holders map[Holding]*holder
	// unfinishedClosureCount counts the closures that are yet to be made or released.
	unfinishedClosureCount int

	// unconvergedSiteCount counts the sites in which a device may lack the last version of the artifact.
	unconvergedSiteCount int

	// unfinishedFaultCount counts the faults that are yet to be applied or undone.
	unfinishedFaultCount int
	// zones and reportedZones are by node, and positionFeeds by site. reportedZones omits the moves that wait in a feed.
	zones, reportedZones []int
	positionFeeds        []positionFeed
	// vehicles is by node, and has the driving robots of this machine's sites.
	vehicles []*vehicle
	// isParked is by node.
	isParked map[int]bool
}

// Start schedules the whole run. The caller must not run a callback of the environment meanwhile.
func Start(environment Environment, s *scenario.Scenario, plan *scenario.Plan, hooks Hooks) *Driver {
	d := &Driver{
		Environment: environment, hooks: hooks, scenario: s, plan: plan, routes: listRoutes(s),
		random: rand.New(rand.NewPCG(s.Seed, 0)), pipelines: make([]pipeline, len(plan.Senders)),
		isSettled: make([]bool, len(plan.Publishes)), isReviewed: make([]bool, len(plan.Publishes)),
		positionFeeds: make([]positionFeed, len(s.Sites)), isParked: map[int]bool{},
	}
	d.records.Voters = environment.Voters
	for index, publish := range plan.Publishes {
		if d.HasSite(plan.Senders[publish.Sender].Site) {
			d.records.Messages = append(d.records.Messages, &checker.Message{Publish: index, SentAt: checker.Never, AnsweredAt: checker.Never})
		}
	}
	d.unsettledCount = len(d.records.Messages)
	for index := range s.Nodes {
		d.zones = append(d.zones, s.Nodes[index].ZoneIndex)
	}
	d.reportedZones = slices.Clone(d.zones)
	d.startDriving()
	d.renewPositions()
	d.scheduleFaults()
	d.scheduleVoterChanges()
	d.schedulePublish(0)
	d.scheduleClosures()
	d.startSampling()
	d.startArtifact()
	d.Clock.Schedule(s.Duration, func() {
		d.waitUntil(func() bool {
			return d.unsettledCount+d.unfinishedFaultCount+d.unfinishedClosureCount+d.unconvergedSiteCount == 0
		}, s.Duration+s.Drain, d.endLoad)
	})
	return d
}

// CountSettled returns how many of this machine's publishes are answered and have no pending target, and how many it has in all.
func (d *Driver) CountSettled() (settledCount, totalCount int) {
	return len(d.records.Messages) - d.unsettledCount, len(d.records.Messages)
}

func (d *Driver) waitUntil(isDone func() bool, deadline time.Duration, next func()) {
	if now := d.Clock.Now(); isDone() || now >= deadline {
		next()
	} else {
		d.Clock.Schedule(min(now+pollInterval, deadline), func() { d.waitUntil(isDone, deadline, next) })
	}
}

// scheduleInPhase calls run at the given time, unless the current phase has ended by then.
func (d *Driver) scheduleInPhase(at time.Duration, run func()) {
	current := d.phase
	d.Clock.Schedule(at, func() {
		if d.phase == current {
			run()
		}
	})
}

// shouldRetry reports whether err leaves the outcome unknown, and then schedules retry.
func (d *Driver) shouldRetry(err error, retry func()) bool {
	if _, isRejection := errors.AsType[*Rejection](err); err == nil || isRejection {
		return false
	}
	d.scheduleInPhase(d.Clock.Now()+retryDelay, retry)
	return true
}

// drawRoute returns a route that starts at a random gateway of site.
func (d *Driver) drawRoute(site int) Route { return d.routes[site][d.random.IntN(len(d.routes[site]))] }

func (d *Driver) waitForMachines(barrier Barrier, next func()) {
	if d.hooks.WaitForMachines == nil {
		next()
	} else {
		d.hooks.WaitForMachines(barrier, next)
	}
}

func (d *Driver) endLoad() {
	d.phase = phaseReview
	d.waitForMachines(BarrierDrained, d.startReview)
}

func (d *Driver) startReview() {
	if d.hooks.HandleDrained != nil {
		d.hooks.HandleDrained()
	}
	drainedAt := d.Clock.Now()
	isOver := d.readAllAgain()
	d.Clock.Schedule(drainedAt+checker.CatchUpTime, func() {
		d.waitUntil(isOver, checker.Never, func() { d.waitForMachines(BarrierReviewed, d.finishRun) })
	})
}

func (d *Driver) finishRun() {
	d.phase, d.records.End = phaseFinished, d.Clock.Now()
	d.auditPausedNodes(func() { d.hooks.HandleFinished(&d.records, errors.Join(d.errs...)) })
}
