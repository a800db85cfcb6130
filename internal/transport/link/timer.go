package link

import (
	"container/heap"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// timer calls expire once its deadline has passed.
type timer struct {
	expire   func(now monotonic.Time)
	deadline monotonic.Time
	// position is the index in the heap plus one, or 0 if the timer is stopped.
	position int
}

// timerHeap orders the running timers by deadline.
type timerHeap []*timer

// setDeadline starts or moves t. A deadline of Never stops it.
func (h *timerHeap) setDeadline(t *timer, deadline monotonic.Time) {
	t.deadline = deadline
	switch {
	case t.position > 0 && deadline == monotonic.Never:
		heap.Remove(h, t.position-1)
	case t.position > 0:
		heap.Fix(h, t.position-1)
	case deadline != monotonic.Never:
		heap.Push(h, t)
	}
}

func (h timerHeap) getDeadline() monotonic.Time {
	if len(h) == 0 {
		return monotonic.Never
	}
	return h[0].deadline
}

func (h *timerHeap) expireTimers(now monotonic.Time) {
	for h.getDeadline() <= now {
		heap.Pop(h).(*timer).expire(now)
	}
}

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i+1, j+1
}

func (h *timerHeap) Push(item any) {
	*h = append(*h, item.(*timer))
	item.(*timer).position = len(*h)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], removed.position = nil, 0
	*h = (*h)[:last]
	return removed
}
