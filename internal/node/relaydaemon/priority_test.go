package relaydaemon

import (
	"context"
	"errors"
	"testing"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/node/daemon"
	"github.com/kernwick/kernwick/internal/node/engine"
)

func TestOnlyBackgroundRequestsWaitForASlot(t *testing.T) {
	// No slot is free, and a request that reaches the lock gets ErrClosed.
	gate := &requestGate{backgroundSlots: make(chan struct{}), runTurn: func(func(monotonic.Time, *engine.Engine)) error { return daemon.ErrClosed }}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for expected, requests := range map[error][]protocol.Request{
		context.Canceled: {{Operation: &protocol.Publish{Priority: message.Normal}}, {Operation: &protocol.Publish{Priority: message.Bulk}}, {Operation: &protocol.MembersQuery{}}},
		daemon.ErrClosed: {
			{Operation: &protocol.Publish{Priority: message.Safety}}, {Operation: &protocol.CloseZone{}},
			{Operation: &protocol.ClearanceQuery{}}, {Operation: &protocol.SetPositions{}},
		},
	} {
		for _, request := range requests {
			if err := gate.runRequestTurn(ctx, &request, nil); !errors.Is(err, expected) {
				t.Errorf("error of %+v is %v, expected %v", request, err, expected)
			}
		}
	}
}
