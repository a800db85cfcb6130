package inbox

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/wire"
)

// verdictTimeout is how long a decoder may run before a gap can replace its message.
const verdictTimeout = 30 * time.Second

// markOverdueDecoders lets the gaps of s stop waiting for decoders that have exceeded verdictTimeout.
func (w *entryWriter) markOverdueDecoders(now monotonic.Time, s *stream) {
	if len(s.gaps) == 0 || s.decoderCount == 0 {
		return
	}
	for _, candidate := range s.pending {
		switch state := candidate.arrival; {
		case state == nil || state.phase != phaseDecoding:
		case now >= state.verdictDueAt:
			candidate.lacksVerdict, s.isDecoderFailing = true, true
		default:
			w.decoderRetryAt = min(w.decoderRetryAt, state.verdictDueAt)
		}
	}
}

// lacksVerdict reports whether a decoder has failed on the message, or on the one for which it waits.
func (s *stream) lacksVerdict(e *entry) bool {
	return e.arrival != nil && (e.lacksVerdict || s.isDecoderFailing && e.arrival.phase == phaseWaiting)
}

// isBlocking reports whether anything waits for the undecoded messages in gap: another entry, or the
// node's readiness. Until then they are kept, so that the application gets them if its decoder returns.
func (s *stream) isBlocking(gap *wire.Gap) bool {
	end := getGapEnd(gap)
	return slices.ContainsFunc(s.pending, func(e *entry) bool { return e.isSafety || e.record != nil || e.serial.After(end) }) ||
		slices.ContainsFunc(s.gaps, func(other wire.Gap) bool { return getGapEnd(&other).After(end) })
}
