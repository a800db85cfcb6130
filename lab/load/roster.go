package load

import (
	"errors"
	"slices"
	"time"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

// positionFeed sends the moves of one site in order, one batch at a time.
type positionFeed struct {
	// batches are waiting. The first one is in flight.
	batches   [][]checker.Move
	callCount uint64
	// needsEveryRobot is set from a recovery until a batch with every robot is acknowledged.
	needsEveryRobot bool
	// unacknowledgedMoves indexes the records of the moves of the batch in flight.
	unacknowledgedMoves []int
	// acknowledged is the last batch that has succeeded.
	acknowledged PositionBatch
}

func (d *Driver) startMove(event *scenario.FaultEvent, nodes []int) {
	var moves, returns []checker.Move
	for position, node := range nodes {
		zone := (d.zones[node] + 1) % len(d.scenario.Sites[d.scenario.Nodes[node].SiteIndex].Zones)
		if position < len(event.Zones) {
			zone = event.Zones[position]
		}
		moves, returns = append(moves, checker.Move{Node: node, Zone: zone}), append(returns, checker.Move{Node: node, Zone: d.zones[node]})
	}
	d.queueMoves(moves)
	if event.For == 0 {
		d.unfinishedFaultCount--
		return
	}
	d.scheduleInPhase(d.Clock.Now()+event.For, func() {
		d.queueMoves(returns)
		d.unfinishedFaultCount--
	})
}

func (d *Driver) queueMoves(moves []checker.Move) {
	batches := make([][]checker.Move, len(d.positionFeeds))
	for _, move := range moves {
		site := d.scenario.Nodes[move.Node].SiteIndex
		batches[site] = append(batches[site], move)
		d.zones[move.Node] = move.Zone
	}
	for site, batch := range batches {
		if len(batch) > 0 && d.HasSite(site) {
			d.unfinishedFaultCount += len(batch)
			d.queueBatch(site, batch)
		}
	}
}

func (d *Driver) queueBatch(site int, batch []checker.Move) {
	feed := &d.positionFeeds[site]
	feed.batches = append(feed.batches, batch)
	if len(feed.batches) == 1 {
		d.sendMoves(site)
	}
}

// renewPositions runs the plan's position feed.
func (d *Driver) renewPositions() {
	const reportsPerTTL = 4
	planned, now := d.plan.PositionFeed, d.Clock.Now()
	if planned.TTL == 0 {
		return
	}
	for site := range d.positionFeeds {
		if d.HasSite(site) && len(d.positionFeeds[site].batches) == 0 && (now < planned.SilentFrom || now >= planned.SilentUntil) {
			d.queueBatch(site, nil)
		}
	}
	d.scheduleInPhase(now+planned.TTL/reportsPerTTL, d.renewPositions)
}

// buildBatch returns the request for the first waiting batch of a site. That of a position feed has all robots.
func (d *Driver) buildBatch(site int, ticket string) PositionBatch {
	feed := &d.positionFeeds[site]
	feed.callCount++
	batch := PositionBatch{Positions: map[string][]string{}, Ticket: ticket, CallNumber: feed.callCount, TTL: d.plan.PositionFeed.TTL}
	batch.Lookahead, batch.hasEveryRobot = d.plan.PositionFeed.Lookahead, feed.needsEveryRobot
	if d.plan.PositionFeed.HasDrivingRobots() {
		d.measureVehicles(site, batch.Positions)
		return batch
	}
	for _, node := range d.scenario.ListSiteNodes(site) {
		hasMoved := slices.ContainsFunc(feed.batches[0], func(move checker.Move) bool { return move.Node == node.Index })
		if hasMoved || (batch.TTL > 0 || feed.needsEveryRobot) && node.IsRobot() {
			batch.Positions[node.Name] = []string{d.scenario.Sites[site].Zones[d.reportedZones[node.Index]]}
		}
	}
	return batch
}

// recordMove records a move of the batch in flight, which starts now.
func (d *Driver) recordMove(site int, move checker.Move) {
	feed := &d.positionFeeds[site]
	move.Interval = checker.Interval{Start: d.Clock.Now(), End: checker.Never}
	feed.unacknowledgedMoves, d.records.Moves = append(feed.unacknowledgedMoves, len(d.records.Moves)), append(d.records.Moves, move)
}

// sendMoves sends the first waiting batch of a site until it is acknowledged.
func (d *Driver) sendMoves(site int) {
	feed, reportIndex := &d.positionFeeds[site], len(d.records.PositionReports)
	unacknowledged, hasTTL := checker.Interval{Start: d.Clock.Now(), End: checker.Never}, d.plan.PositionFeed.TTL > 0
	for _, move := range feed.batches[0] {
		d.reportedZones[move.Node] = move.Zone
		d.recordMove(site, move)
	}
	if hasTTL {
		d.records.PositionReports = append(d.records.PositionReports, checker.PositionReport{Interval: unacknowledged, Site: site})
	}
	d.reportPositions(site, func(ticketAt time.Duration, hasLostCall bool, err error) {
		d.recordError("move", err)
		for _, index := range feed.unacknowledgedMoves {
			move := &d.records.Moves[index]
			if move.HasLostCall = hasLostCall; err == nil {
				move.End = d.Clock.Now()
			}
		}
		if hasTTL {
			report := &d.records.PositionReports[reportIndex]
			report.End, report.TicketAt = d.Clock.Now(), ticketAt
		}
		d.unfinishedFaultCount -= len(feed.batches[0])
		feed.batches, feed.unacknowledgedMoves = feed.batches[1:], nil
		if len(feed.batches) > 0 {
			d.sendMoves(site)
		}
	})
}

// reportPositions takes a ticket, and then sends the first waiting batch of a site until it has a definite answer.
// hasLostCall means that a call has ended without one.
func (d *Driver) reportPositions(site int, done func(ticketAt time.Duration, hasLostCall bool, err error)) {
	hasLostCall := false
	var takeTicket func()
	var send func(batch PositionBatch, ticketAt time.Duration)
	takeTicket = func() {
		d.API.GetTicket(d.drawRoute(site), site, func(ticket string, err error) {
			switch {
			case d.phase != phaseLoad:
			case err != nil:
				d.scheduleInPhase(d.Clock.Now()+retryDelay, takeTicket)
			default:
				send(d.buildBatch(site, ticket), d.Clock.Now())
			}
		})
	}
	send = func(batch PositionBatch, ticketAt time.Duration) {
		feed := &d.positionFeeds[site]
		d.API.SetPositions(d.drawRoute(site), site, batch, func(err error) {
			rejection, _ := errors.AsType[*Rejection](err)
			switch {
			case d.phase != phaseLoad:
			case d.shouldRetry(err, func() { send(batch, ticketAt) }):
				hasLostCall = true
			case rejection != nil && (rejection.IsTicketRefused || batch.TTL > 0):
				d.scheduleInPhase(d.Clock.Now()+retryDelay, takeTicket)
			default:
				feed.needsEveryRobot = feed.needsEveryRobot && !batch.hasEveryRobot
				d.delayPreviousReport(site, batch)
				done(ticketAt, hasLostCall, err)
			}
		})
	}
	takeTicket()
}

// delayPreviousReport follows the answer to latest. It may send the report before that again, as a new call with its
// old ticket: always after a move, which the report contradicts, and otherwise now and then.
func (d *Driver) delayPreviousReport(site int, latest PositionBatch) {
	const meanReportCount = 16
	feed := &d.positionFeeds[site]
	outdated := feed.acknowledged
	feed.acknowledged = latest
	if d.plan.MaxCallDelay == 0 || outdated.TTL == 0 || len(feed.batches[0]) == 0 && d.random.IntN(meanReportCount) != 0 {
		return
	}
	feed.callCount++
	outdated.CallNumber = feed.callCount
	delay := time.Duration(d.random.Int64N(int64(min(d.plan.MaxCallDelay, 2*outdated.TTL))))
	d.scheduleInPhase(d.Clock.Now()+delay, func() {
		index := len(d.records.OutdatedReports)
		d.records.OutdatedReports = append(d.records.OutdatedReports, checker.PositionReport{
			Interval: checker.Interval{Start: d.Clock.Now(), End: checker.Never}, Site: site,
		})
		d.API.SetPositions(d.drawRoute(site), site, outdated, func(err error) {
			if _, isRejection := errors.AsType[*Rejection](err); err == nil || isRejection {
				d.records.OutdatedReports[index].End = d.Clock.Now()
			}
		})
	})
}

// removeMember repeats the removal with the given index in the records until it has a definite answer.
func (d *Driver) removeMember(node, index int) {
	d.API.RemoveMember(d.drawRoute(d.scenario.Nodes[node].SiteIndex), node, func(err error) {
		if d.phase != phaseLoad || d.shouldRetry(err, func() { d.removeMember(node, index) }) {
			return
		}
		d.unfinishedFaultCount--
		fault := &d.records.Faults[index]
		if rejection, isRejection := errors.AsType[*Rejection](err); isRejection && !rejection.IsMissing {
			// The ledger refuses a removal that would cost its quorum, and the fault then touches no node.
			fault.Nodes = nil
		}
		fault.AppliedAt = d.Clock.Now()
	})
}
