package relay

import (
	"fmt"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/transport/link"
)

const (
	// maxBatchResultCount keeps one ledger entry at about 64 KiB, so that it delays no closure.
	maxBatchResultCount = 64
	// resultRetryDelay follows a batch that the ledger has refused.
	resultRetryDelay = time.Second
)

// ResultReporter passes batch to the ledger of its sender. done may run before it returns.
type ResultReporter func(now monotonic.Time, batch *receipt.ResultBatch, done func(isCommitted bool)) (cancel func())

// resultQueue has the unacknowledged results about one sender, with at most one batch in flight. Those that arrive meanwhile are merged.
// A result leaves it with its acknowledgement or with its session, after which the device repeats it.
type resultQueue struct {
	sender  message.Sender
	waiting []queuedResult
	// isReporting is true while a batch waits for its answer, and cancel then ends that call.
	isReporting bool
	cancel      func()
	retryAt     monotonic.Time
}

type queuedResult struct {
	receipt.Result
	session    *Session
	isInFlight bool
}

func (s *Session) handleResult(result receipt.Result) error {
	if s.resultCount >= receipt.MaxUnacknowledgedResultCount {
		return fmt.Errorf("more than %d results are unacknowledged", receipt.MaxUnacknowledgedResultCount)
	}
	s.resultCount++
	queues := &s.server.resultQueues
	index := slices.IndexFunc(*queues, func(q *resultQueue) bool { return q.sender == result.ID.Sender })
	if index < 0 {
		index, *queues = len(*queues), append(*queues, &resultQueue{sender: result.ID.Sender})
	}
	(*queues)[index].waiting = append((*queues)[index].waiting, queuedResult{Result: result, session: s})
	return nil
}

// dropResults follows the end of the session, and each Attach, after which the device sends its results again.
func (s *Session) dropResults() {
	if s.resultCount == 0 {
		return
	}
	s.resultCount = 0
	for _, q := range s.server.resultQueues {
		q.waiting = slices.DeleteFunc(q.waiting, func(queued queuedResult) bool { return queued.session == s })
		if len(q.waiting) == 0 && q.isReporting {
			q.isReporting = false
			q.cancel()
		}
	}
}

// ForwardResults reports the results that have arrived since the last batch of their sender. The caller calls it on each tick.
func (s *Server) ForwardResults(now monotonic.Time) {
	s.resultQueues = slices.DeleteFunc(s.resultQueues, func(q *resultQueue) bool { return len(q.waiting) == 0 && !q.isReporting })
	for _, q := range s.resultQueues {
		if q.isReporting || now < q.retryAt {
			continue
		}
		if batch := q.buildBatch(s.config.Site); len(batch.Results) > 0 {
			q.isReporting = true
			q.cancel = s.config.ReportResults(now, batch, func(isCommitted bool) { q.finishBatch(s.now, isCommitted) })
		}
	}
}

// buildBatch withholds a result for as long as the claims of its start, since only the first result of a member counts.
func (q *resultQueue) buildBatch(site string) *receipt.ResultBatch {
	batch := &receipt.ResultBatch{Site: site, Fingerprints: map[memberset.Index]uint32{}}
	indexes := map[receipt.Result]int{}
	for i := range q.waiting {
		queued := &q.waiting[i]
		index, isKnown := indexes[queued.Result]
		queued.isInFlight = queued.session.mayReportClaims() && (isKnown || len(batch.Results) < maxBatchResultCount)
		if !queued.isInFlight {
			continue
		}
		if !isKnown {
			index, indexes[queued.Result] = len(batch.Results), len(batch.Results)
			batch.Results = append(batch.Results, receipt.MergedResult{Result: queued.Result})
		}
		batch.Results[index].Members.Add(queued.session.member)
		batch.Fingerprints[queued.session.member] = queued.session.fingerprint
	}
	return batch
}

func (q *resultQueue) finishBatch(now monotonic.Time, isCommitted bool) {
	if q.isReporting = false; !isCommitted {
		q.retryAt = now.Add(resultRetryDelay)
		return
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(queued queuedResult) bool {
		if queued.isInFlight {
			queued.session.resultCount--
			queued.session.connection.Send(link.Normal, wire.AppendResultAck(nil, queued.ID))
		}
		return queued.isInFlight
	})
}
