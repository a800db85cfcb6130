package api

import (
	"bytes"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/node/config"
)

// laggingGateway gets the committed version 2 of its roster at updatedAt.
type laggingGateway struct {
	answeringGateway
	updatedAt time.Time
}

func (g laggingGateway) GetRosters() []*roster.Roster {
	if time.Now().Before(g.updatedAt) {
		return g.answeringGateway.GetRosters()
	}
	return []*roster.Roster{{Site: "s00", Version: 2}}
}

func TestRostersFileHasTheCommittedChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newScriptedExchange(func(protocol.Operation) *protocol.Response {
			return &protocol.Response{Resolved: &protocol.SiteTargets{Site: "s00", RosterVersion: 2, SiteCount: 1}}
		})
		recorder := httptest.NewRecorder()
		x.gateway, x.writer = laggingGateway{x.gateway.(answeringGateway), time.Now().Add(time.Second)}, recorder
		if err := x.getRosters(); err != nil || !bytes.Equal(recorder.Body.Bytes(), config.EncodeRosters([]*roster.Roster{{Site: "s00", Version: 2}})) {
			t.Errorf("file is %q with error %v, expected version 2", recorder.Body, err)
		}
	})
}
