package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kernwick/kernwick/internal/gateway/memberapi"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/roster"
)

// largeSiteGateway answers each call with the members of one site.
type largeSiteGateway struct {
	Gateway
	members []protocol.Member
}

func (g *largeSiteGateway) GetRosters() []*roster.Roster {
	return []*roster.Roster{{Site: "s00", Members: make([]roster.Member, len(g.members))}}
}

func (g *largeSiteGateway) Call(_ context.Context, _ string, _ *protocol.Request, handle func(*protocol.Response) bool) error {
	handle(&protocol.Response{Members: &protocol.MemberList{Members: g.members}})
	return nil
}

// blockedWriter adds the length of each write to heldBytes, and blocks until released is closed.
type blockedWriter struct {
	http.ResponseWriter
	heldBytes *atomic.Int64
	released  chan struct{}
}

func (w blockedWriter) Write(data []byte) (int, error) {
	w.heldBytes.Add(int64(len(data)))
	<-w.released
	return len(data), nil
}

func TestConcurrentMemberListsShareABoundOnMemory(t *testing.T) {
	const requestCount, memberCount = 40, 16_000
	synctest.Test(t, func(t *testing.T) {
		gateway := &largeSiteGateway{members: make([]protocol.Member, memberCount)}
		for index := range gateway.members {
			gateway.members[index] = protocol.Member{Site: "s00", Name: fmt.Sprint("s00-scanner-", index), Class: "scanner"}
		}
		apiServer, released := &server{gateway: gateway, site: "s00"}, make(chan struct{})
		var heldBytes atomic.Int64
		for range requestCount {
			x := newTestExchange(apiServer, nil, 0)
			x.rosters, x.writer = gateway.GetRosters(), blockedWriter{httptest.NewRecorder(), &heldBytes, released}
			go func() {
				if err := x.listMembers(); err != nil {
					t.Error(err)
				}
			}()
		}
		synctest.Wait()
		if held := heldBytes.Load(); held > memberapi.MaxListBytes || held < memberapi.MaxListBytes/2 {
			t.Errorf("%d unread lists of %d members hold %d encoded bytes, expected most of %d", requestCount, memberCount, held, memberapi.MaxListBytes)
		}
		for _, selector := range []string{"name=s00-scanner-1", "class=gateway"} {
			x := newTestExchange(apiServer, nil, 0)
			x.rosters, x.writer, x.query.values = gateway.GetRosters(), httptest.NewRecorder(), url.Values{"selector": {selector}}
			if err := x.listMembers(); err != nil {
				t.Errorf("the short list of %s has waited for the unread ones: %v", selector, err)
			}
		}
		close(released)
	})
}
