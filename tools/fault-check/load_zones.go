package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/kernwick/kernwick/client"
)

func (l *load) reportPositions(ctx context.Context, api *client.Client, site string, robotZones map[string][]string) {
	ttl := client.TTL(positionTTL)
	call := retryCall(ctx, func() error {
		_, err := api.MeasurePositions(ctx, site, func(context.Context) (client.Positions, error) {
			return client.Positions{Positions: robotZones, TTL: &ttl}, nil
		})
		return err
	})
	l.writeEvent(event{Positions: &positions{call, site, robotZones}})
}

// moveRobots is the position feed. It sometimes stops for longer than positionTTL.
func (l *load) moveRobots(ctx context.Context, api *client.Client, site string, robotZones map[string][]string) {
	for index := 1; l.continueAfter(ctx, 300*time.Millisecond); index++ {
		if index%150 == 0 {
			sleepFor(ctx, 2*positionTTL)
		}
		robotZones[drawElement(selectNames(site, "robot"))] = []string{drawElement(zones)}
		l.reportPositions(ctx, api, site, robotZones)
	}
}

func (l *load) cycleClosure(ctx context.Context, site, zone, holder string) {
	api, release := l.newClient(site), client.Release{Site: site, Zone: zone, Holder: holder}
	for l.continueAfter(ctx, rand.N(10*time.Second)) {
		record, staleRelease := closure{Site: site, Zone: zone}, release
		record.Close = retryCall(ctx, func() error {
			result, err := api.CloseZone(ctx, client.Closure{Site: site, Zone: zone, Holder: holder})
			if err == nil {
				release.ClosureID = result.ClosureID
			}
			return err
		})
		if staleRelease.ClosureID != "" {
			record.StaleReleaseCode = http.StatusOK
			if err := api.ReleaseZone(ctx, staleRelease); err != nil {
				record.StaleReleaseCode = getRejectionCode(err)
			}
		}
		sleepFor(ctx, rand.N(7*time.Second))
		record.Release = retryCall(ctx, func() error {
			err := api.ReleaseZone(ctx, release)
			if getRejectionCode(err) == http.StatusPreconditionFailed {
				return nil // An earlier attempt has taken effect.
			}
			return err
		})
		l.writeEvent(event{Closure: &record})
	}
}

func (l *load) readClearances(ctx context.Context, api *client.Client) {
	for l.continueAfter(ctx, 30*time.Millisecond) {
		site, level, start := drawElement(sites), drawElement([]client.Level{client.LevelDelivered, client.LevelApplied}), getTime()
		answer, err := api.GetZoneClearance(ctx, site, drawElement(zones), level)
		if err == nil {
			answer.Holders = nil
			l.writeEvent(event{Clearance: &clearance{endInterval(start), site, level, answer}})
		}
	}
}

// watchClearance records each clear event of a stream. An event is valid for at most 1 s from the ledger's read.
func (l *load) watchClearance(ctx context.Context, site, zone string) {
	ctx, cancel := context.WithTimeout(ctx, l.start+l.loadDuration-getTime())
	defer cancel()
	for answer, err := range l.newClient("").WatchZoneClearance(ctx, site, zone, client.LevelApplied) {
		if err == nil && answer.Clear {
			l.writeEvent(event{Clearance: &clearance{endInterval(getTime() - time.Second), site, client.LevelApplied, answer}})
		}
	}
}
