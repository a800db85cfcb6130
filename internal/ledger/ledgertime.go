package ledger

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

const (
	// unknownPast precedes every ledger time, also after any permitted duration is added to it.
	unknownPast upperTime = math.MinInt64 / 2
	noDeadline  upperTime = math.MaxInt64
)

// Time is a reading of a ledger's upper clock. A request that carries one cannot appear newer
// than that reading, however long it is delayed. The zero value means that there is no reading.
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

// AsReading rounds t down to an even value, as every ledger_time of the HTTP API is. A feed gets those in order.
func (t Time) AsReading() Time { return t.Add(-time.Duration(t.Upper & 1)) }

// AsEstimate rounds t down to an odd value, which marks a lower bound that a client has computed. Those have no order.
func (t Time) AsEstimate() Time { return t.AsReading().Add(-1) }

func (t upperTime) isEstimate() bool { return t&1 == 1 }

// String returns the opaque form of the HTTP API, which is empty for the zero Time.
func (t Time) String() string {
	if t == (Time{}) {
		return ""
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, t.Timeline), uint64(t.Upper)))
}

// ParseTime parses what Time.String returned for a reading.
func ParseTime(text string) (Time, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) != 16 || [16]byte(data) == [16]byte{} {
		return Time{}, fmt.Errorf("ledger time %.100q must be the base64 form of 16 bytes", text)
	}
	return Time{Timeline: binary.BigEndian.Uint64(data), Upper: upperTime(binary.BigEndian.Uint64(data[8:]))}, nil
}

// readTime converts a local time of the leader.
func (r *Replica) readTime(local monotonic.Time) Time {
	return Time{Timeline: r.state.Timeline, Upper: r.clock.getUpper(local)}
}

// getIssueTime returns the earliest time at which the caller may have issued request, which the current command carries.
func (s *siteTable) getIssueTime(request *Request) upperTime { return s.convertTime(request.IssuedAt) }

// convertTime returns a time no later than reading. The zero reading means the time of the current command.
func (s *siteTable) convertTime(reading Time) upperTime {
	switch {
	case reading == Time{}:
		return s.Stamp.Upper
	case reading.Timeline != s.Timeline || reading.Upper > s.Stamp.Upper:
		return unknownPast
	default:
		return max(reading.Upper, unknownPast)
	}
}

// computeDeadline returns the upper time at which duration, counted from the current command, ends.
func (s *stateCore) computeDeadline(duration time.Duration) upperTime {
	return s.Stamp.Upper + upperTime(duration)
}

// lapseDeadlines ends every statement about real time, because an unknown time has passed before the current command.
func (s *memberRegistry) lapseDeadlines() {
	s.Timeline = s.Stamp.ClockID
	for i := range s.members.states {
		member := &s.members.states[i]
		lapsed := positionReport{Source: member.Report.Source} // keepPositionsLapsed needs it.
		if lapsed.Source != "" {
			lapsed.NamedAt, lapsed.ContestedAt = s.Stamp.Upper, s.Stamp.Upper
		}
		member.Immobilization, member.Report = nil, lapsed
	}
	s.clearanceVersion++
}
