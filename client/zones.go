package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"
	"time"
)

// CloseZone returns once the closure is committed. It stands until ReleaseZone. After ErrOutcomeUnknown, the
// next change of that holder and zone first cancels this one, so that a delayed copy cannot take effect after it.
func (c *Client) CloseZone(ctx context.Context, closure Closure) (*ClosureResult, error) {
	if err := checkZoneChange("reason", closure.Reason, closure.ContentType, closure.Payload); err != nil {
		return nil, err
	}
	path := buildClosurePath(closure.Site, closure.Zone, closure.Holder)
	request := newRequest(http.MethodPut, buildLevelQuery(closure.Level).setText("reason", closure.Reason), path...)
	request.body, request.contentType = closure.Payload, closure.ContentType
	return sendZoneChange[ClosureResult](ctx, c, closure.Site, path, request)
}

// ReleaseZone returns once the release is committed. It fails with status 412 unless release.ClosureID is the holder's latest.
// After ErrOutcomeUnknown, an equal call on the same Client returns the outcome of the earlier one.
func (c *Client) ReleaseZone(ctx context.Context, release Release) error {
	if err := checkZoneChange("closure_id", release.ClosureID, release.ContentType, release.Payload); err != nil {
		return err
	}
	path := buildClosurePath(release.Site, release.Zone, release.Holder)
	request := newRequest(http.MethodDelete, query{}.setText("closure_id", release.ClosureID), path...)
	request.body, request.contentType, request.isRepeatable = release.Payload, release.ContentType, true
	request.identity = callIdentity{scopeName: request.target}
	_, err := sendZoneChange[struct{}](ctx, c, release.Site, path, request)
	return err
}

// sendZoneChange sends a close or a release of the closure at path.
func sendZoneChange[T any](ctx context.Context, client *Client, site string, path []string, change *request) (*T, error) {
	change.ticketSite, change.maxRenewalAge, change.isIdempotent = site, maxUnpurgedCallAge, true
	return sendMutation[T](ctx, client, strings.Join(path, "/"), change)
}

// GetZoneClearance asks whether zone is closed and every robot in it has confirmed that at level, now.
func (c *Client) GetZoneClearance(ctx context.Context, site, zone string, level Level) (*Clearance, error) {
	return callAPI[Clearance](ctx, c, newRequest(http.MethodGet, buildLevelQuery(level), "sites", site, "zones", zone, "clearance"))
}

// WaitForZoneClearance returns the clearance once it is clear or, as it then is, after timeout.
func (c *Client) WaitForZoneClearance(ctx context.Context, site, zone string, level Level, timeout time.Duration) (*Clearance, error) {
	return waitForClearance(ctx, timeout,
		func(ctx context.Context) iter.Seq2[*Clearance, error] {
			return c.WatchZoneClearance(ctx, site, zone, level)
		},
		func(ctx context.Context) (*Clearance, error) { return c.GetZoneClearance(ctx, site, zone, level) })
}

// WatchZoneClearance is WatchClearance for a zone. It also yields each change of the holders, and ends only with an error.
func (c *Client) WatchZoneClearance(ctx context.Context, site, zone string, level Level) iter.Seq2[*Clearance, error] {
	return c.watchClearance(ctx, newRequest(http.MethodGet, buildLevelQuery(level), "sites", site, "zones", zone, "clearance", "events"))
}

// ListZones returns every declared zone of site with its holders and its clearance.
func (c *Client) ListZones(ctx context.Context, site string, level Level) (*ZoneStates, error) {
	return callAPI[ZoneStates](ctx, c, newRequest(http.MethodGet, buildLevelQuery(level), "sites", site, "zones"))
}

// WatchZones yields the zones of site and each change. Whenever no gateway renews them in time,
// it yields the last known holders with every zone not clear, and with CauseSilence.
func (c *Client) WatchZones(ctx context.Context, site string, level Level) iter.Seq2[*ZoneStates, error] {
	return watchValidity(ctx, c, newRequest(http.MethodGet, buildLevelQuery(level), "sites", site, "zones", "events"), validityRules[ZoneStates]{
		eventNames: []string{EventZones, EventHeartbeat},
		getPeriod:  func(states *ZoneStates) (int64, int64) { return states.ElapsedMillis, states.ValidForMillis },
		getHistory: func(states *ZoneStates) string { return states.History },
		lapse:      lapseZones,
		isSame: func(a, b *ZoneStates) bool {
			return slices.EqualFunc(a.Zones, b.Zones, func(a, b ZoneState) bool { return isSameClearance(&a.Clearance, &b.Clearance) })
		},
	})
}

func lapseZones(latest *ZoneStates) *ZoneStates {
	lapsed := &ZoneStates{Zones: []ZoneState{}}
	if latest == nil {
		return lapsed
	}
	for _, zone := range latest.Zones {
		zone.Clearance = Clearance{Zone: zone.Zone, Holders: zone.Holders, Cause: CauseSilence, Blocking: []Blocker{}}
		lapsed.Zones = append(lapsed.Zones, zone)
	}
	return lapsed
}

// maxSentTextBytes exceeds the limits of a ledger, and in a URL or a header stays below the usual limit of a proxy.
const maxSentTextBytes = 2 << 10

// checkZoneChange rejects, unsent, what a proxy might refuse for its size. The outcome would be unknown, and
// the proxy would refuse the cancellation too, which every later change of that holder and zone waits for.
func checkZoneChange(queryName, queryValue, contentType string, payload []byte) error {
	newProblem := func(status int, parameter string, size, limit int) error {
		detail := fmt.Sprintf("%s of %d bytes exceeds %d bytes", parameter, size, limit)
		return &Problem{Status: status, Title: http.StatusText(status), Detail: detail, Parameter: parameter, Final: true}
	}
	switch {
	case len(queryValue) > maxSentTextBytes:
		return newProblem(http.StatusUnprocessableEntity, queryName, len(queryValue), maxSentTextBytes)
	case len(contentType) > maxSentTextBytes:
		return newProblem(http.StatusUnprocessableEntity, "Content-Type", len(contentType), maxSentTextBytes)
	case len(payload) > MaxZonePayloadBytes:
		return newProblem(http.StatusRequestEntityTooLarge, "payload", len(payload), MaxZonePayloadBytes)
	}
	return nil
}

func buildClosurePath(site, zone, holder string) []string {
	return []string{"sites", site, "zones", zone, "closures", holder}
}

func buildLevelQuery(level Level) query { return query{}.setText("level", string(level)) }
