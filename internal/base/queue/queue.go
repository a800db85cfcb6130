// Package queue provides a first-in, first-out queue whose items are contiguous in memory.
package queue

import "slices"

// maxIdleCapacity is the largest capacity, in items, that an empty queue keeps.
const maxIdleCapacity = 32 << 10

// Queue reuses its storage, so a steady flow does not allocate. The zero value is empty.
type Queue[T any] struct {
	storage []T
	head    int
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return len(q.storage) - q.head }

// Items returns the items, oldest first. The slice is valid until the queue changes.
func (q *Queue[T]) Items() []T { return q.storage[q.head:] }

// Push appends items.
func (q *Queue[T]) Push(items ...T) { copy(q.Extend(len(items)), items) }

// Extend appends count zero items and returns them.
func (q *Queue[T]) Extend(count int) []T {
	if len(q.storage)+count > cap(q.storage) && q.head >= q.Len() {
		length := copy(q.storage, q.Items())
		clear(q.storage[q.head:])
		q.storage, q.head = q.storage[:length], 0
	}
	length := len(q.storage)
	if length+count > cap(q.storage) {
		// slices.Grow alone adds a quarter to a large slice, so a burst would allocate five times its size.
		q.storage = slices.Grow(q.storage, max(count, length))
	}
	q.storage = q.storage[:length+count]
	return q.storage[length:]
}

// Drop removes the count oldest items.
func (q *Queue[T]) Drop(count int) {
	clear(q.Items()[:count])
	q.head += count
	if q.Len() > 0 {
		return
	}
	q.storage, q.head = q.storage[:0], 0
	if cap(q.storage) > maxIdleCapacity {
		q.storage = nil
	}
}

// Pop removes and returns the oldest item.
func (q *Queue[T]) Pop() T {
	item := q.storage[q.head]
	q.Drop(1)
	return item
}
