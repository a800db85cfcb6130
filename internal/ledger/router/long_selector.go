package router

import (
	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/message"
)

// maxUngatedSelectorBytes is the length of selectors that a leader parses in about 0.3 ms.
const maxUngatedSelectorBytes = 4 << 10

// needsGate reports whether publish may yield to closures, and has long selectors. It is false for nil.
func needsGate(publish *protocol.Publish) bool {
	return publish != nil && publish.Priority != message.Safety && len(publish.To)+len(publish.Require) > maxUngatedSelectorBytes
}

// serveAfterGate calls serve when the leader's read gate admits request. To the state machine, that wait is a delay of the network.
func (h *hostedLedger) serveAfterGate(
	now monotonic.Time, request *protocol.Request, respond func(*protocol.Response), serve func(now monotonic.Time) (cancel func()),
) (cancel func()) {
	waiting := &protocol.Call{Respond: respond}
	h.replica.GetReadGate().EnqueueRequest(now, request.Operation, waiting, func(now monotonic.Time) { waiting.Release = serve(now) })
	return waiting.CancelCall
}
