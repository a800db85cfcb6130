package load

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

const (
	// reviewConcurrency bounds the final reads that are in flight, per site.
	reviewConcurrency = 16
)

// readFunc is a request of the API that returns one observation.
type readFunc func(route Route, id string, done func(checker.Observation, error))

func (d *Driver) addAccepted(record *checker.Message) {
	d.accepted = append(d.accepted, record)
	publish := &d.plan.Publishes[record.Publish]
	traffic := &d.scenario.Traffic[publish.Traffic]
	// The ledger may purge the message before the review, so it is read again halfway through its history.
	lifetime := d.scenario.GetMinLifetime(traffic)
	if record.SentAt+lifetime < d.scenario.Duration+d.scenario.Drain+ReviewTimeout {
		d.scheduleInPhase(record.SentAt+(traffic.Retention+lifetime)/2, func() { d.readBeforePurge(record) })
	}
	if d.scenario.GetSubject(publish) != "" && publish.Site == d.getSenderSite(record) {
		d.closures = append(d.closures, record)
	}
}

func (d *Driver) readBeforePurge(record *checker.Message) {
	route := d.drawRoute(d.getSenderSite(record))
	request := d.newRequest(record, route)
	d.API.GetStatus(route, record.ID, func(observation checker.Observation, err error) {
		if d.phase == phaseLoad && !d.shouldRetry(err, func() { d.readBeforePurge(record) }) {
			request.recordAnswer(observation, err)
			d.isReviewed[record.Publish] = true
		}
	})
}

// startSampling gives this machine its share of the rounds, which is its share of the publishes.
func (d *Driver) startSampling() {
	if count := len(d.records.Messages); count > 0 {
		d.sampleInterval = fleetSampleInterval * time.Duration(len(d.plan.Publishes)) / time.Duration(count)
		d.scheduleSampling()
	}
}

func (d *Driver) scheduleSampling() {
	at := d.Clock.Now().Truncate(d.sampleInterval) + d.sampleInterval
	d.scheduleInPhase(at, func() {
		if len(d.closures) > 0 {
			d.sampleClearance(d.drawRecent(d.closures))
		}
		if len(d.accepted) > 0 {
			d.sampleStates(d.drawRecent(d.accepted), d.API.GetStatus)
			if at/d.sampleInterval%roundsPerListing == 0 {
				d.sampleStates(d.drawRecent(d.accepted), d.API.ListPeers)
			}
		}
		d.scheduleSampling()
	})
}

// drawRecent returns a message whose age, counted in messages, is about
// log-uniform: often the newest, whose states are changing, and sometimes an old one.
func (d *Driver) drawRecent(records []*checker.Message) *checker.Message {
	limit := len(records)
	for d.random.IntN(8) != 0 && limit > 1 {
		limit = (limit + 1) / 2
	}
	return records[len(records)-1-d.random.IntN(limit)]
}

// sampleStates reads a message through a random gateway, one time in four of any site.
func (d *Driver) sampleStates(record *checker.Message, read readFunc) {
	site := d.getSenderSite(record)
	if d.random.IntN(4) == 0 {
		site = d.random.IntN(len(d.routes))
	}
	route := d.drawRoute(site)
	request := d.newRequest(record, route)
	read(route, record.ID, func(observation checker.Observation, err error) {
		if d.phase == phaseLoad && !d.shouldRetry(err, func() {}) {
			request.recordAnswer(observation, err)
		}
	})
}

// sampleClearance asks whether the message clears its zone or, one time in ten, a random zone.
func (d *Driver) sampleClearance(record *checker.Message) {
	publish := &d.plan.Publishes[record.Publish]
	zones, route := d.scenario.Sites[publish.Site].Zones, d.drawRoute(publish.Site)
	clearance := checker.Clearance{Gateway: route[0], Zone: publish.Zone}
	if d.random.IntN(10) == 0 {
		clearance.Zone = d.random.IntN(len(zones))
	}
	clearance.Start = d.Clock.Now()
	d.API.GetClearance(route, record.ID, zones[clearance.Zone], func(isClear bool, err error) {
		if d.phase != phaseLoad || err != nil {
			return
		}
		clearance.End, clearance.IsClear = d.Clock.Now(), isClear
		record.Clearances = append(record.Clearances, clearance)
		if isClear {
			d.collectEvidence(record, publish.Site)
		}
	})
}

// collectEvidence looks for what would disprove a clear answer: a robot that is
// still pending, or one whose replaced disk does not hold the message.
func (d *Driver) collectEvidence(record *checker.Message, site int) {
	if !d.isSettled[record.Publish] {
		d.sampleStates(record, d.API.ListPeers)
	}
	if !d.CanAuditRunningNode {
		return
	}
	var robots []int
	for _, fault := range d.records.Faults {
		if fault.Action.ReplacesDisk() && fault.Start >= record.SentAt {
			robots = append(robots, fault.Nodes...)
		}
	}
	slices.Sort(robots)
	robots = slices.DeleteFunc(slices.Compact(robots), func(index int) bool {
		node := &d.scenario.Nodes[index]
		return node.Class.Name != scenario.RobotClass || node.SiteIndex != site
	})
	d.auditNodes(robots, d.Clock.Now(), func([]int) {})
}

// readAllAgain starts to read the status of every accepted message that readBeforePurge
// has not read, and returns a function that reports whether that is done or has timed out.
func (d *Driver) readAllAgain() (isOver func() bool) {
	queues := make([][]*checker.Message, len(d.routes))
	remainingCount, answeredAt := 0, d.Clock.Now()
	for _, record := range d.accepted {
		if !d.isReviewed[record.Publish] {
			queues[d.getSenderSite(record)] = append(queues[d.getSenderSite(record)], record)
			remainingCount++
		}
	}
	var readNext func(site int)
	readNext = func(site int) {
		if len(queues[site]) == 0 {
			return
		}
		record, route := queues[site][0], d.drawRoute(site)
		queues[site] = queues[site][1:]
		request := d.newRequest(record, route)
		d.API.GetStatus(route, record.ID, func(observation checker.Observation, err error) {
			retry := func() { queues[site] = append(queues[site], record); readNext(site) }
			if d.phase == phaseReview && !d.shouldRetry(err, retry) {
				request.recordAnswer(observation, err)
				remainingCount, answeredAt = remainingCount-1, d.Clock.Now()
				readNext(site)
			}
		})
	}
	for site := range queues {
		for range reviewConcurrency {
			readNext(site)
		}
	}
	return func() bool { return remainingCount == 0 || d.Clock.Now() >= answeredAt+ReviewTimeout }
}
