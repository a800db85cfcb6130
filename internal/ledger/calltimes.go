package ledger

import (
	"slices"
	"sort"
	"time"

	"github.com/kernwick/kernwick/internal/model/codec"
)

// An accepted publish deduplicates its copies only until its purge. Its sender then keeps an upper bound of its Request.CallTime.

// callPeriodsPerHistory keeps that bound at least three quarters of the history in the past.
const callPeriodsPerHistory = 4

// callTimes describes the accepted publishes of one sender that had a call time.
type callTimes struct {
	// purged is at least the call time of each purged message.
	purged uint64
	// periods ascend by sequence.
	periods []callPeriod
}

// callPeriod has the messages from firstSequence until the next period.
type callPeriod struct {
	firstSequence, maxCallTime uint64
	endsAt                     lowerTime
}

// countPeriodsThrough returns the number of periods that start at or before sequence.
func (t *callTimes) countPeriodsThrough(sequence uint64) int {
	return sort.Search(len(t.periods), func(i int) bool { return t.periods[i].firstSequence > sequence })
}

func (s *recentMessages) recordAcceptedCall(e *entry, callTime uint64) {
	if callTime == 0 {
		return
	}
	t := &s.senders[e.header.Sender].callTimes
	if len(t.periods) == 0 || s.Stamp.Lower >= t.periods[len(t.periods)-1].endsAt {
		endsAt := s.Stamp.Lower + lowerTime(s.own.getRoster().Settings.GetHistory()/callPeriodsPerHistory)
		t.periods = append(t.periods, callPeriod{firstSequence: e.header.Sequence, endsAt: endsAt})
	}
	last := &t.periods[len(t.periods)-1]
	last.maxCallTime = max(last.maxCallTime, callTime)
}

// recordReplayedCall covers a replay of e that is newer than the period of e. isCancelledReplay ignores its result until the purge.
func (s *state) recordReplayedCall(e *entry, request *Request) {
	t := &s.senders[e.header.Sender].callTimes
	coveredTime := t.purged
	if count := t.countPeriodsThrough(e.header.Sequence); count > 0 {
		coveredTime = max(coveredTime, t.periods[count-1].maxCallTime)
	}
	if _, isKnown := s.nonces.findResult(request.Nonce); !isKnown && request.CallTime > coveredTime {
		s.recordCallResult(request, s.newForgottenCallError(request))
	}
}

// recordPurgedCall follows the purge of the message of origin with sequence.
func (s *recentMessages) recordPurgedCall(origin *sender, sequence uint64) {
	t := &origin.callTimes
	count := t.countPeriodsThrough(sequence)
	// A client whose clock is far ahead must not make the sender's current calls too old.
	limit := max(time.Duration(s.Stamp.Wall)-s.own.getRoster().Settings.GetHistory()/2, 0)
	for _, period := range t.periods[:count] {
		t.purged = max(t.purged, min(period.maxCallTime, uint64(limit.Milliseconds())))
	}
	t.periods = t.periods[count:]
}

func (t *callTimes) cloneTimes() callTimes {
	return callTimes{purged: t.purged, periods: slices.Clone(t.periods)}
}

func (t *callTimes) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, t.purged), len(t.periods))
	for _, period := range t.periods {
		buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, period.firstSequence), period.maxCallTime), uint64(period.endsAt))
	}
	return buffer
}

func readCallTimes(reader *codec.Reader) callTimes {
	return callTimes{purged: reader.Uint(), periods: codec.ReadList(reader, func(reader *codec.Reader) callPeriod {
		return callPeriod{firstSequence: reader.Uint(), maxCallTime: reader.Uint(), endsAt: lowerTime(reader.Uint())}
	})}
}
