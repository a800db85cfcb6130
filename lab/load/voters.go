package load

import (
	"slices"

	"github.com/kernwick/kernwick/lab/checker"
	"github.com/kernwick/kernwick/lab/scenario"
)

func (d *Driver) scheduleVoterChanges() {
	for index, change := range d.plan.VoterChanges {
		d.unfinishedFaultCount++
		d.records.VoterChanges = append(d.records.VoterChanges, checker.VoterChange{
			Interval: checker.Interval{Start: change.At, End: checker.Never}, Site: change.Site, Voters: change.Voters,
		})
		d.scheduleInPhase(change.At, func() { d.changeVoters(&change, index) })
	}
}

// changeVoters repeats the change with the given index in the records until it has a definite answer.
func (d *Driver) changeVoters(change *scenario.VoterChange, index int) {
	d.VoterAPI.SetVoters(d.drawRoute(change.Site), change.Site, change.Voters, func(err error) {
		if d.phase == phaseLoad && !d.shouldRetry(err, func() { d.changeVoters(change, index) }) {
			d.recordError("change the voters", err)
			d.waitForVoters(change, index)
		}
	})
}

func (d *Driver) waitForVoters(change *scenario.VoterChange, index int) {
	d.VoterAPI.ListVoters(d.drawRoute(change.Site), change.Site, func(hasCaughtUp map[int]bool, _ error) {
		if d.phase != phaseLoad {
			return
		}
		if len(hasCaughtUp) != len(change.Voters) || slices.ContainsFunc(change.Voters, func(voter int) bool { return !hasCaughtUp[voter] }) {
			d.scheduleInPhase(d.Clock.Now()+pollInterval, func() { d.waitForVoters(change, index) })
			return
		}
		d.records.VoterChanges[index].End = d.Clock.Now()
		if change.NextFault == nil {
			d.unfinishedFaultCount--
		} else {
			d.startFault(change.NextFault, change.NextFault.Nodes)
		}
	})
}
