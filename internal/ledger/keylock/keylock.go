// Package keylock is the lock on one member's key, which at most one start holds. Only the holder gets leases, and
// only its claims count for clearance. The lock never decides which of two machines is the original: once two
// starts have run together, nobody holds it until an operator confirms. See journal/decisions/key-lock.md.
package keylock

import (
	"cmp"

	"github.com/kernwick/kernwick/internal/model/receipt"
	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// OverlapTimeout is how long after a start was superseded a relay may still hear it although it has ended.
// It is twice the lifetime of a packet, because only an operator can undo a false duplicate.
const OverlapTimeout = 2 * datagram.MaxLifetime

// Time is the ledger's upper time.
type Time int64

// State is the state of a Lock.
type State uint8

const (
	// Vacant means that the next start to register or to be heard begins to wait.
	Vacant State = iota
	// Waiting means that Lock.Start gets the lock once all other starts are silent. Their leases are already revoked.
	Waiting
	// Held means that Lock.Start holds the key.
	Held
	// Duplicate means that two starts have run together.
	Duplicate
)

// Lock is a value. The zero value belongs to a member that has never started.
type Lock struct {
	State State `cbor:"1,keyasint,omitempty"`
	// Start waits for the key or holds it. It is 0 in the other states.
	Start receipt.Incarnation `cbor:"2,keyasint,omitempty"`
	// Latest is the highest start that the ledger knows.
	Latest receipt.Incarnation `cbor:"3,keyasint,omitempty"`
	// SupersededAt is when every start other than Start should have ended.
	SupersededAt Time `cbor:"4,keyasint,omitempty"`
	// WaitingSince is when Start began to wait. It is not before SupersededAt.
	WaitingSince Time `cbor:"5,keyasint,omitempty"`
	// Earliest is the lowest start that is known to be part of a Duplicate, or 0.
	Earliest receipt.Incarnation `cbor:"6,keyasint,omitempty"`
}

// EventKind is the type of an Event.
type EventKind uint8

const (
	// Register introduces Event.Start, which exceeds Lock.Latest.
	Register EventKind = iota
	// RegisterFirst is Register for a start without any predecessor, which needs no wait.
	RegisterFirst
	// Observe means that a relay has heard Event.Start after Event.HeardAfter.
	Observe
	// Grant ends the wait of Event.Start.
	Grant
	// Confirm is an operator's statement that only Event.Start remains, or only one start if that is 0.
	Confirm
	// Evict takes the key from a start whose machine is refused.
	Evict
	// InheritDuplicate carries a duplicate over from an earlier history.
	InheritDuplicate
)

// Event is an input of Lock.Apply.
type Event struct {
	Kind       EventKind
	Start      receipt.Incarnation
	HeardAfter Time
	// RequestedAt, unless 0, is an earlier commit at which the start of a registration was already running.
	RequestedAt Time
}

// Applicant is the last start whose registration was refused for an outdated incarnation, as each first request is.
// Two machines with one key replace each other's links, which can delay the second request for seconds.
type Applicant struct {
	Nonce       uint64 `cbor:"1,keyasint,omitempty"`
	RequestedAt Time   `cbor:"2,keyasint,omitempty"`
}

// RecordRequest returns the applicant after a refused request with nonce, which is committed at now.
func (a Applicant) RecordRequest(nonce uint64, now Time) Applicant {
	if nonce == a.Nonce {
		return a
	}
	return Applicant{Nonce: nonce, RequestedAt: now}
}

// GetRequestTime returns the Event.RequestedAt of the registration with nonce.
func (a Applicant) GetRequestTime(nonce uint64) Time {
	if nonce == 0 || nonce != a.Nonce {
		return 0
	}
	return a.RequestedAt
}

// GetHolder returns the start that holds the key, or 0.
func (l Lock) GetHolder() receipt.Incarnation {
	if l.State != Held {
		return 0
	}
	return l.Start
}

// Apply returns the lock after event, which is committed at now. Except for a first start, the lock becomes Held only
// by a Grant from Waiting. So the revocation of a holder is always committed before its successor's grant is proposed.
func (l Lock) Apply(event Event, now Time) Lock {
	switch event.Kind {
	case RegisterFirst:
		next := l.admitNewStart(event, now)
		if l == (Lock{}) {
			next.State = Held
		}
		return next
	case Register:
		return l.admitNewStart(event, now)
	case Observe:
		return l.observeStart(event, now)
	case Grant:
		if l.State == Waiting && l.Start == event.Start {
			l.State = Held
		}
	case Confirm:
		if l.State == Duplicate && event.Start <= l.Latest {
			return l.supersedeOthers(event.Start, now)
		}
	case Evict:
		if l.Start != 0 {
			return l.supersedeOthers(0, now)
		}
	case InheritDuplicate:
		return Lock{State: Duplicate, Latest: l.Latest}
	}
	return l
}

// admitNewStart dates the end of the other starts by event.RequestedAt. The new start has learned Latest, so it has run from
// then until after each of them registered. One that is heard later has therefore run beside it.
func (l Lock) admitNewStart(event Event, now Time) Lock {
	if event.Start <= l.Latest {
		return l
	}
	if l.Latest = event.Start; l.State == Duplicate {
		return l
	}
	next := l.supersedeOthers(event.Start, now)
	next.SupersededAt = cmp.Or(event.RequestedAt, now)
	return next
}

func (l Lock) observeStart(event Event, now Time) Lock {
	switch {
	case event.Start > l.Latest:
		// An earlier history has registered it. A running device never registers again.
		return l.admitNewStart(event, now)
	case l.State == Duplicate:
		l.Earliest = min(l.Earliest, event.Start)
		return l
	case event.Start == l.Start || event.HeardAfter <= l.SupersededAt+Time(OverlapTimeout):
		return l
	case l.State == Vacant:
		return l.supersedeOthers(event.Start, now)
	default:
		return Lock{State: Duplicate, Latest: l.Latest, Earliest: min(l.Start, event.Start)}
	}
}

// supersedeOthers makes start wait for the key, or vacates it if start is 0.
func (l Lock) supersedeOthers(start receipt.Incarnation, now Time) Lock {
	next := Lock{State: Waiting, Start: start, Latest: l.Latest, SupersededAt: now, WaitingSince: now}
	if start == 0 {
		next.State = Vacant
	}
	return next
}
