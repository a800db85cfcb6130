package load

import (
	"errors"

	"github.com/kernwick/kernwick/internal/lab/checker"
	"github.com/kernwick/kernwick/internal/lab/scenario"
)

// positionFeed sends the moves of one site in order, one batch at a time.
type positionFeed struct {
	// batches are waiting. The first one is in flight.
	batches        [][]checker.Move
	sourceSequence uint64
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
		if len(batch) == 0 || !d.HasSite(site) {
			continue
		}
		d.unfinishedFaultCount++
		feed := &d.positionFeeds[site]
		if feed.batches = append(feed.batches, batch); len(feed.batches) == 1 {
			d.sendMoves(site)
		}
	}
}

// sendMoves sends the first waiting batch of a site until it is acknowledged.
func (d *Driver) sendMoves(site int) {
	feed, firstRecord := &d.positionFeeds[site], len(d.records.Moves)
	feed.sourceSequence++
	positions := map[string][]string{}
	for _, move := range feed.batches[0] {
		positions[d.scenario.Nodes[move.Node].Name] = []string{d.scenario.Sites[site].Zones[move.Zone]}
		move.Interval = checker.Interval{Start: d.Clock.Now(), End: checker.Never}
		d.records.Moves = append(d.records.Moves, move)
	}
	var send func()
	send = func() {
		d.API.SetPositions(d.drawRoute(site), site, positions, feed.sourceSequence, func(err error) {
			if d.phase != phaseLoad || d.shouldRetry(err, send) {
				return
			}
			if d.recordError("move", err); err == nil {
				for offset := range feed.batches[0] {
					d.records.Moves[firstRecord+offset].End = d.Clock.Now()
				}
			}
			d.unfinishedFaultCount--
			if feed.batches = feed.batches[1:]; len(feed.batches) > 0 {
				d.sendMoves(site)
			}
		})
	}
	send()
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
