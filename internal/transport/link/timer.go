package link

import (
	"container/heap"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// timer calls expire once its deadline has passed.
type timer struct {
	expire func(now monotonic.Time)
	// position is the index in the heap plus one, or 0 if the timer is stopped.
	position int
}

// runningTimer keeps the deadline in the heap, so that a comparison does not load the memory of two links.
type runningTimer struct {
	deadline monotonic.Time
	*timer
}

// timerHeap orders the running timers by deadline.
type timerHeap []runningTimer

// setDeadline starts or moves t. A deadline of Never stops it.
func (h *timerHeap) setDeadline(t *timer, deadline monotonic.Time) {
	switch {
	case t.position > 0 && deadline == monotonic.Never:
		heap.Remove(h, t.position-1)
	case t.position > 0 && (*h)[t.position-1].deadline != deadline:
		(*h)[t.position-1].deadline = deadline
		heap.Fix(h, t.position-1)
	case t.position == 0 && deadline != monotonic.Never:
		*h = append(*h, runningTimer{deadline, t})
		t.position = len(*h)
		heap.Fix(h, len(*h)-1)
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

// Push only completes heap.Interface. setDeadline appends, because converting a runningTimer to an interface would allocate.
func (h *timerHeap) Push(item any) { *h = append(*h, item.(runningTimer)) }

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last].timer
	(*h)[last], removed.position = runningTimer{}, 0
	*h = (*h)[:last]
	return removed
}
