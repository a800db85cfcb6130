package eventapi

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/gateway/token"
	"github.com/kernwick/kernwick/internal/ledger/audit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/storage/store"
	"github.com/kernwick/kernwick/internal/storage/store/storetest"
)

// testExchange has one voter, and a client that reads from events.
type testExchange struct {
	log       *audit.Log
	driver    *storetest.Driver
	head      audit.Position
	members   []roster.Member
	pageCount int
	events    chan *client.SiteEvent
}

func startStream(t *testing.T, claims *token.Claims, events []audit.Event) *testExchange {
	x := &testExchange{driver: storetest.NewDriver(), head: audit.Position{Epoch: 7}, events: make(chan *client.SiteEvent)}
	x.log = audit.NewLog(audit.Config{
		FS: store.NewMemFS(), Submit: x.driver.Submit, WallTime: time.Now, Logger: slog.New(slog.DiscardHandler), Retention: time.Hour, MaxBytes: 1 << 30,
	})
	x.driver.Advance = x.log.Advance
	for _, event := range events {
		x.head.Number++
		event.Position, event.Time = x.head, audit.ConvertTime(time.Now())
		x.log.Append(&event)
	}
	go func() {
		defer close(x.events)
		if err := StreamEvents(t.Context(), x, Request{After: Cursor{Site: "s00"}, Filter: GetDefaultFilter(), Claims: claims}); err != nil {
			t.Error(err)
		}
	}()
	return x
}

func (x *testExchange) QueryLedger(query protocol.Operation) (*protocol.Response, error) {
	response := &protocol.Response{Health: &protocol.Health{Leader: "voter", AuditHead: x.head}}
	if read, isRead := query.(*protocol.AuditQuery); isRead {
		x.pageCount++
		defer x.driver.RunFor(0)
		return response, x.log.Read(read.Query, func(page *audit.Page) { response.Audit = page })
	}
	return response, nil
}

func (x *testExchange) ListRosters() []*roster.Roster {
	return []*roster.Roster{{Site: "s00", Members: x.members}, {Site: "s01", Members: []roster.Member{{Name: "foreign"}}}}
}

func (x *testExchange) RefreshRoster(string) { x.members = []roster.Member{{Name: "new"}} }
func (x *testExchange) Flush() error         { return nil }

func (x *testExchange) WriteEvent(name string, event *client.SiteEvent) error {
	if name == client.EventSite {
		x.events <- event
	}
	return nil
}

func TestDefaultStreamNamesOnlyTheMembersOfPermittedSites(t *testing.T) {
	first := memberset.Of(0)
	x := startStream(t, &token.Claims{Sites: []string{"s00"}}, []audit.Event{
		{Kind: audit.KindEnroll, Members: first},
		{Kind: audit.KindPublish},
		{Kind: audit.KindReceipt, State: audit.StateDelivered, Members: first},
		{Kind: audit.KindReceipt, State: audit.StateFailed, Members: first},
		{Kind: audit.KindReceipt, State: audit.StateRefused, Members: first, Site: "s01"},
		{Kind: audit.KindRollout},
		{Kind: audit.KindZoneClose},
	})
	var actual []string
	for event := range x.events {
		actual = append(actual, fmt.Sprint(event.ID, " ", event.Kind, event.Members))
	}
	expected := []string{"s00~7~1 enroll[new]", "s00~7~4 result[new]", "s00~7~5 refusal[]", "s00~7~6 rollout[]", "s00~7~7 zone_close[]"}
	if !slices.Equal(actual, expected) {
		t.Errorf("the events are %q, expected %q", actual, expected)
	}
}

func TestSlowReaderHoldsOnePageAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const eventCount = 30_000
		x := startStream(t, &token.Claims{}, slices.Repeat([]audit.Event{{Kind: audit.KindOutcome, State: "complete"}}, eventCount))
		time.Sleep(time.Hour)
		synctest.Wait()
		stalledPageCount, count := x.pageCount, 0
		for range x.events {
			count++
		}
		if stalledPageCount != 1 || x.pageCount < 3 || count != eventCount {
			t.Errorf("fetched %d of %d pages before the first read, and got %d of %d events", stalledPageCount, x.pageCount, count, eventCount)
		}
	})
}
