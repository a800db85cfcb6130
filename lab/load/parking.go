package load

import (
	"errors"
	"slices"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

// parkRobot parks node for the length of event. A robot whose earlier park has not ended is left as it is.
func (d *Driver) parkRobot(event *scenario.FaultEvent, node int) {
	if d.isParked[node] {
		return
	}
	d.isParked[node] = true
	d.unfinishedFaultCount++
	index := d.addFault(event, []int{node})
	d.changeParking(node, true, func(err error) {
		if err == nil {
			d.records.Faults[index].AppliedAt = d.Clock.Now()
		}
		if event.For == 0 {
			d.unfinishedFaultCount--
			return
		}
		d.scheduleInPhase(d.records.Faults[index].Start+event.For, func() {
			d.records.Faults[index].UndoneAt = d.Clock.Now()
			d.changeParking(node, false, func(err error) {
				if err == nil {
					d.records.Faults[index].End, d.isParked[node] = d.Clock.Now(), false
				}
				d.unfinishedFaultCount--
			})
		})
	})
}

// changeParking repeats the request until it has a definite answer. Only a removed robot may be refused.
func (d *Driver) changeParking(node int, isParked bool, done func(error)) {
	d.API.SetParked(d.drawRoute(d.scenario.Nodes[node].SiteIndex), node, isParked, func(err error) {
		retry := func() { d.changeParking(node, isParked, done) }
		rejection, _ := errors.AsType[*Rejection](err)
		switch {
		case d.phase != phaseLoad || d.shouldRetry(err, retry):
		case rejection != nil && rejection.IsTicketRefused:
			d.scheduleInPhase(d.Clock.Now()+retryDelay, retry)
		default:
			if !slices.ContainsFunc(d.records.Faults, func(fault checker.Fault) bool {
				return fault.Action == scenario.ActionRemove && slices.Contains(fault.Nodes, node)
			}) {
				d.recordError("change a parking", err)
			}
			done(err)
		}
	})
}
