package relay

import (
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/history"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// A device's position in a sender of its own site may be from entries that the ledger has lost, or from a history that
// has replaced the ledger. A lease would then let it move on a state that lacks closures. So it gets none until the
// feed or the ledger has explained each position. A ledger that cannot do so halts.

// positionRetryDelay spaces the reports of one device.
const positionRetryDelay = 500 * time.Millisecond

// PositionReporter asks the ledger of the server's site whether it can explain positions of member.
// done may run before it returns.
type PositionReporter func(now monotonic.Time, member memberset.Index, positions []message.ID, done func(isExplained bool)) (cancel func())

// positionWitness tracks the positions of one Attach.
type positionWitness struct {
	// attached has the Attach's positions in senders of the own site until they are explained, because the device
	// advances to the messages of this feed meanwhile.
	attached []message.ID
	// explainedEpoch is the epoch of the own feed in which every position is explained, or 0.
	explainedEpoch message.Epoch
	retryAt        monotonic.Time
	// cancelReport is nil unless a report is unanswered.
	cancelReport func()
}

func (w *positionWitness) reset() {
	if w.cancelReport != nil {
		w.cancelReport()
	}
	*w = positionWitness{}
}

func (s *Session) witnessAttach(positions []message.ID) {
	s.witness.reset()
	for _, position := range positions {
		if position.Sender.Site() == s.server.config.Site {
			s.witness.attached = append(s.witness.attached, position)
		}
	}
}

// checkPositions reports whether the device's positions permit a lease. If not, it has them reported.
func (s *Session) checkPositions() (areExplained bool) {
	own, w := s.server.origins[s.server.config.Site], &s.witness
	if own == nil || s.server.config.ReportPositions == nil {
		return true
	}
	epoch := own.feed.Base.Epoch
	if w.explainedEpoch == epoch || w.cancelReport != nil || s.server.now < w.retryAt {
		return w.explainedEpoch == epoch
	}
	positions, hasHigherHistory := s.listUnexplainedPositions(own)
	if len(positions) == 0 {
		w.explainedEpoch, w.attached = epoch, nil
		return true
	}
	isAnswered := false
	cancel := s.server.config.ReportPositions(s.server.now, s.member, positions, func(isExplained bool) {
		isAnswered, w.cancelReport, w.retryAt = true, nil, s.server.now.Add(positionRetryDelay)
		// The ledger of a higher history explains its positions, but this feed is still that of a replaced one.
		if isExplained && !hasHigherHistory {
			w.explainedEpoch, w.attached = epoch, nil
		}
	})
	if !isAnswered {
		w.cancelReport = cancel
	}
	return w.explainedEpoch == epoch
}

func (s *Session) listUnexplainedPositions(own *origin) (positions []message.ID, hasHigherHistory bool) {
	base, candidates := &own.feed.Base, slices.Clone(s.witness.attached)
	for _, progress := range s.cursorList {
		if current := (message.ID{Sender: progress.sender, Serial: progress.resolved}); current.Sender.Site() == s.server.config.Site {
			candidates = append(candidates, current)
		}
	}
	for _, position := range candidates {
		known, number := s.server.streams[position.Sender], history.OfEpoch(position.Serial.Epoch)
		switch {
		case position.Serial.Sequence == 0 || number < history.OfEpoch(base.Epoch) || position.Serial.Epoch.Continues(base.Epoch):
		case known != nil && known.findEntry(position.Serial) != nil:
		case position.Serial == base.FindLastPurged(position.Sender, s.member):
		default:
			positions = append(positions, position)
			hasHigherHistory = hasHigherHistory || number > history.OfEpoch(base.Epoch)
		}
	}
	return positions, hasHigherHistory
}
