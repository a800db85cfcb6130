package sim

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// event is something that happens at a virtual time.
type event interface{ handleEvent() }

// callback is an event that is a function.
type callback func()

func (c callback) handleEvent() { c() }

// wheelSize is the number of ticks that the clock's wheel covers. It is a power of two.
const wheelSize = 4096

// clock orders events by tick, and within a tick by when they were scheduled. It is a
// timing wheel: an event that is more than one turn away stays in its slot until its turn.
type clock struct {
	// tick is the resolution of virtual time. Whatever reaches a node within one tick is one batch.
	tick  time.Duration
	now   monotonic.Time
	slots [wheelSize][]scheduledEvent
	// spare is the storage of the last slot that ran.
	spare []scheduledEvent
}

type scheduledEvent struct {
	at monotonic.Time
	event
}

// roundUp returns the first tick after the present one that is not before at.
func (c *clock) roundUp(at monotonic.Time) monotonic.Time {
	step := monotonic.Time(c.tick)
	return max((at+step-1)/step*step, c.now+step)
}

func (c *clock) findSlot(at monotonic.Time) *[]scheduledEvent {
	return &c.slots[at/monotonic.Time(c.tick)%wheelSize]
}

// scheduleEvent fires e at roundUp(at).
func (c *clock) scheduleEvent(at monotonic.Time, e event) {
	at = c.roundUp(at)
	slot := c.findSlot(at)
	*slot = append(*slot, scheduledEvent{at, e})
}

func (c *clock) scheduleAfter(delay time.Duration, run func()) {
	c.scheduleEvent(c.now.Add(delay), callback(run))
}

// runTick advances to the next tick and fires its events.
func (c *clock) runTick() {
	c.now = c.now.Add(c.tick)
	slot := c.findSlot(c.now)
	if len(*slot) == 0 {
		return
	}
	events := *slot
	*slot = c.spare[:0]
	for _, scheduled := range events {
		if scheduled.at == c.now {
			scheduled.handleEvent()
		} else {
			*slot = append(*slot, scheduled)
		}
	}
	clear(events)
	c.spare = events
}
