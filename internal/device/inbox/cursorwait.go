package inbox

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/model/codec"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/model/zonestate"
	"github.com/kernwick/kernwick/internal/storage/store"
)

// cursorTimeout bounds a cursorWait, because a node must confirm even if no application runs.
const cursorTimeout = 5 * time.Second

// cursorWait delays the Delivered claims of a disk that may be wiped or rolled back. Only the application's cursor shows which of its messages were gaps.
type cursorWait struct {
	// endsAt is 0 unless the wait is in progress.
	endsAt monotonic.Time
	// isDecided means that no further wait begins.
	isDecided bool
	// hasWithheldClaims means that a replay must follow the wait.
	hasWithheldClaims bool
	// isReady means that each further safety message is newer than this start, so no cursor has it as a gap.
	isReady bool
}

// IsWaitingAfterCrash reports whether NoteReady is needed: a cursorWait is in progress, although the disk has the previous start.
// Readiness can miss a message of an unreachable site, so a disk that lacks a start keeps the whole wait.
func (in *Inbox) IsWaitingAfterCrash() bool {
	u := &in.uplink
	return u.replay.cursorWait.endsAt != 0 && !u.replay.cursorWait.isReady && u.incarnation == u.starts.recovered.incarnation+1
}

// NoteReady records that this start has held every retained safety message. Later ones are exempt from the cursorWait.
func (in *Inbox) NoteReady() { in.uplink.replay.cursorWait.isReady = true }

func (s *stream) isNewerThanStart(serial message.Serial) bool {
	return s.firstAfterReady.Sequence != 0 && !s.firstAfterReady.After(serial)
}

// beginCursorWait precedes each Attach.
func (u *uplink) beginCursorWait(now monotonic.Time) {
	if !u.replay.cursorWait.isDecided && u.config.Site != "" {
		u.replay.cursorWait.endsAt = now.Add(cursorTimeout)
	}
	u.replay.cursorWait.isDecided = true
}

func (w *cursorWait) endWait() { w.endsAt, w.isDecided = 0, true }

func (w *cursorWait) checkTimeout(now monotonic.Time) {
	if now >= w.endsAt {
		w.endsAt = 0
	}
}

func (w *cursorWait) isOver() bool { return w.isDecided && w.endsAt == 0 }

// noteApplicationCursor follows the presentation of a cursor.
func (u *uplink) noteApplicationCursor() {
	u.replay.cursorWait.endWait()
	u.starts.current.flags |= startHasApplication
}

// getReplayDeadline returns when the withheld claims are due, or Never.
func (w *cursorWait) getReplayDeadline() monotonic.Time {
	if !w.hasWithheldClaims {
		return monotonic.Never
	}
	return w.endsAt
}

// withholdDeliveries returns claims with Skipped for Delivered between stream.claimableThrough and firstAfterReady, so that the relay still continues.
// The relay needs the earlier claims to find where the device has left the ledger's history.
func (u *uplink) withholdDeliveries(claims []receipt.Claim) (result []receipt.Claim) {
	if u.replay.cursorWait.endsAt == 0 {
		return claims
	}
	for index, claim := range claims {
		if claim.Outcome == receipt.Delivered && !zonestate.IsReserved(claim.Sender) {
			s, delivered := u.streams.bySender[claim.Sender], claim
			if end := s.claimableThrough; claim.End().After(end) {
				result = trimRuns(result, claims[index:index+1], end)
				claim.First, claim.Outcome = getFirstSequenceAfter(end, claim.Epoch, claim.First), receipt.Skipped
				u.replay.cursorWait.hasWithheldClaims = true
				if s.isNewerThanStart(claim.End()) {
					delivered.First = claim.First
					if first := s.firstAfterReady; first.Epoch == claim.Epoch && first.Sequence > claim.First {
						claim.Last, delivered.First = first.Sequence-1, first.Sequence
						result = append(result, claim)
					}
					claim = delivered
				}
			}
		}
		result = append(result, claim)
	}
	return result
}

// getLastClaimable returns the serial after which no start can have sent a Delivered claim of s, except for a message that was newer than that start.
func (u *uplink) getLastClaimable(s *stream) message.Serial {
	if u.replay.cursorWait.isOver() || zonestate.IsReserved(s.sender) || s.claimableThrough.After(s.getConfirmed()) {
		return s.getConfirmed()
	}
	return s.claimableThrough
}

// markClaimable exempts the resolved entries from the cursorWait.
func (t *streamTable) markClaimable() {
	for _, s := range t.list {
		s.claimableThrough = s.getResolved()
	}
}

// Bits of startState.flags.
const (
	// startHasApplication means that an application has presented a cursor to this disk, in any start.
	startHasApplication byte = 1 << iota
	// startIsClosed means that the inbox was closed after its cursorWait.
	startIsClosed
	// startIsWaiting means that the messages after the record are subject to a cursorWait that has not ended.
	startIsWaiting
	// startLacksZoneHistory means that the disk began without a zone state, and has not been current outside a recovery since.
	startLacksZoneHistory
)

// startState is the body of a kindStart record.
type startState struct {
	// incarnation is that of the last registered start that finished its cursorWait, or 0.
	incarnation receipt.Incarnation
	flags       byte
}

// isContinuedBy reports whether no application can have got an entry between this state and the start with incarnation.
// A copy of a running node's disk equals that of a crashed one.
func (s startState) isContinuedBy(incarnation receipt.Incarnation) bool {
	return incarnation == s.incarnation+1 && (s.flags&startHasApplication == 0 || s.flags&startIsClosed != 0)
}

// startMarker lets the next start decide whether its disk may be rolled back.
type startMarker struct {
	// recovered is the state that Open found, and stored is that of record, which may be nil.
	recovered, stored, current startState
	record                     *store.Record
}

// storeStartState appends a kindStart record if the state has changed. It requests no sync.
func (in *Inbox) storeStartState() {
	marker := &in.uplink.starts
	if in.uplink.replay.cursorWait.isOver() {
		marker.current.flags &^= startIsWaiting
		if in.uplink.incarnation != 0 {
			marker.current.incarnation = in.uplink.incarnation
		}
		if in.writer.isClosed {
			marker.current.flags |= startIsClosed
		}
	}
	if state := marker.current; state != marker.stored && in.config.Site != "" && in.log.Err() == nil {
		superseded := marker.record
		marker.record, marker.stored = in.log.Append(kindStart, codec.AppendUint([]byte{state.flags}, state.incarnation)), state
		releaseRecords(in.log, superseded)
	}
}

func (r *recovery) recoverStart(record *store.Record, body []byte) (isUsed bool, err error) {
	marker, reader := &r.uplink.starts, codec.NewReader(body)
	state := startState{flags: reader.Byte(), incarnation: receipt.Incarnation(reader.Uint32())}
	if err := reader.Err(); err != nil {
		return false, err
	}
	if marker.record != nil {
		r.superseded = append(r.superseded, marker.record)
	}
	*marker = startMarker{recovered: state, stored: state, current: state, record: record}
	marker.current.flags &^= startIsClosed
	r.streams.markClaimable()
	return true, nil
}

// beginStart follows the recovery of the entries.
func (r *recovery) beginStart() {
	if marker := &r.uplink.starts; marker.recovered.flags&startIsWaiting == 0 {
		marker.current.flags |= startIsWaiting
		r.streams.markClaimable()
	}
}
