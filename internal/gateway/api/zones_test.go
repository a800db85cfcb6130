package api_test

import (
	"context"
	"iter"
	"net/http"
	"strings"
	"testing"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/api/apitest"
	"github.com/kernwick/kernwick/internal/gateway/token"
)

const (
	zonesPath         = "/v1/sites/s00/zones"
	closuresPath      = zonesPath + "/z01/closures/"
	readZoneClearance = "GET " + zonesPath + "/z01/clearance"
)

func startZoneFleet(t *testing.T) (*apitest.Fleet, endpoint) {
	t.Parallel()
	fleet := apitest.StartZoneFleet(t)
	return fleet, endpoint{t, fleet.URLs[0], fleet.AdminToken}
}

func (e endpoint) closeZone(holderAndQuery string, expectedStatusCode int, headers ...string) client.ClosureResult {
	e.Helper()
	return decodeResponse[client.ClosureResult](e.sendRequest("PUT "+closuresPath+holderAndQuery, "", headers...).requireStatus(expectedStatusCode))
}

func (e endpoint) releaseZone(holder, closureID string) response {
	e.Helper()
	return e.sendRequest("DELETE "+closuresPath+holder+"?closure_id="+closureID, "")
}

// newWatchReader returns a function that reads a watch until a value satisfies condition.
func newWatchReader[T any](t *testing.T, watch func(context.Context) iter.Seq2[T, error]) func(condition func(T) bool) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*apitest.Timeout)
	next, stop := iter.Pull2(watch(ctx))
	t.Cleanup(func() { cancel(); stop() })
	return func(condition func(T) bool) {
		t.Helper()
		for {
			if value, err, isOpen := next(); err != nil || !isOpen {
				t.Fatalf("the watch ended: %v", err)
			} else if condition(value) {
				return
			}
		}
	}
}

func TestZoneIsClosedUntilItsLastHolderReleasesIt(t *testing.T) {
	fleet, gateway := startZoneFleet(t)
	otherSite := endpoint{t, fleet.URLs[3], fleet.AdminToken}
	first := gateway.closeZone("door?wait=30s", http.StatusOK, client.CallIDHeader, "call-1")
	checkEqual(t, "robots", first.Total, 2)
	checkEqual(t, "ID of a copy", otherSite.closeZone("door", http.StatusAccepted, client.CallIDHeader, "call-1").ClosureID, first.ClosureID)
	latest, second := gateway.closeZone("door?reason=spill", http.StatusAccepted), otherSite.closeZone("supervisor", http.StatusAccepted)

	gateway.releaseZone("door", first.ClosureID).checkProblem(http.StatusPreconditionFailed, "closure_id")
	gateway.releaseZone("supervisor", second.ClosureID).requireStatus(http.StatusOK)
	otherSite.sendRequest(readZoneClearance, "").requireStatus(http.StatusOK)
	zones := decodeResponse[client.ZoneStates](gateway.sendRequest("GET "+zonesPath, "").requireStatus(http.StatusOK)).Zones
	if len(zones) != 3 || !zones[0].Closed || !zones[0].Clear || len(zones[0].Holders) != 1 || zones[0].Holders[0].Reason != "spill" ||
		zones[2].Closed || zones[2].Clear || zones[2].Holders == nil {
		t.Errorf("zones are %+v, expected only z01 to be closed and clear, for door", zones)
	}

	gateway.releaseZone("door", latest.ClosureID).requireStatus(http.StatusOK)
	gateway.closeZone("door?wait=0s", http.StatusConflict, client.CallIDHeader, "call-1")
	checkEqual(t, "cause", decodeResponse[client.Clearance](gateway.sendRequest(readZoneClearance, "").requireStatus(http.StatusConflict)).Cause, "open")
}

func TestWaitOfAReleasedHolderIsNotClear(t *testing.T) {
	_, gateway := startZoneFleet(t)
	gateway.closeZone("supervisor?wait=30s", http.StatusOK)
	gateway.releaseZone("door", gateway.closeZone("door", http.StatusAccepted, client.CallIDHeader, "call-1").ClosureID).requireStatus(http.StatusOK)
	checkEqual(t, "cause", gateway.closeZone("door?wait=30s", http.StatusConflict, client.CallIDHeader, "call-1").Cause, "released")
}

func TestOnlyTheHolderOrAnAdministratorReleases(t *testing.T) {
	fleet, admin := startZoneFleet(t)
	issue := func(name, site string, actions ...token.Action) endpoint {
		return endpoint{t, admin.url, token.Issue(fleet.Authority.Key, token.Claims{Name: name, Sites: []string{site}, Actions: actions})}
	}
	door, otherDoor, publisher := issue("door", "s00", token.Zone), issue("other", "s00", token.Zone), issue("door", "s00", token.Read, token.Publish, token.Position)
	id := door.closeZone("door?wait=30s", http.StatusOK).ClosureID
	door.sendRequest(readZoneClearance, "").requireStatus(http.StatusOK)
	door.sendRequest("POST /v1/messages?"+closureQuery, "").checkProblem(http.StatusForbidden, "Authorization")
	publisher.sendRequest("GET "+zonesPath, "").requireStatus(http.StatusOK)
	publisher.sendRequest("PUT "+closuresPath+"door", "").checkProblem(http.StatusForbidden, "Authorization")
	publisher.releaseZone("door", id).checkProblem(http.StatusForbidden, "Authorization")
	issue("door", "s01", token.Admin).releaseZone("door", id).checkProblem(http.StatusForbidden, "site")
	otherDoor.releaseZone("door", id).checkProblem(http.StatusForbidden, "holder")
	otherDoor.sendRequest("PUT "+closuresPath+"door", "").checkProblem(http.StatusForbidden, "holder")
	door.releaseZone("door", id).requireStatus(http.StatusOK)
	admin.releaseZone("door", door.closeZone("door", http.StatusAccepted).ClosureID).requireStatus(http.StatusOK)
}

func TestInvalidZoneRequestsChangeNothing(t *testing.T) {
	_, gateway := startZoneFleet(t)
	gateway.sendRequest("PUT "+closuresPath+"door?wait=soon", "").checkProblem(http.StatusBadRequest, "wait")
	gateway.sendRequest("PUT "+closuresPath+"door?level=high", "").checkProblem(http.StatusBadRequest, "level")
	gateway.sendRequest("PUT "+closuresPath+"door?retention=1h", "").checkProblem(http.StatusBadRequest, "retention")
	gateway.sendRequest("PUT "+closuresPath+"door%207", "").checkProblem(http.StatusUnprocessableEntity, "holder")
	gateway.sendRequest("PUT "+zonesPath+"/z09/closures/door", "").checkProblem(http.StatusUnprocessableEntity, "zone")
	gateway.sendRequest("GET "+zonesPath+"/z09/clearance/events", "").checkProblem(http.StatusUnprocessableEntity, "zone")
	gateway.sendRequest("GET /v1/sites/s09/zones", "").checkProblem(http.StatusNotFound, "site")
	gateway.sendRequest("DELETE "+closuresPath+"door", "").checkProblem(http.StatusBadRequest, "closure_id")
	gateway.sendRequest("PUT "+closuresPath+"door", strings.Repeat("x", client.MaxZonePayloadBytes+1)).requireStatus(http.StatusRequestEntityTooLarge)
	checkEqual(t, "cause", decodeResponse[client.Clearance](gateway.sendRequest(readZoneClearance, "")).Cause, "open")
	gateway.sendRequest("PUT "+closuresPath+"door?wait=30s", strings.Repeat("x", client.MaxZonePayloadBytes)).requireStatus(http.StatusOK)
}

func TestZoneWatchesFollowChangesAndAreNotClearWithoutAQuorum(t *testing.T) {
	fleet, gateway := startZoneFleet(t)
	readClearance := newWatchReader(t, func(ctx context.Context) iter.Seq2[*client.Clearance, error] {
		return fleet.Client.WatchZoneClearance(ctx, "s00", "z01", "")
	})
	readZones := newWatchReader(t, func(ctx context.Context) iter.Seq2[*client.ZoneStates, error] {
		return fleet.Client.WatchZones(ctx, "s00", "")
	})
	readBoth := func(condition func(*client.Clearance) bool) {
		t.Helper()
		readClearance(condition)
		readZones(func(states *client.ZoneStates) bool {
			return len(states.Zones) > 0 && condition(&states.Zones[0].Clearance)
		})
	}
	readBoth(func(clearance *client.Clearance) bool { return clearance.Cause == client.CauseOpen })
	id := gateway.closeZone("door", http.StatusAccepted).ClosureID
	readBoth(func(clearance *client.Clearance) bool { return clearance.Clear })
	gateway.releaseZone("door", id).requireStatus(http.StatusOK)
	readBoth(func(clearance *client.Clearance) bool { return !clearance.Clear && clearance.Cause == client.CauseOpen })
	for count, holder := range []string{"door", "supervisor"} {
		gateway.closeZone(holder, http.StatusAccepted)
		readBoth(func(clearance *client.Clearance) bool { return clearance.Clear && len(clearance.Holders) == count+1 })
	}
	fleet.StopNode("s00-gateway-0001")
	fleet.StopNode("s00-gateway-0002")
	readBoth(func(clearance *client.Clearance) bool {
		return !clearance.Clear && clearance.Cause == client.CauseSilence
	})
}

func TestMetricsShowAClosedZoneThatIsNotClear(t *testing.T) {
	fleet, gateway := startZoneFleet(t)
	fleet.StopNode(robot1)
	gateway.closeZone("door", http.StatusAccepted)
	for _, line := range []string{`closed{zone="z01"} 1`, `clear{zone="z01"} 0`, `blocking_members{zone="z01"} 1`, `closed{zone="z02"} 0`} {
		apitest.WaitUntil(t, "the metrics have "+line, func() bool {
			return strings.Contains(string(gateway.sendRequest("GET /metrics", "").body), "kernwick_zone_"+line+"\n")
		})
	}
}
