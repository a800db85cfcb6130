package ledger

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ratelimit"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Safety publishes never wait for admission. Only the senders that cause a backlog of them are refused,
// since it would delay every closure without a bound. See journal/bug-k18-collapse-under-overload.md.
const (
	// maxSafetyBacklogDelay is the queueing delay of a safety message's median target above which the site has a backlog.
	maxSafetyBacklogDelay = 500 * time.Millisecond
	// safetySampleTimeout ends a sample whose targets have failed.
	safetySampleTimeout = 10 * time.Second
	// A site always admits minSafetyRate publishes a second, and minSafetyBurstCount more.
	minSafetyRate       = 50
	minSafetyBurstCount = 64
	// minSenderBacklogCount is the number of publishes in the backlog below which a sender is never refused.
	minSenderBacklogCount = 4
)

// safetyBacklog has the safety messages since the oldest unconfirmed sample that most of their required targets in the own site lack.
type safetyBacklog struct {
	samples, messages []deliverySample
	// messageCounts counts messages by sender.
	messageCounts map[message.Sender]int
}

func (b *safetyBacklog) addMessage(now monotonic.Time, s *state, status *Status) {
	if len(b.samples) == 0 || status.Priority != message.Safety {
		return
	}
	index, found := searchNumber(s.entries, status.Number)
	if !found {
		return
	}
	for slot, d := range s.entries[index].allDeliveries {
		if d.site == s.own {
			b.messages = append(b.messages, deliverySample{item: streamItem{entry: s.entries[index], slot: slot}, members: d.record.Required, acceptedAt: now})
			b.messageCounts[status.ID.Sender]++
		}
	}
}

// dropConfirmed also drops the samples that a later one has overtaken. Those wait for their own targets, and not in a queue of the site.
func (b *safetyBacklog) dropConfirmed(now monotonic.Time) {
	for index, sample := range slices.Backward(b.samples) {
		if sample.isConfirmed() || now.Sub(sample.acceptedAt) > safetySampleTimeout {
			b.samples = slices.Delete(b.samples, 0, index+1)
			break
		}
	}
	clear(b.messageCounts)
	b.messages = slices.DeleteFunc(b.messages, func(m deliverySample) bool {
		return len(b.samples) == 0 || m.acceptedAt < b.samples[0].acceptedAt || m.isConfirmed()
	})
	for _, m := range b.messages {
		b.messageCounts[m.item.entry.header.Sender]++
	}
}

// isCausedBy reports whether the site has a backlog, of which sender has at least an equal share.
func (b *safetyBacklog) isCausedBy(now monotonic.Time, sender message.Sender, baseline *ratelimit.Baseline) bool {
	if len(b.samples) == 0 {
		return false
	}
	delay, senderCount, totalCount := now.Sub(b.samples[0].acceptedAt), b.messageCounts[sender], len(b.messages)
	return baseline.GetQueueingDelay(delay) > maxSafetyBacklogDelay && float64(totalCount) > minSafetyBurstCount+minSafetyRate*delay.Seconds() &&
		senderCount >= minSenderBacklogCount && senderCount*len(b.messageCounts) >= totalCount
}
