package relay

import (
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/model/message"
	"github.com/kernwick/kernwick/internal/model/wire"
	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// A device with identity.Capabilities.HasStateDeltas gets each zone state inside its offer: the first of a session whole,
// and each later one as a delta from the one before. Neither depends on a message that may expire meanwhile.

// deltaCacheCount bounds the deltas that a relay keeps. The robots of a site have few distinct latest states.
const deltaCacheCount = 64

// offeredState is a zone state that a session has sent inside an offer. data is immutable, and nil if there is none.
type offeredState struct {
	serial message.Serial
	data   []byte
}

// stateDeltas computes the delta between two zone states once, for all devices.
type stateDeltas struct {
	cache map[statePair]cachedDelta
	order queue.Queue[statePair]
}

type statePair struct{ base, target message.Serial }

// cachedDelta has the payload of an offer with the encoding wire.Delta, and the target, which the sessions then share.
type cachedDelta struct{ payload, target []byte }

// findDelta returns the zero value if the payload of target is not readable.
func (d *stateDeltas) findDelta(base offeredState, target entry) cachedDelta {
	pair := statePair{base.serial, target.serial}
	if cached, found := d.cache[pair]; found {
		return cached
	}
	data := target.blob.ReadAll()
	if data == nil {
		return cachedDelta{}
	}
	if d.cache == nil {
		d.cache = map[statePair]cachedDelta{}
	}
	if d.order.Len() == deltaCacheCount {
		delete(d.cache, d.order.Pop())
	}
	d.cache[pair] = cachedDelta{payload: zonestate.AppendDelta(base.serial.Append(nil), base.data, data), target: data}
	d.order.Push(pair)
	return d.cache[pair]
}

func (s *Session) takesDelta(progress *cursor, next entry) bool {
	return progress.sender == s.server.stateSender && s.connection.Capabilities().HasStateDeltas && zonestate.IsDeltaSize(int(next.header.Size))
}

// encodeState chooses the representation of a zone state for which takesDelta holds, and makes that state the next base.
func (s *Session) encodeState(next entry) (wire.Encoding, []byte) {
	var delta cachedDelta
	if s.baseState.data == nil {
		delta.target = next.blob.ReadAll()
	} else {
		delta = s.server.deltas.findDelta(s.baseState, next)
	}
	if delta.target == nil {
		return wire.Absent, nil
	}
	s.baseState = offeredState{serial: next.serial, data: delta.target}
	if delta.payload == nil || len(delta.payload) >= len(delta.target) {
		return wire.Plain, delta.target
	}
	return wire.Delta, delta.payload
}
