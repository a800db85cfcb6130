package sim

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/hedge"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/lab/load"
)

func (a *engineAPI) CloseZone(route load.Route, closure *load.ClosureRequest, done func(string, error)) {
	a.sendRequest(route, closure.Site, protocol.Request{Operation: &protocol.CloseZone{
		Zone: closure.Zone, Holder: closure.Holder, Reason: closure.Reason,
		Payload: protocol.ZonePayload{ContentType: closure.ContentType, Data: closure.Payload},
	}}, func(response *protocol.Response, err error) {
		a.sim.logger.Debug("zone closed", "holding", closure.Holding, "error", err)
		if err != nil {
			done("", err)
			return
		}
		done(response.ClosureID, nil)
	})
}

func (a *engineAPI) ReleaseZone(route load.Route, holding load.Holding, closureID string, done func(error)) {
	release := &protocol.ReleaseZone{Zone: holding.Zone, Holder: holding.Holder, ClosureID: closureID}
	a.sendRequest(route, holding.Site, protocol.Request{Operation: release}, func(_ *protocol.Response, err error) {
		a.sim.logger.Debug("zone released", "holding", holding, "error", err)
		done(err)
	})
}

func (a *engineAPI) GetZoneClearance(route load.Route, site, zone string, wait time.Duration, done func(bool, error)) {
	query := &protocol.ClearanceQuery{Zone: zone, Watch: wait > 0}
	var started *call
	started = a.openStream(route, site, protocol.Request{Operation: query}, func(response *protocol.Response, err error) bool {
		isClear := err == nil && response.Clearance.Clear
		if query.Watch && err == nil && !isClear {
			started.expectHeartbeat()
			return true
		}
		done(isClear, err)
		return false
	})
	if query.Watch {
		a.sim.scheduleAfter(wait, func() {
			if !started.isDone {
				started.finishCall()
				done(false, nil)
			}
		})
	}
}

// expectHeartbeat ends the stream unless another response arrives within clearanceSilenceTimeout.
func (c *call) expectHeartbeat() {
	stream, responseCount := c.stream, c.stream.responseCount
	c.sim.scheduleAfter(clearanceSilenceTimeout, func() {
		if stream.responseCount == responseCount {
			stream.failAttempt(hedge.Failure{})
		}
	})
}
