package readgate

import (
	"slices"
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

const readDuration = 10 * time.Millisecond

// fixture advances a gate as a leader would whose reads each take readDuration.
type fixture struct {
	gate       Gate
	now        monotonic.Time
	served     []string
	errorCodes []protocol.Code
}

func (f *fixture) enqueueRead(name string, operation protocol.Operation) *protocol.Call {
	call := &protocol.Call{Respond: func(response *protocol.Response) { f.errorCodes = append(f.errorCodes, response.Err.Code) }}
	f.gate.EnqueueRequest(f.now, operation, call, func(monotonic.Time) { f.served, f.now = append(f.served, name), f.now.Add(readDuration) })
	return call
}

func (f *fixture) runUntilIdle() {
	for deadline := f.gate.Advance(f.now); deadline != monotonic.Never; deadline = f.gate.Advance(f.now) {
		f.now = max(f.now, deadline)
	}
}

func TestFloodTakesHalfOfTheTimeAndItsExcessIsRefused(t *testing.T) {
	const readCount, expectedCount = 400, int(MaxWait / (2 * readDuration))
	f := &fixture{}
	for range readCount {
		f.enqueueRead("pending", &protocol.PendingQuery{})
	}
	f.runUntilIdle()
	if expected := slices.Repeat([]protocol.Code{protocol.Overloaded}, readCount-expectedCount); len(f.served) != expectedCount || !slices.Equal(f.errorCodes, expected) {
		t.Errorf("%d reads were served and %d refused, expected %d and %d", len(f.served), len(f.errorCodes), expectedCount, len(expected))
	}
}

func TestTypesAlternateAndCancelledReadsAreSkipped(t *testing.T) {
	f := &fixture{}
	f.enqueueRead("pending1", &protocol.PendingQuery{})
	f.enqueueRead("pending2", &protocol.PendingQuery{})
	f.enqueueRead("cancelled", &protocol.PendingQuery{}).CancelCall()
	f.enqueueRead("pending3", &protocol.PendingQuery{})
	f.enqueueRead("members", &protocol.MembersQuery{})
	f.runUntilIdle()
	if expected := []string{"pending1", "members", "pending2", "pending3"}; !slices.Equal(f.served, expected) {
		t.Errorf("served %v, expected %v", f.served, expected)
	}
}

func TestEndAllAnswersEveryWaitingRead(t *testing.T) {
	f := &fixture{}
	f.enqueueRead("pending", &protocol.PendingQuery{})
	f.enqueueRead("members", &protocol.MembersQuery{})
	f.gate.EndAll(&protocol.Error{Code: protocol.NotLeader})
	f.runUntilIdle()
	if len(f.served) > 0 || !slices.Equal(f.errorCodes, []protocol.Code{protocol.NotLeader, protocol.NotLeader}) {
		t.Errorf("served %v with the errors %v, expected only two of NotLeader", f.served, f.errorCodes)
	}
}
