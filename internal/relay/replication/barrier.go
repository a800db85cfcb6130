package replication

import (
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// receiptBarrier decides when the receipts of recent safety messages are forwarded: when the last required member
// that is expected here has confirmed. A closure then costs one frame from each relay and one commit, not one for each robot.
// The zero value expects no member, and so delays nothing.
type receiptBarrier struct {
	// expected has the members that have confirmed through this relay before a release, and have caused no timeout since.
	expected memberset.Set
	messages []barrierMessage
}

type barrierMessage struct {
	id      message.ID
	addedAt monotonic.Time
	// pending has the required members whose receipt has not passed this relay.
	pending memberset.Set
	// timeoutAt is Never until the first receipt.
	timeoutAt  monotonic.Time
	isReleased bool
}

func (b *receiptBarrier) addMessage(now monotonic.Time, record *feed.Record) {
	b.releaseOverdueMessages(now)
	b.messages = slices.DeleteFunc(b.messages, func(old barrierMessage) bool { return now.Sub(old.addedAt) >= barrierLifetime })
	if len(b.messages) == maxBarrierMessageCount {
		b.messages = slices.Delete(b.messages, 0, 1)
	}
	b.messages = append(b.messages, barrierMessage{id: record.Header.GetID(), addedAt: now, pending: record.Required.Clone(), timeoutAt: monotonic.Never})
}

func (b *receiptBarrier) releaseOverdueMessages(now monotonic.Time) {
	for i := range b.messages {
		if tracked := &b.messages[i]; !tracked.isReleased && now >= tracked.timeoutAt {
			tracked.isReleased = true
			b.expected.RemoveAll(tracked.pending)
		}
	}
}

// addClaim records that members have made claim, and returns when it must be forwarded, or Never if it
// is ordinary. isUrgent decides only about a claim that ends at a message which is not tracked.
func (b *receiptBarrier) addClaim(now monotonic.Time, claim *receipt.Claim, members memberset.Set, isUrgent bool) monotonic.Time {
	b.releaseOverdueMessages(now)
	dueAt := monotonic.Never
	for i := range b.messages {
		tracked := &b.messages[i]
		serial := tracked.id.Serial
		if serial.Sequence > claim.Last || serial.Sequence < claim.First || serial.Epoch != claim.Epoch || tracked.id.Sender != claim.Sender {
			continue
		}
		isUrgent = isUrgent && serial.Sequence != claim.Last
		if !tracked.pending.Intersects(members) {
			continue
		}
		tracked.pending.RemoveAll(members)
		if !tracked.isReleased {
			b.expected.AddAll(members)
			tracked.timeoutAt, tracked.isReleased = min(tracked.timeoutAt, now.Add(barrierTimeout)), !tracked.pending.Intersects(b.expected)
		}
		if tracked.isReleased {
			dueAt = now
		}
		dueAt = min(dueAt, max(tracked.timeoutAt, now))
	}
	if isUrgent {
		return now
	}
	return dueAt
}
