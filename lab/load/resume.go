package load

import (
	"time"

	"github.com/kernwick/kernwick/lab/checker"
)

// Hold is what a held site needs before it can resume.
type Hold struct {
	// AwaitedRobots lack the marker or a position.
	AwaitedRobots []string
	RemainingWait time.Duration
}

// OperatorAPI is what an operator uses after a recovery.
type OperatorAPI interface {
	// DisablePositionLapse restores the lab's setting, which a recovery resets.
	DisablePositionLapse(route Route, site int, done func(error))
	// GetHold returns nil unless the site is held.
	GetHold(route Route, site int, done func(*Hold, error))
	ResumeSite(route Route, site int, absent []string, done func(error))
}

// ResumeSite follows the runbook after a recovery of site, which had no ledger from neededAt on: it restores the
// settings, has every position reported, waits for the robots, and resumes. It closes no zone again, because no scenario
// may lose a closure.
func (d *Driver) ResumeSite(api OperatorAPI, site int, neededAt time.Duration) {
	d.unfinishedFaultCount++ // The drain waits for the resume.
	var restoreSettings func()
	restoreSettings = func() {
		api.DisablePositionLapse(d.drawRoute(site), site, func(err error) {
			switch {
			case d.phase == phaseFinished:
			case err != nil:
				d.Clock.Schedule(d.Clock.Now()+retryDelay, restoreSettings)
			default:
				d.endHold(api, site, neededAt)
			}
		})
	}
	restoreSettings()
}

// endHold records the recovery of site, and resumes it as soon as its hold allows that.
func (d *Driver) endHold(api OperatorAPI, site int, neededAt time.Duration) {
	index, recoveredAt := len(d.records.Recoveries), d.Clock.Now()
	d.records.Recoveries = append(d.records.Recoveries, checker.Recovery{
		Site: site, Outage: checker.Interval{Start: neededAt, End: recoveredAt},
		Resume: checker.Interval{Start: checker.Never, End: checker.Never},
	})
	d.positionFeeds[site].needsEveryRobot = true
	d.queueBatch(site, nil)
	var inspect func()
	inspect = func() {
		api.GetHold(d.drawRoute(site), site, func(hold *Hold, err error) {
			resume, now := &d.records.Recoveries[index].Resume, d.Clock.Now()
			switch {
			case d.phase == phaseFinished:
			case err == nil && hold == nil:
				resume.End = now
				d.unfinishedFaultCount--
			case err != nil || d.positionFeeds[site].needsEveryRobot || hold.RemainingWait > 0,
				len(hold.AwaitedRobots) > 0 && now < recoveredAt+absenceTimeout:
				d.Clock.Schedule(now+retryDelay, inspect)
			default:
				resume.Start = min(resume.Start, now)
				api.ResumeSite(d.drawRoute(site), site, hold.AwaitedRobots, func(error) { inspect() })
			}
		})
	}
	inspect()
}
