package zones

import (
	"cmp"
	"slices"

	"github.com/kernwick/kernwick/internal/ledger/fsm/receipts"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/ledger/permit"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// ZoneTable is the state of the site's zones. Its exported fields are replicated. Its sets, the
// data of its payloads and each publication's Messages are replaced, never modified.
type ZoneTable struct {
	// Zones has each zone that was ever closed, in name order.
	Zones []Zone `cbor:"1,keyasint,omitempty"`
	// Robots is by member index, and may be shorter than the roster.
	Robots     []zoneRobot `cbor:"2,keyasint,omitempty"`
	LastPeriod uint64      `cbor:"3,keyasint,omitempty"`

	State publication `cbor:"4,keyasint,omitzero"`
	// Subscribers get the state. A member never leaves the set, because it would take its last state for the current one.
	Subscribers memberset.Set `cbor:"5,keyasint,omitzero"`
	// Superseded has the numbers of the retained messages that no member needs, oldest first.
	Superseded []uint64 `cbor:"6,keyasint,omitempty"`
	// Unpublished is the stamp of the first change that some member has not been sent, or nil.
	Unpublished *ledgertime.Stamp `cbor:"7,keyasint,omitempty"`
	// NextBroadcastAt is the earliest time of the next publication to every member.
	NextBroadcastAt ledgertime.Lower `cbor:"8,keyasint,omitempty"`
	// RosterVersion is the version of the own roster that the publications account for.
	RosterVersion uint64 `cbor:"9,keyasint,omitempty"`
	// Marker is the empty message of marker.go. IsMarkerDue means that a robot may not have been sent it.
	Marker      publication `cbor:"10,keyasint,omitzero"`
	IsMarkerDue bool        `cbor:"11,keyasint,omitempty"`
	// Unnamed has the robots that need the marker to name their start. It is replaced, never modified.
	Unnamed memberset.Set `cbor:"30,keyasint,omitzero"`
	// RecipientsMark belongs to the last settings under which further members are told of closures.
	RecipientsMark permit.Mark `cbor:"12,keyasint,omitempty"`
	// ZonesOnlyMark belongs to the last settings that withdrew zones_only from a class.
	ZonesOnlyMark permit.Mark `cbor:"13,keyasint,omitempty"`

	// Awaited has the robots whose confirmation a new closure needs, and which have not been sent it.
	Awaited memberset.Set `cbor:"40,keyasint,omitzero"`
	// PacedUntil is the earliest time of the next publication to Awaited.
	PacedUntil ledgertime.Lower `cbor:"41,keyasint,omitempty"`

	// Lacking has the robots that get no lease until they confirm the payload of a closed zone.
	Lacking memberset.Set `cbor:"42,keyasint,omitzero"`
	// OverdueAt is when Lacking may next grow by itself, and LongerLimitAt when a ShorterLimit may next end. 0 means never.
	OverdueAt     ledgertime.Lower `cbor:"43,keyasint,omitempty"`
	LongerLimitAt ledgertime.Lower `cbor:"44,keyasint,omitempty"`
	// OverdueMark is the AddedMark of the payload that becomes overdue at OverdueAt.
	OverdueMark permit.Mark `cbor:"45,keyasint,omitempty"`
	// OutageMark is the last one at a RestartWaits or a change of leader. A payload up to it is overdue, since a relay may have counted the outage.
	OutageMark permit.Mark `cbor:"46,keyasint,omitempty"`

	// Urgent has the members in the zones that the command in progress has changed.
	Urgent memberset.Set `cbor:"-"`
}

// Zone is a zone that has been closed at least once.
type Zone struct {
	Name string `cbor:"1,keyasint"`
	// Closures is in order of holder.
	Closures []zoneClosure `cbor:"2,keyasint,omitempty"`
	// Period identifies the time for which the zone has stayed closed. Every state from FirstSequence on belongs to it.
	Period        uint64 `cbor:"3,keyasint,omitempty"`
	FirstSequence uint64 `cbor:"4,keyasint,omitempty"`
	// Reopening is published only while the zone is open.
	Reopening PublishedPayload `cbor:"5,keyasint,omitzero"`
	// IsInClearPeriod means that the audit log has the start of a clear period, and not its end.
	IsInClearPeriod bool `cbor:"6,keyasint,omitempty"`
	// IsInAppliedPeriod is the same for LevelApplied.
	IsInAppliedPeriod bool `cbor:"20,keyasint,omitempty"`
	// ClosedMark belongs to the start of Period.
	ClosedMark permit.Mark `cbor:"7,keyasint,omitempty"`
}

// zoneClosure is one holder's closure of a zone.
type zoneClosure struct {
	Holder   string           `cbor:"1,keyasint"`
	ID       string           `cbor:"2,keyasint"`
	Reason   string           `cbor:"3,keyasint,omitempty"`
	Caller   string           `cbor:"4,keyasint,omitempty"`
	ClosedAt ledgertime.Wall  `cbor:"5,keyasint"`
	Payload  PublishedPayload `cbor:"6,keyasint,omitzero"`
}

// PublishedPayload is the payload of a closure or a reopening, and its delivery. Without Data it is the zero value.
type PublishedPayload struct {
	protocol.ZonePayload `cbor:"1,keyasint"`
	Digest               message.Digest `cbor:"4,keyasint"`
	Publication          publication    `cbor:"2,keyasint,omitzero"`
	// Confirmed has, for each level, the robots that have confirmed the payload since their latest start.
	Confirmed receipts.LevelSets `cbor:"3,keyasint,omitzero"`
	// Refusers have refused a message with the payload, and have not confirmed one since.
	Refusers memberset.Set `cbor:"10,keyasint,omitzero"`
	// IsAmbiguous means that another closure of the zone has had the same Data with another ContentType.
	IsAmbiguous bool `cbor:"11,keyasint,omitempty"`
	// AddedMark belongs to the closure that brought the payload.
	AddedMark permit.Mark `cbor:"5,keyasint,omitempty"`
}

// NewPublishedPayload returns a payload that no robot has been sent.
func NewPublishedPayload(payload protocol.ZonePayload) PublishedPayload {
	if len(payload.Data) == 0 {
		return PublishedPayload{}
	}
	return PublishedPayload{ZonePayload: payload, Digest: message.ComputeDigest(payload.Data)}
}

// IsInUse reports whether any zone was ever closed, or any member reads the state.
func (t *ZoneTable) IsInUse() bool { return len(t.Zones) > 0 || !t.Subscribers.IsEmpty() }

// IsClosed accepts nil, which is a zone that was never closed.
func (z *Zone) IsClosed() bool { return z != nil && len(z.Closures) > 0 }

func (z *Zone) searchHolder(holder string) (index int, found bool) {
	return slices.BinarySearchFunc(z.Closures, holder, func(c zoneClosure, target string) int { return cmp.Compare(c.Holder, target) })
}

// allPayloads yields the payloads that robots must have: those of the closures, or that of the reopening.
func (z *Zone) allPayloads(yield func(*PublishedPayload) bool) {
	if !z.IsClosed() && len(z.Reopening.Data) > 0 {
		yield(&z.Reopening)
	}
	for i := range z.Closures {
		if payload := &z.Closures[i].Payload; len(payload.Data) > 0 && !yield(payload) {
			return
		}
	}
}

// allPayloads yields zone.allPayloads of every zone, each with the zone's name.
func (t *ZoneTable) allPayloads(yield func(string, *PublishedPayload) bool) {
	for i := range t.Zones {
		for payload := range t.Zones[i].allPayloads {
			if !yield(t.Zones[i].Name, payload) {
				return
			}
		}
	}
}

// markAmbiguousPayloads follows the addition of a closure. The mark stays, since a robot may still have the other payload.
func (z *Zone) markAmbiguousPayloads() {
	for payload := range z.allPayloads {
		for other := range z.allPayloads {
			payload.IsAmbiguous = payload.IsAmbiguous || other.Digest == payload.Digest && other.ContentType != payload.ContentType
		}
	}
}

func (t *ZoneTable) sumPayloadBytes() (total int) {
	for i := range t.Zones {
		total += len(t.Zones[i].Reopening.Data)
		for j := range t.Zones[i].Closures {
			total += len(t.Zones[i].Closures[j].Payload.Data)
		}
	}
	return total
}

func (t *ZoneTable) searchZone(name string) (index int, found bool) {
	return slices.BinarySearchFunc(t.Zones, name, func(z Zone, target string) int { return cmp.Compare(z.Name, target) })
}

// FindZone returns nil for a zone that was never closed. The result is valid until a zone is added.
func (t *ZoneTable) FindZone(name string) *Zone {
	if index, found := t.searchZone(name); found {
		return &t.Zones[index]
	}
	return nil
}

func (t *ZoneTable) findOrAddZone(name string) *Zone {
	index, found := t.searchZone(name)
	if !found {
		t.Zones = slices.Insert(t.Zones, index, Zone{Name: name})
	}
	return &t.Zones[index]
}

func (t *ZoneTable) findClosure(name, holder string) *zoneClosure {
	if z := t.FindZone(name); z != nil {
		if index, found := z.searchHolder(holder); found {
			return &z.Closures[index]
		}
	}
	return nil
}

// CloneTable returns a copy that later commands do not change.
func (t *ZoneTable) CloneTable() ZoneTable {
	clone := *t
	clone.Zones, clone.Robots, clone.Superseded = slices.Clone(t.Zones), slices.Clone(t.Robots), slices.Clone(t.Superseded)
	for i := range clone.Zones {
		clone.Zones[i].Closures = slices.Clone(clone.Zones[i].Closures)
	}
	return clone
}
