// Package queue is a first-in, first-out queue that reuses its memory.
package queue

// Queue holds elements in insertion order. The zero value is an empty queue.
type Queue[T any] struct {
	elements []T
	head     int
}

// Len returns the number of elements.
func (q *Queue[T]) Len() int { return len(q.elements) - q.head }

// Push adds element at the back.
func (q *Queue[T]) Push(element T) {
	if len(q.elements) == cap(q.elements) && q.head > len(q.elements)/2 {
		length := copy(q.elements, q.elements[q.head:])
		clear(q.elements[length:])
		q.elements, q.head = q.elements[:length], 0
	}
	q.elements = append(q.elements, element)
}

// Peek returns the front element of a queue that is not empty.
func (q *Queue[T]) Peek() T { return q.elements[q.head] }

// Pop removes and returns the front element of a queue that is not empty.
func (q *Queue[T]) Pop() T {
	var zero T
	element := q.elements[q.head]
	q.elements[q.head] = zero
	if q.head++; q.head == len(q.elements) {
		q.elements, q.head = q.elements[:0], 0
	}
	return element
}
