package router

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxUngatedSelectorBytes is the length of selectors that a leader parses in about 0.3 ms.
const maxUngatedSelectorBytes = 4 << 10

// needsGate reports whether publish has long selectors. It is false for nil.
func needsGate(publish *protocol.Publish) bool {
	return publish != nil && len(publish.To)+len(publish.Require) > maxUngatedSelectorBytes
}

// serveAfterGate calls serve when the leader's read gate admits request. To the state machine, that wait is a delay of the network.
func (h *hostedLedger) serveAfterGate(
	now monotonic.Time, request *protocol.Request, respond func(*protocol.Response), serve func(now monotonic.Time) (cancel func()),
) (cancel func()) {
	waiting := &protocol.Call{Respond: respond}
	gate, run := h.replica.GetReadGate(), func(now monotonic.Time) { waiting.Release = serve(now) }
	if request.AsPublish().Priority == message.Safety {
		gate.EnqueueSafetyPublish(waiting, run)
	} else {
		gate.EnqueueRequest(now, request.Operation, waiting, run)
	}
	return waiting.CancelCall
}
