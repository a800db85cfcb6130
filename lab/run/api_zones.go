package run

import (
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/lab/load"
)

func (a *httpAPI) CloseZone(route load.Route, closure *load.ClosureRequest, done func(string, error)) {
	gateways := a.getClient(route)
	startCall(a.loop, func() (string, error) {
		result, err := gateways.CloseZone(a.loop.ctx, client.Closure{
			Site: closure.Site, Zone: closure.Zone, Holder: closure.Holder, Reason: closure.Reason, Payload: closure.Payload, ContentType: closure.ContentType,
		})
		if err != nil {
			return "", convertError(err)
		}
		return result.ClosureID, nil
	}, done)
}

func (a *httpAPI) ReleaseZone(route load.Route, holding load.Holding, closureID string, done func(error)) {
	gateways, release := a.getClient(route), client.Release{Site: holding.Site, Zone: holding.Zone, Holder: holding.Holder, ClosureID: closureID}
	a.loop.startAction(func() error { return convertError(gateways.ReleaseZone(a.loop.ctx, release)) }, done)
}

func (a *httpAPI) GetZoneClearance(route load.Route, site, zone string, wait time.Duration, done func(bool, error)) {
	gateways := a.getClient(route)
	startCall(a.loop, func() (isClear bool, err error) {
		var clearance *client.Clearance
		if wait > 0 {
			clearance, err = gateways.WaitForZoneClearance(a.loop.ctx, site, zone, client.LevelDelivered, wait)
		} else {
			clearance, err = gateways.GetZoneClearance(a.loop.ctx, site, zone, client.LevelDelivered)
		}
		return err == nil && clearance.Clear, convertError(err)
	}, done)
}
