package api

import (
	"context"
	"encoding/json"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// slowingGateway delays each response of a watch 200 ms more than the one before.
type slowingGateway struct {
	Gateway
	madeAt time.Time
}

func (g *slowingGateway) Call(_ context.Context, _ string, _ *protocol.Request, handle func(*protocol.Response) bool) error {
	response := &protocol.Response{Clearance: &protocol.Clearance{Clear: true, ValidFor: protocol.MaxClearanceValidity}, More: true}
	for g.madeAt = time.Now(); handle(response); g.madeAt = g.madeAt.Add(protocol.ClearanceHeartbeatInterval) {
		time.Sleep(protocol.ClearanceHeartbeatInterval + 200*time.Millisecond)
		response.Elapsed += protocol.ClearanceHeartbeatInterval
	}
	return nil
}

// scriptedGateway answers each call with its responses, one for each heartbeat interval, and is silent after the last.
type scriptedGateway struct {
	Gateway
	responses []*protocol.Response
}

func (g *scriptedGateway) Call(ctx context.Context, _ string, _ *protocol.Request, handle func(*protocol.Response) bool) error {
	for startedAt := time.Now(); len(g.responses) > 0; time.Sleep(protocol.ClearanceHeartbeatInterval) {
		response := *g.responses[0]
		g.responses, response.Elapsed = g.responses[1:], time.Since(startedAt)
		if !handle(&response) {
			return nil
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestPauseBeforeAnEventIsWrittenDoesNotExtendItsValidity(t *testing.T) {
	for name, send := range map[string]func(*eventStream, *protocol.Response, time.Time) bool{"clearance": (*eventStream).sendClearance, "zones": (*eventStream).sendZones} {
		synctest.Test(t, func(t *testing.T) {
			gateway := &scriptedGateway{responses: []*protocol.Response{{
				Clearance: &protocol.Clearance{Clear: true, ValidFor: time.Second}, Zones: &protocol.ZoneList{ValidFor: time.Second},
			}}}
			x := newTestExchange(&server{gateway: gateway, metrics: newServerMetrics(&uploadBudget{})}, nil, 0)
			stream := newEventStream(x)
			err := stream.finishStream(x.watchValidResponses(stream.startWatch(), "", protocol.Request{Operation: &protocol.ZonesQuery{}}, func(response *protocol.Response, validFrom time.Time) bool {
				time.Sleep(200 * time.Millisecond)
				send(stream, response, validFrom)
				return false
			}))
			_, data, _ := strings.Cut(x.writer.(*httptest.ResponseRecorder).Body.String(), "data: ")
			var event client.Clearance
			if decodeErr := json.NewDecoder(strings.NewReader(data)).Decode(&event); err != nil || decodeErr != nil {
				t.Fatal(err, decodeErr)
			}
			if deadline := event.ElapsedMillis + event.ValidForMillis; deadline != 1000 {
				t.Errorf("the %s event holds until %d ms after the request, expected 1000", name, deadline)
			}
		})
	}
}

func TestWaitOfACloseRequiresItsOwnClosure(t *testing.T) {
	pending := &protocol.Response{Clearance: &protocol.Clearance{Zone: "z01", Holders: []protocol.Holder{{Name: "door", ClosureID: "own"}}}}
	for name, test := range map[string]struct {
		next          *protocol.Clearance
		expectedCause string
	}{
		"replaced": {&protocol.Clearance{Zone: "z01", Clear: true, Holders: []protocol.Holder{{Name: "door", ClosureID: "other"}}}, client.CauseReleased},
		"released": {&protocol.Clearance{Zone: "z01", Cause: protocol.CauseOpen}, client.CauseReleased},
		"silent":   {pending.Clearance, client.CauseSilence},
	} {
		synctest.Test(t, func(t *testing.T) {
			x := newTestExchange(&server{gateway: &scriptedGateway{responses: []*protocol.Response{pending, pending, {Clearance: test.next}}}}, nil, 0)
			x.closureID = "own"
			if actual := x.readHolderClearance(protocol.ClearanceQuery{Zone: "z01"}, new(time.Minute)); actual.Clear || actual.Cause != test.expectedCause {
				t.Errorf("%s: clearance is %+v, expected the cause %s", name, actual, test.expectedCause)
			}
		})
	}
}

func TestRisingDelayDoesNotExtendAClearance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, eventCount := &slowingGateway{}, 0
		x := newTestExchange(&server{gateway: gateway}, nil, 0)
		err := x.watchClearance(t.Context(), protocol.ClearanceQuery{}, func(event *protocol.Clearance) bool {
			if validity := time.Since(gateway.madeAt) + event.ValidFor; validity != protocol.MaxClearanceValidity {
				t.Errorf("event %d holds until %v after the ledger made it, expected %v", eventCount, validity, protocol.MaxClearanceValidity)
			}
			eventCount++
			return eventCount < 10
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}
