package replication

import (
	"testing"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/feed"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

const testSender = "s00/closures"

// barrierFixture publishes closures that require the members 0 to 2, and also target member 3.
type barrierFixture struct {
	t        *testing.T
	barrier  receiptBarrier
	now      monotonic.Time
	sequence uint64
}

// newBarrierFixture returns a barrier that expects every required member.
func newBarrierFixture(t *testing.T) *barrierFixture {
	f := &barrierFixture{t: t}
	for first := range memberset.Index(3) {
		f.publishClosure()
		for offset := range memberset.Index(3) {
			f.confirmClosure((first + offset) % 3)
		}
	}
	return f
}

func (f *barrierFixture) publishClosure() {
	f.now, f.sequence = f.now.Add(100*time.Millisecond), f.sequence+1
	header := feed.NewHeader(&message.Header{ID: message.ID{Sender: testSender, Serial: message.Serial{Epoch: 1, Sequence: f.sequence}}})
	f.barrier.addMessage(f.now, &feed.Record{Header: header, Audience: &feed.Audience{Targets: memberset.Of(0, 1, 2, 3), Required: memberset.Of(0, 1, 2)}})
}

func (f *barrierFixture) confirmClosure(member memberset.Index) monotonic.Time {
	return f.barrier.addClaim(f.now, &receipt.Claim{Sender: testSender, Epoch: 1, First: 1, Last: f.sequence}, memberset.Of(member), true)
}

func (f *barrierFixture) expectDueTime(member memberset.Index, expected monotonic.Time) {
	f.t.Helper()
	if actual := f.confirmClosure(member); actual != expected {
		f.t.Errorf("receipt of member %d is due after %s, expected %s", member, actual.Sub(f.now), expected.Sub(f.now))
	}
}

func TestLastRequiredMemberReleasesTheBarrier(t *testing.T) {
	f := newBarrierFixture(t)
	f.publishClosure()
	timeoutAt := f.now.Add(barrierTimeout)
	f.expectDueTime(1, timeoutAt)
	f.now = f.now.Add(time.Millisecond)
	f.expectDueTime(3, monotonic.Never)
	f.expectDueTime(2, timeoutAt)
	f.expectDueTime(0, f.now)
}

func TestSilentMemberDelaysOneClosureAndIsNeverDelayed(t *testing.T) {
	f := newBarrierFixture(t)
	f.publishClosure()
	f.expectDueTime(0, f.now.Add(barrierTimeout))
	f.expectDueTime(1, f.now.Add(barrierTimeout))
	for range 2 {
		f.publishClosure()
		f.expectDueTime(0, f.now.Add(barrierTimeout))
		f.expectDueTime(1, f.now)
		f.now = f.now.Add(time.Millisecond)
		f.expectDueTime(2, f.now)
	}
}

func TestReceiptOfAnUntrackedClosureIsNotDelayed(t *testing.T) {
	f := newBarrierFixture(t)
	f.sequence++
	f.expectDueTime(0, f.now)
}
