package api

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// answeringGateway knows the site s00 with one removed member, and answers each call once.
type answeringGateway struct {
	Gateway
	answer func(protocol.Operation) *protocol.Response
}

func (answeringGateway) GetRosters() []*roster.Roster {
	return []*roster.Roster{{Site: "s00", Version: 1, Members: []roster.Member{{Name: "former", Removed: true}}}}
}

func (g answeringGateway) Call(_ context.Context, _ string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	handle(g.answer(request.Operation))
	return nil
}

func newScriptedExchange(answer func(protocol.Operation) *protocol.Response) *exchange {
	x := newTestExchange(&server{gateway: answeringGateway{answer: answer}, uploads: &uploadBudget{}, logger: slog.Default()}, nil, 0)
	x.rosters = x.gateway.GetRosters()
	return x
}

func TestOnlyCurrentRostersProveThatASiteOrMemberIsUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for answer, expected := range map[*protocol.Response]int{
			{Resolved: &protocol.SiteTargets{Site: "s00", RosterVersion: 1, SiteCount: 1}}: http.StatusNotFound,
			{Resolved: &protocol.SiteTargets{Site: "s00", RosterVersion: 2, SiteCount: 1}}: http.StatusServiceUnavailable,
			{Resolved: &protocol.SiteTargets{Site: "s00", RosterVersion: 1, SiteCount: 2}}: http.StatusServiceUnavailable,
			{Err: &protocol.Error{Code: protocol.Unavailable}}:                             http.StatusServiceUnavailable,
		} {
			x := newScriptedExchange(func(protocol.Operation) *protocol.Response { return answer })
			x.request.SetPathValue("name", "spare")
			_, _, memberErr := x.resolveMember()
			_, siteErr := x.authorizeSite("s01", "site", "s01", http.StatusNotFound)
			if client.GetStatusCode(memberErr) != expected || client.GetStatusCode(siteErr) != expected {
				t.Errorf("errors after the answer %+v are %v and %v, expected status %d", answer.Resolved, memberErr, siteErr, expected)
			}
		}
	})
}

func TestBareNameOfARemovedMemberNeedsCurrentRosters(t *testing.T) {
	for name, expected := range map[string]int{"former": http.StatusServiceUnavailable, "s00/former": 0} {
		x := newScriptedExchange(func(protocol.Operation) *protocol.Response {
			return &protocol.Response{Err: &protocol.Error{Code: protocol.Unavailable}}
		})
		x.request.SetPathValue("name", name)
		if _, _, err := x.resolveMember(); client.GetStatusCode(err) != expected {
			t.Errorf("name %q has the error %v while a site is silent, expected status %d", name, err, expected)
		}
	}
}

func TestLedgerWithoutThePeerOfAListProvesNoAbsence(t *testing.T) {
	for peer, expected := range map[string]int{"former": http.StatusServiceUnavailable, "s00/former": http.StatusServiceUnavailable, "spare": http.StatusUnprocessableEntity} {
		x := newScriptedExchange(func(operation protocol.Operation) *protocol.Response {
			if _, isList := operation.(*protocol.ListQuery); isList {
				return &protocol.Response{Err: &protocol.Error{Code: protocol.Invalid, Parameter: "peer"}}
			}
			return &protocol.Response{Resolved: &protocol.SiteTargets{Site: "s00", RosterVersion: 1, SiteCount: 1}}
		})
		x.query.values = url.Values{"peer": {peer}}
		if err := x.listMessages(); client.GetStatusCode(err) != expected {
			t.Errorf("peer %q has the error %v, expected status %d", peer, err, expected)
		}
	}
}

func TestOnlyACurrentRosterProvesThatAZoneOfAnEnrollmentIsUndeclared(t *testing.T) {
	body := `{"members": [{"name": "spare", "class": "robot", "public_key": "` + strings.Repeat("B", 42) + `A=", "zones": ["new"]}]}`
	synctest.Test(t, func(t *testing.T) {
		for version, expected := range map[uint64]int{1: http.StatusUnprocessableEntity, 2: http.StatusServiceUnavailable} {
			x := newScriptedExchange(func(protocol.Operation) *protocol.Response {
				return &protocol.Response{Resolved: &protocol.SiteTargets{Site: "s00", RosterVersion: version, SiteCount: 1}}
			})
			x.request = httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body))
			x.request.SetPathValue("site", "s00")
			if err := x.enrollMembers(); client.GetStatusCode(err) != expected {
				t.Errorf("error with the ledger at roster version %d is %v, expected status %d", version, err, expected)
			}
		}
	})
}
