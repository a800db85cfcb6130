package api

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// refusingGateway refuses refusalCount requests for their priority, and then answers none.
type refusingGateway struct {
	stalledGateway
	refusalCount atomic.Int32
}

func (g *refusingGateway) Call(ctx context.Context, site string, request *protocol.Request, handle func(*protocol.Response) bool) error {
	if g.refusalCount.Add(-1) < 0 {
		return g.stalledGateway.Call(ctx, site, request, handle)
	}
	handle(&protocol.Response{Err: &protocol.Error{Code: protocol.Overloaded, Parameter: "priority"}})
	return nil
}

func TestRefusalByTheLedgerMakesTheGatewayRefuseLowerPrioritiesOfThatSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &refusingGateway{}
		gateway.refusalCount.Store(10)
		p := newPublisher(t, gateway)
		p.requireWaitingCount("sender=s00/a", 0, http.StatusTooManyRequests)
		p.requireWaitingCount("sender=s00/a&priority=bulk", 0, http.StatusTooManyRequests)
		p.requireWaitingCount("sender=s00/a", minWindowLimit, http.StatusTooManyRequests)
		p.requireWaitingCount("sender=s00/a&priority=safety", maxOwnSubmissionCount, http.StatusTooManyRequests)
		p.requireWaitingCount("sender=s01/a", maxSiteSubmissionCount, http.StatusTooManyRequests)
	})
}

func TestWindowGrowsWithAcceptancesAndEndsWithoutRefusals(t *testing.T) {
	var windows publishWindows
	now, key := time.Now(), windowKey{site: "s00", priority: message.Normal}
	requireAdmittedCount := func(expectedCount int) {
		t.Helper()
		count := 0
		for count < 100 && windows.enterWindow(now, key) == nil {
			count++
		}
		if count != expectedCount {
			t.Errorf("%d publishes are admitted, expected %d", count, expectedCount)
		}
	}
	requireAdmittedCount(100)
	windows.recordAnswer(now, key, true)
	requireAdmittedCount(0)
	for range 20 {
		windows.recordAnswer(now, key, false)
		windows.leaveWindow(now, key)
	}
	requireAdmittedCount(20)
	now = now.Add(windowLifetime)
	requireAdmittedCount(100)
}
