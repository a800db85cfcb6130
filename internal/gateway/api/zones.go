package api

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/convert"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// getZoneSite returns the authorized site in the path, or the first error in the
// query, so handlers call it after they have read their parameters.
func (x *exchange) getZoneSite() (string, error) {
	_, err := x.getSiteRoster()
	return x.request.PathValue("site"), cmp.Or(err, x.query.err)
}

func (x *exchange) parseZoneClearanceQuery() protocol.ClearanceQuery {
	return protocol.ClearanceQuery{Zone: x.request.PathValue("zone"), Level: x.query.getLevel()}
}

// commitZoneChange reads the body into payload, which is a field of request, and sends request to the site in the path.
func (x *exchange) commitZoneChange(request *protocol.Request, payload *protocol.ZonePayload) (*protocol.Response, error) {
	site, err := x.getZoneSite()
	if err != nil {
		return nil, err
	}
	body, release, err := x.readBody(pool(message.Safety), client.MaxZonePayloadBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	if len(body) > 0 {
		*payload = protocol.ZonePayload{ContentType: x.getPayloadContentType(), Data: body}
	}
	response, err := x.callLedger(site, request, ledgerTimeout)
	// The ledger has no code for a closure that belongs to another token.
	if problem, _ := errors.AsType[*client.Problem](err); problem != nil && problem.Status == http.StatusConflict && problem.Parameter == "holder" {
		problem.Status, problem.Title = http.StatusForbidden, http.StatusText(http.StatusForbidden)
	}
	return response, err
}

func (x *exchange) closeZone() error {
	wait, query := x.query.getWait(), x.parseZoneClearanceQuery()
	closure := &protocol.CloseZone{
		Zone: query.Zone, Holder: x.request.PathValue("holder"), Reason: x.query.values.Get("reason"), IsAdministrator: x.claims.AllowsAction(token.Admin),
	}
	response, err := x.commitZoneChange(&protocol.Request{Operation: closure}, &closure.Payload)
	if err != nil {
		return err
	}
	x.closureID = response.ClosureID
	result := client.ClosureResult{ClosureID: response.ClosureID, Clearance: *x.readHolderClearance(query, wait)}
	if wait == nil {
		return writeJSON(x, http.StatusAccepted, result)
	}
	return writeJSON(x, selectStatusCode(result.Clear), result)
}

// readHolderClearance never fails, because the closure is committed and the caller needs its ID. The zone is
// not clear for a closure that has been released or replaced meanwhile, since the other holders may reopen it at any time.
func (x *exchange) readHolderClearance(query protocol.ClearanceQuery, wait *time.Duration) *client.Clearance {
	clearance, err := x.readClearance(query, wait)
	if err != nil {
		return newSilentClearance(query.Zone)
	}
	return clearance
}

func (x *exchange) releaseZone() error {
	release := &protocol.ReleaseZone{
		Zone: x.request.PathValue("zone"), Holder: x.request.PathValue("holder"), ClosureID: x.query.getText("closure_id"),
		IsAdministrator: x.claims.AllowsAction(token.Admin),
	}
	x.query.requireParameters("closure_id")
	if _, err := x.commitZoneChange(&protocol.Request{Operation: release}, &release.Payload); err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, struct{}{})
}

func (x *exchange) getZoneClearance() error {
	wait, query := x.query.getWait(), x.parseZoneClearanceQuery()
	if _, err := x.getZoneSite(); err != nil {
		return err
	}
	clearance, err := x.readClearance(query, wait)
	if err != nil {
		return err
	}
	return writeJSON(x, selectStatusCode(clearance.Clear), clearance)
}

func (x *exchange) streamZoneClearance() error {
	query := x.parseZoneClearanceQuery()
	if _, err := x.getZoneSite(); err != nil {
		return err
	}
	return x.serveClearanceStream(query)
}

func (x *exchange) listZones() error {
	query := &protocol.ZonesQuery{Level: x.query.getLevel(), AcceptsPackedList: true}
	site, err := x.getZoneSite()
	if err != nil {
		return err
	}
	response, err := x.callLedger(site, &protocol.Request{Operation: query}, ledgerTimeout)
	if err != nil {
		return err
	}
	return writeJSON(x, http.StatusOK, convert.Zones(response.Zones))
}

func (x *exchange) streamZones() error {
	query := &protocol.ZonesQuery{Level: x.query.getLevel(), Watch: true, AcceptsPackedList: true}
	site, err := x.getZoneSite()
	if err != nil {
		return err
	}
	stream := newEventStream(x)
	return stream.finishStream(x.watchValidResponses(stream.startWatch(), site, protocol.Request{Operation: query}, stream.sendZones))
}

func (s *eventStream) sendZones(response *protocol.Response, validFrom time.Time) (keepGoing bool) {
	event, name := convert.Zones(response.Zones), client.EventZones
	event.ValidForMillis, event.ElapsedMillis = response.Zones.ValidFor.Milliseconds(), s.getElapsedMillis(validFrom)
	event.History = s.answerTicket.formatHistory()
	if response.Zones.IsHeartbeat {
		name = client.EventHeartbeat
	}
	appendEvent(s, name, event)
	return s.flushRenewal(response.Zones.ValidFor)
}
