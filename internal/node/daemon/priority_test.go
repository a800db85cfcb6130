package daemon

import (
	"context"
	"errors"
	"testing"

	"github.com/kernwick/kernwick/internal/ledger"
	"github.com/kernwick/kernwick/internal/model/message"
)

func TestOnlyBackgroundRequestsWaitForASlot(t *testing.T) {
	// No slot is free, and a request that reaches the lock gets ErrClosed.
	d := &Daemon{backgroundSlots: make(chan struct{}), err: ErrClosed}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for expected, requests := range map[error][]ledger.Request{
		context.Canceled: {{Publish: &ledger.Publish{Priority: message.Normal}}, {Publish: &ledger.Publish{Priority: message.Bulk}}, {Members: &ledger.MembersQuery{}}},
		ErrClosed: {
			{Publish: &ledger.Publish{Priority: message.Safety}}, {CloseZone: &ledger.CloseZone{}},
			{Clearance: &ledger.ClearanceQuery{}}, {SetPositions: &ledger.SetPositions{}},
		},
	} {
		for _, request := range requests {
			if err := d.runRequestTurn(ctx, &request, nil); !errors.Is(err, expected) {
				t.Errorf("error of %+v is %v, expected %v", request, err, expected)
			}
		}
	}
}
