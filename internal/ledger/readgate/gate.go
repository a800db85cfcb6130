// Package readgate paces the long reads of a leader, so that no number of them keeps its thread from closures and heartbeats.
package readgate

import (
	"reflect"
	"slices"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/base/queue"
	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

const (
	// measurementDelay requests the turn that follows a read. The time until that turn is the read's duration.
	measurementDelay = time.Microsecond
	// maxPause bounds the pause after a read during which the process has stalled.
	maxPause = 100 * time.Millisecond
	// MaxWait ends the wait of a request before its caller takes the ledger for unreachable.
	MaxWait = protocol.CallTimeout / 2
)

// Gate runs one read in a turn, and then pauses for as long as that turn took. Each type of operation has its own
// queue, and the queues alternate, so a flood of one type delays another by one read. The zero value is ready to use.
type Gate struct {
	// lanes has no empty queue. Its first element is served next.
	lanes []*lane
	// startedAt is when the latest read began, while isMeasuring.
	isMeasuring bool
	startedAt   monotonic.Time
	pausedUntil monotonic.Time
}

type lane struct {
	operationType reflect.Type
	reads         queue.Queue[read]
}

type read struct {
	call      *protocol.Call
	expiresAt monotonic.Time
	run       func(now monotonic.Time)
}

// EnqueueRequest calls run in a later Advance, unless call ends first. After MaxWait it ends call with Overloaded instead.
func (g *Gate) EnqueueRequest(now monotonic.Time, operation protocol.Operation, call *protocol.Call, run func(now monotonic.Time)) {
	g.enqueueRead(reflect.TypeOf(operation), read{call: call, expiresAt: now.Add(MaxWait), run: run})
}

// safetyPublish is the type of the lane that separates safety publishes from all others.
type safetyPublish struct{}

// EnqueueSafetyPublish is EnqueueRequest without a time limit, since only admission may refuse such a publish.
func (g *Gate) EnqueueSafetyPublish(call *protocol.Call, run func(now monotonic.Time)) {
	g.enqueueRead(reflect.TypeFor[safetyPublish](), read{call: call, expiresAt: monotonic.Never, run: run})
}

// EnqueuePage is EnqueueRequest without a time limit, for the next page of a stream.
func (g *Gate) EnqueuePage(call *protocol.Call, run func(now monotonic.Time)) {
	g.enqueueRead(nil, read{call: call, expiresAt: monotonic.Never, run: run})
}

func (g *Gate) enqueueRead(operationType reflect.Type, waiting read) {
	index := slices.IndexFunc(g.lanes, func(other *lane) bool { return other.operationType == operationType })
	if index < 0 {
		index, g.lanes = len(g.lanes), append(g.lanes, &lane{operationType: operationType})
	}
	g.lanes[index].reads.Push(waiting)
}

// Advance runs at most one read, and returns when it must be called again.
func (g *Gate) Advance(now monotonic.Time) monotonic.Time {
	if g.isMeasuring {
		if now <= g.startedAt {
			return g.startedAt.Add(measurementDelay)
		}
		g.isMeasuring, g.pausedUntil = false, now.Add(min(now.Sub(g.startedAt), maxPause))
	}
	for len(g.lanes) > 0 {
		if now < g.pausedUntil {
			return g.pausedUntil
		}
		switch next := g.takeRead(); {
		case !next.call.IsActive():
		case now >= next.expiresAt:
			next.call.SendError(protocol.Errorf(protocol.Overloaded, "", "the request has waited %s behind others of its kind; send fewer at once", MaxWait))
		default:
			g.isMeasuring, g.startedAt = true, now
			next.run(now)
			return now.Add(measurementDelay)
		}
	}
	return monotonic.Never
}

// takeRead removes the first read of the first lane, and moves that lane to the end.
func (g *Gate) takeRead() read {
	first := g.lanes[0]
	next := first.reads.Pop()
	if g.lanes = slices.Delete(g.lanes, 0, 1); first.reads.Len() > 0 {
		g.lanes = append(g.lanes, first)
	}
	return next
}

// EndAll ends the call of each waiting read with err.
func (g *Gate) EndAll(err *protocol.Error) {
	for len(g.lanes) > 0 {
		g.takeRead().call.SendError(err)
	}
}
