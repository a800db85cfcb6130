package ledger

import (
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/position"
)

// unknownPast precedes every ledger time, also after any permitted duration is added to it.
const unknownPast upperTime = math.MinInt64 / 2

// Time is a reading of a ledger's upper clock. Relays date their reports with it.
// The zero value means that there is no reading.
type Time struct {
	_ struct{} `cbor:",toarray"`
	// Timeline changes whenever the ledger may have missed some real time, as in a cold start.
	Timeline uint64
	Upper    upperTime
}

// Add returns t + duration, or the zero Time if t is zero.
func (t Time) Add(duration time.Duration) Time {
	if t != (Time{}) {
		t.Upper += upperTime(duration)
	}
	return t
}

// readTime converts a local time of the leader.
func (r *Replica) readTime(local monotonic.Time) Time {
	return Time{Timeline: r.state.Timeline, Upper: r.clock.getUpper(local)}
}

// computeDeadline returns the upper time at which duration, counted from the current command, ends.
func (s *stateCore) computeDeadline(duration time.Duration) upperTime {
	return s.Stamp.Upper + upperTime(duration)
}

// lapseDeadlines ends every statement about real time, because an unknown time has passed before the current command.
func (s *memberRegistry) lapseDeadlines() {
	s.Timeline = s.Stamp.ClockID
	for i := range s.members.states {
		s.members.states[i].Immobilization = nil
	}
	s.changePositions(position.Register.LapseDeadlines)
}
