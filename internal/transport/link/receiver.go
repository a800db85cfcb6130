package link

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/transport/credit"
	"github.com/kernwick/kernwick/internal/transport/link/parity"
	"github.com/kernwick/kernwick/internal/transport/link/recovery"
	"github.com/kernwick/kernwick/internal/transport/link/stream"
)

const (
	// ackGranularity aligns the acknowledgement timers of all links, so that they share wake-ups.
	ackGranularity = monotonic.Time(4 * time.Millisecond)
)

// receiver is the receiving side of a link: the credit that it grants, what has arrived, and when to acknowledge that.
type receiver struct {
	account        *credit.Account
	received       recovery.Received
	receivers      [laneCount]stream.Receiver
	limits         stream.Limits
	lastReceivedAt monotonic.Time
	// decoder is nil until a leaf gets safety data.
	decoder *parity.Decoder
	// ackDueAt is when an acknowledgement must be sent, or Never.
	ackDueAt monotonic.Time
	// isAckPinned makes DeferAck do nothing until the next acknowledgement is sent.
	isAckPinned bool
	// isAckAwaited means that the peer's window may depend on the next acknowledgement.
	isAckAwaited bool
}

func (r *receiver) scheduleAck(now monotonic.Time) {
	r.ackDueAt = min(r.ackDueAt, (now.Add(ackDelay)/ackGranularity+1)*ackGranularity)
}

// DeferAck tells the link that the peer's burst has ended and that an answer follows soon. The pending
// acknowledgement then waits up to ackDelay for that answer, unless it answers a probe or reports a loss.
func (r *receiver) DeferAck(now monotonic.Time) {
	if r.ackDueAt != monotonic.Never && !r.isAckPinned {
		r.ackDueAt, r.isAckPinned = monotonic.Never, true
		r.scheduleAck(now)
	}
}

// countReorderedBytes returns the stream data that waits behind holes, with the holes.
func (r *receiver) countReorderedBytes() (byteCount int64) {
	for index := range r.receivers {
		byteCount += int64(r.receivers[index].CountReorderedBytes())
	}
	return byteCount
}

// IsBusy reports whether the peer sends as much as its grant allows.
func (r *receiver) IsBusy() bool { return r.account.IsBusy() }
