package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/tools/fault-check/record"
)

// maxCopyDelay exceeds the longest pause of a gateway.
const maxCopyDelay = 15 * time.Second

func (l *load) reportPositions(ctx context.Context, api *client.Client, site string, robotZones map[string][]string) {
	ttl := client.TTL(record.ParametersBySite[site].PositionTTL)
	call := retryCall(ctx, func() error {
		_, err := api.MeasurePositions(ctx, site, func(context.Context) (client.Positions, error) {
			return client.Positions{Positions: robotZones, TTL: &ttl}, nil
		})
		if errors.Is(err, client.ErrOutcomeUnknown) {
			now := record.GetTime()
			l.writeEvent(record.Event{Period: &record.Period{Interval: record.Interval{Start: now, End: now + maxCopyDelay}, Kind: record.PeriodLateReport, Node: site}})
		}
		return err
	})
	l.writeEvent(record.Event{Positions: &record.Positions{Interval: call, Site: site, Zones: robotZones}})
}

// moveRobots is the position feed. A robot may be in two zones or in an unknown one, and the feed sometimes stops for longer than its ttl.
func (l *load) moveRobots(ctx context.Context, api *client.Client, site string, robotZones map[string][]string) {
	for index := 1; l.continueAfter(ctx, 300*time.Millisecond); index++ {
		if index%150 == 0 {
			sleepFor(ctx, 2*record.ParametersBySite[site].PositionTTL)
		}
		name, destination := drawElement(record.SelectNames(site, record.ClassRobot)), drawElement(record.Zones)
		if index%5 == 0 {
			robotZones[name] = drawElement([][]string{{}, slices.Compact(append(robotZones[name], destination))})
			l.reportPositions(ctx, api, site, robotZones)
			sleepFor(ctx, 100*time.Millisecond)
		}
		robotZones[name] = []string{destination}
		l.reportPositions(ctx, api, site, robotZones)
	}
}

func (l *load) cycleClosure(ctx context.Context, site, zone, holder string) {
	api, release := l.newClient(site), client.Release{Site: site, Zone: zone, Holder: holder}
	for l.continueAfter(ctx, rand.N(10*time.Second)) {
		closure, staleRelease := record.Closure{Site: site, Zone: zone, Holder: holder}, release
		closure.Close = retryCall(ctx, func() error {
			result, err := api.CloseZone(ctx, client.Closure{Site: site, Zone: zone, Holder: holder})
			if err == nil {
				release.ClosureID, closure.ID = result.ClosureID, result.ClosureID
			}
			return err
		})
		if staleRelease.ClosureID != "" {
			closure.StaleReleaseCode = http.StatusOK
			if err := api.ReleaseZone(ctx, staleRelease); err != nil {
				closure.StaleReleaseCode = getRejectionCode(err)
			}
		}
		sleepFor(ctx, rand.N(7*time.Second))
		closure.Release = retryCall(ctx, func() error {
			err := api.ReleaseZone(ctx, release)
			if getRejectionCode(err) == http.StatusPreconditionFailed {
				return nil // An earlier attempt has taken effect.
			}
			return err
		})
		l.writeEvent(record.Event{Closure: &closure})
	}
}

var levels = []client.Level{client.LevelDelivered, client.LevelApplied}

func (l *load) readClearances(ctx context.Context, api *client.Client) {
	for l.continueAfter(ctx, 30*time.Millisecond) {
		site, zone, level, start := drawElement(record.Sites), drawElement(record.Zones), drawElement(levels), record.GetTime()
		if answer, err := api.GetZoneClearance(ctx, site, zone, level); err == nil {
			l.writeEvent(record.Event{Clearance: &record.Clearance{Interval: record.EndInterval(start), Site: site, Zone: zone, Level: level, Answer: answer}})
		}
	}
}

// watchClearance records each clear event that the Go client yields, which must still be valid.
func (l *load) watchClearance(ctx context.Context, site, zone string) {
	ctx, cancel := context.WithTimeout(ctx, l.start+l.loadDuration-record.GetTime())
	defer cancel()
	for answer, err := range l.newClient("").WatchZoneClearance(ctx, site, zone, client.LevelApplied) {
		if err == nil && answer.Clear {
			l.writeEvent(record.Event{Clearance: &record.Clearance{Interval: record.EndInterval(record.GetTime() - maxEventValidity), IsStartEstimated: true,
				Site: site, Zone: zone, Level: client.LevelApplied, Answer: answer}})
		}
	}
}
