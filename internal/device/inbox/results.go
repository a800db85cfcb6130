package inbox

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// kindResult is a receipt.Result that no ledger has acknowledged, or that is among the last keptResultCount acknowledged ones.
const kindResult = 32

// A ledger refuses the results of one sender while it takes those of others, so each bound has a share for every sender.
const (
	// senderResultCount is the number of one sender's results that a relay gets at a time, and that the inbox stores beyond sharedResultCount.
	senderResultCount = 16
	// sharedResultCount results may be of any senders. maxStoredResultCount bounds all.
	sharedResultCount, maxStoredResultCount = 256, 4096
	// sharedSentCount is the number of unacknowledged results from which a relay gets only one of each further sender.
	sharedSentCount = receipt.MaxUnacknowledgedResultCount / 2
	// keptResultCount acknowledged results are kept for a ledger that loses its last entries.
	keptResultCount = 32
)

var (
	// ErrInvalidResult is wrapped by the error for a bad code or detail.
	ErrInvalidResult = errors.New("invalid result")
	// ErrTooManyResults is wrapped by the error for a result beyond these bounds.
	ErrTooManyResults = errors.New("too many results wait for their ledger")
)

// resultTable keeps each result of the application until the ledger of its message has committed it.
type resultTable struct {
	log *store.Log
	// list has at most one element for each message, oldest first.
	list []*storedResult
	// acknowledged has the kept results, oldest first.
	acknowledged []*storedResult
	// isAccepted means that the relay takes results, and needsSend that it may lack one that it could get.
	isAccepted, needsSend bool
}

type storedResult struct {
	receipt.Result
	record *store.Record
	// epoch is the latest of the sender's site at which the result was queued.
	epoch message.Epoch
	// isSent is true once the present relay has it. That relay repeats it to the ledger.
	isSent bool
	// waiters are called once record is durable.
	waiters []func()
}

// SetResultReports precedes an Attach. isAccepted means that the relay takes results.
func (in *Inbox) SetResultReports(isAccepted bool) { in.results.isAccepted = isAccepted }

// restartSending follows each Attach, at which a relay drops the results that it has.
func (t *resultTable) restartSending() {
	t.needsSend = len(t.list) > 0
	for _, stored := range t.list {
		stored.isSent = false
	}
}

// ReportResult stores result, and calls onDurable once it survives a crash. The first result of a message is the one that counts.
func (in *Inbox) ReportResult(now monotonic.Time, result receipt.Result, onDurable func()) error {
	if err := result.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidResult, err)
	}
	if s := in.streams.bySender[result.ID.Sender]; s == nil || !s.hasDelivered(result.ID.Serial) {
		return fmt.Errorf("id %s is not that of a delivered message: %w", result.ID, ErrNotStored)
	}
	t := &in.results
	if slices.ContainsFunc(t.acknowledged, func(kept *storedResult) bool { return kept.ID == result.ID }) {
		onDurable()
		return nil
	}
	index := t.searchResult(result.ID)
	if index < 0 {
		if t.isFull(result.ID.Sender) {
			return fmt.Errorf("%w: %d, the oldest for site %s", ErrTooManyResults, len(t.list), t.list[0].ID.Sender.Site())
		}
		index, t.list = len(t.list), append(t.list, &storedResult{Result: result, record: t.log.Append(kindResult, result.Append(nil))})
	}
	t.list[index].waiters = append(t.list[index].waiters, onDurable)
	in.syncs.requestSync(now)
	return nil
}

// hasDelivered is false in a gap. Among deleted entries it cannot exclude the messages of other devices, whose results a ledger ignores.
func (s *stream) hasDelivered(serial message.Serial) bool {
	if serial.After(s.deleted) {
		index, isFound := searchEntries(s.backlog[:s.countReadable()], serial)
		return isFound && s.backlog[index].gap == nil
	}
	run := s.findRun(serial)
	return run != nil && run.Outcome == receipt.Delivered
}

func (t *resultTable) isFull(sender message.Sender) bool {
	count := 0
	for _, stored := range t.list {
		if stored.ID.Sender == sender {
			count++
		}
	}
	return len(t.list) >= maxStoredResultCount || len(t.list) >= sharedResultCount && count >= senderResultCount
}

func (t *resultTable) searchResult(id message.ID) int {
	return slices.IndexFunc(t.list, func(stored *storedResult) bool { return stored.ID == id })
}

// finishSync follows each successful sync.
func (t *resultTable) finishSync() {
	for _, stored := range t.list {
		if len(stored.waiters) > 0 && t.log.IsDurable(stored.record) {
			stored.notifyWaiters()
			t.needsSend = true
		}
	}
}

func (r *storedResult) notifyWaiters() {
	for _, onDurable := range r.waiters {
		onDurable()
	}
	r.waiters = nil
}

// sendResults sends the oldest durable results of each sender.
func (t *resultTable) sendResults(u *uplink) {
	if !t.needsSend || !t.isAccepted || u.send == nil {
		return
	}
	t.needsSend = false
	sentCounts, totalCount := map[message.Sender]int{}, 0
	for _, stored := range t.list {
		if stored.isSent {
			sentCounts[stored.ID.Sender]++
			totalCount++
		}
	}
	for _, stored := range t.list {
		count := sentCounts[stored.ID.Sender]
		hasRoom := count < senderResultCount && totalCount < sharedSentCount || count == 0 && totalCount < receipt.MaxUnacknowledgedResultCount
		if hasRoom && !stored.isSent && t.log.IsDurable(stored.record) {
			stored.isSent, sentCounts[stored.ID.Sender], totalCount = true, count+1, totalCount+1
			u.sendMessage(wire.AppendResult(u.scratch[:0], &stored.Result), false)
		}
	}
}

func (t *resultTable) handleAck(id message.ID) error {
	if index := t.searchResult(id); index >= 0 {
		t.list[index].notifyWaiters()
		t.acknowledged = append(t.acknowledged, t.list[index])
		t.list, t.needsSend = slices.Delete(t.list, index, index+1), true
	}
	if len(t.acknowledged) > keptResultCount {
		t.log.Release(t.acknowledged[0].record)
		t.acknowledged = slices.Delete(t.acknowledged, 0, 1)
	}
	return nil
}

// repeatAfterRecovery queues the kept results for the site of s again, if more than elections have led to the epoch of its last entry.
func (t *resultTable) repeatAfterRecovery(s *stream) {
	epoch := s.getConfirmed().Epoch
	t.acknowledged = slices.DeleteFunc(t.acknowledged, func(kept *storedResult) bool {
		previous := max(kept.epoch, kept.ID.Serial.Epoch)
		mayBeLost := epoch > previous && !epoch.Continues(previous) && kept.ID.Sender.Site() == s.sender.Site()
		if mayBeLost {
			kept.epoch, kept.isSent = epoch, false
			t.list, t.needsSend = append(t.list, kept), true
		}
		return mayBeLost
	})
}

// recoverResult queues the acknowledged results too. A ledger that has one ignores the repetition.
func (t *resultTable) recoverResult(record *store.Record, body []byte) (isUsed bool, err error) {
	reader := codec.NewReader(body)
	result := receipt.ReadResult(&reader)
	if err := reader.Finish(); err != nil || t.searchResult(result.ID) >= 0 {
		return false, err
	}
	t.list = append(t.list, &storedResult{Result: result, record: record})
	return true, nil
}
