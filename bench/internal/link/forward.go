package link

import (
	"bytes"
	"context"
	"io"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxSegmentBytes bounds one read, and is therefore the granularity of the rate limit.
	maxSegmentBytes = 8 << 10
	// maxSegmentCount bounds the reads in transit, however small they are.
	maxSegmentCount = 1024
)

// segment is the result of one read, on its way through the link.
type segment struct {
	data  []byte
	dueAt time.Time
}

// forwardStream copies source to destination at the rate and with the latency of shape,
// until either fails or ctx ends. The caller must then close source.
func forwardStream(ctx context.Context, destination io.Writer, source io.Reader, shape Shape) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	window := semaphore.NewWeighted(int64(shape.BufferBytes))
	segments := make(chan segment, maxSegmentCount)
	go readSegments(ctx, source, shape, window, segments)

	var due []byte
	next, isOpen := <-segments
	for isOpen {
		time.Sleep(time.Until(next.dueAt))
		// One write carries every segment that is due, so that the receiver wakes once for them.
		due = due[:0]
		hasNext := true
		for now := time.Now(); hasNext && !next.dueAt.After(now); {
			due = append(due, next.data...)
			select {
			case next, hasNext = <-segments:
			default:
				hasNext = false
			}
		}
		if _, err := destination.Write(due); err != nil {
			return
		}
		window.Release(int64(len(due)))
		if !hasNext {
			next, isOpen = <-segments
		}
	}
}

// readSegments stamps each read with the time at which its last byte arrives. It closes segments.
func readSegments(ctx context.Context, source io.Reader, shape Shape, window *semaphore.Weighted, segments chan<- segment) {
	defer close(segments)
	buffer := make([]byte, min(maxSegmentBytes, shape.BufferBytes))
	var busyUntil time.Time
	for {
		count, err := source.Read(buffer)
		if err != nil || window.Acquire(ctx, int64(count)) != nil {
			return
		}
		if now := time.Now(); busyUntil.Before(now) {
			busyUntil = now
		}
		busyUntil = busyUntil.Add(time.Duration(count) * time.Second / time.Duration(shape.BytesPerSecond))
		select {
		case segments <- segment{bytes.Clone(buffer[:count]), busyUntil.Add(shape.Latency)}:
		case <-ctx.Done():
			return
		}
	}
}
