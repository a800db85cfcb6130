package run

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/lab/load"
)

// watchSites acts as the operator of each site that this machine drives: it recovers the site, and driver resumes it.
func (e *execution) watchSites(driver *load.Driver, api *httpAPI) {
	for index, site := range e.scenario.Sites {
		if !e.share.HasSite(index) {
			continue
		}
		handleRecovery := func(servingAt time.Time) {
			e.loop.runCallback(func() {
				fmt.Fprintf(e.progress, "%4.0f s: the operator has recovered site %s\n", e.loop.Now().Seconds(), site.Name)
				driver.ResumeSite(api, index, servingAt.Sub(e.loop.startedAt))
			})
		}
		e.loop.startAction(func() error { return e.cluster.WatchSite(e.loop.ctx, site.Name, handleRecovery) }, func(err error) {
			e.errs = append(e.errs, err)
		})
	}
}

func (a *httpAPI) DisablePositionLapse(route load.Route, site int, done func(error)) {
	gateways, name := a.getClient(route), a.scenario.Sites[site].Name
	a.loop.startAction(func() error {
		settings, err := gateways.GetSettings(a.loop.ctx, name)
		if err == nil {
			settings.PositionsNeverLapse = true
			_, err = gateways.SetSettings(a.loop.ctx, name, *settings)
		}
		return convertError(err)
	}, done)
}

func (a *httpAPI) GetHold(route load.Route, site int, done func(*load.Hold, error)) {
	gateways, name := a.getClient(route), a.scenario.Sites[site].Name
	startCall(a.loop, func() (*load.Hold, error) {
		status, err := gateways.GetSite(a.loop.ctx, name)
		switch {
		case err != nil || status.Phase == client.PhaseServing:
			return nil, convertError(err)
		case status.Hold == nil:
			return nil, fmt.Errorf("site %s has phase %q, expected held or serving", name, status.Phase)
		}
		return &load.Hold{
			AwaitedRobots: slices.Concat(status.Hold.UnmarkedRobots, status.Hold.UnpositionedRobots),
			RemainingWait: time.Duration(status.Hold.RemainingWait),
		}, nil
	}, done)
}

func (a *httpAPI) ResumeSite(route load.Route, site int, absent []string, done func(error)) {
	gateways, name := a.getClient(route), a.scenario.Sites[site].Name
	a.loop.startAction(func() error {
		ticket, err := gateways.GetTicket(a.loop.ctx, name)
		if err == nil {
			err = gateways.ResumeSite(a.loop.ctx, name, client.Resumption{Absent: absent, Ticket: ticket})
		}
		return convertError(err)
	}, done)
}
