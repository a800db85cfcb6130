package api

import (
	"reflect"
	"time"

	"github.com/kernwick/kernwick/client"
	"github.com/kernwick/kernwick/internal/ledger"
)

const zonePollInterval = 20 * time.Millisecond

func (x *exchange) pollClearance(site string, query ledger.ClearanceQuery, wait *time.Duration) (*client.Clearance, error) {
	for startedAt := time.Now(); ; time.Sleep(zonePollInterval) {
		response, err := x.callLedger(site, &ledger.Request{Clearance: &query}, ledgerTimeout)
		if err != nil {
			return nil, err
		} else if response.Clearance.Clear || wait == nil || time.Since(startedAt) >= *wait {
			return convertZoneClearance(response.Clearance), nil
		}
	}
}

func convertZoneClearance(clearance *ledger.Clearance) *client.Clearance {
	result := convertClearance(clearance)
	result.Stopped = nil
	return addZoneFields(result, clearance)
}

// streamReads sends each change of what read returns, and heartbeats. An event is valid from before its read.
func streamReads[T any](x *exchange, name string, read func() (*T, error), setPeriod func(event *T, elapsedMillis, validForMillis int64)) error {
	stream, startedAt := newEventStream(x), time.Now()
	var previous *T
	for ctx, sentAt := stream.startWatch(), startedAt; ctx.Err() == nil; time.Sleep(zonePollInterval) {
		elapsed := time.Since(startedAt)
		current, err := read()
		if err != nil {
			return stream.finishStream(err)
		}
		event := *current
		setPeriod(&event, elapsed.Milliseconds(), ledger.MaxClearanceValidity.Milliseconds())
		switch {
		case !reflect.DeepEqual(previous, current):
			appendEvent(stream, name, event)
		case time.Since(sentAt) >= ledger.ClearanceHeartbeatInterval:
			appendEvent(stream, client.EventHeartbeat, event)
		default:
			continue
		}
		if previous, sentAt = current, time.Now(); !stream.flushEvents() {
			break
		}
	}
	return stream.finishStream(nil)
}
