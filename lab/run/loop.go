package run

import (
	"context"
	"sync"
	"time"
)

// eventLoop serializes the load driver's callbacks on the real clock. It implements load.Clock.
type eventLoop struct {
	// ctx ends with the run. No callback runs afterwards.
	ctx       context.Context
	startedAt time.Time
	mutex     sync.Mutex
	// workers counts the goroutines that make blocking calls.
	workers sync.WaitGroup
	// maxTimerLag is the longest time by which a scheduled callback was late.
	maxTimerLag time.Duration
}

func (l *eventLoop) Now() time.Duration { return time.Since(l.startedAt) }

func (l *eventLoop) Schedule(at time.Duration, run func()) {
	at = max(at, l.Now())
	time.AfterFunc(at-l.Now(), func() {
		l.runCallback(func() {
			l.maxTimerLag = max(l.maxTimerLag, l.Now()-at)
			run()
		})
	})
}

// runCallback runs a callback of the driver, unless the run has ended.
func (l *eventLoop) runCallback(run func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx.Err() == nil {
		run()
	}
}

// waitUntilIdle returns when no callback and no blocking call is running. ctx must have ended.
func (l *eventLoop) waitUntilIdle() {
	l.runCallback(nil)
	l.workers.Wait()
}

// startCall makes a blocking call on its own goroutine, and posts the result to done.
func startCall[T any](l *eventLoop, call func() (T, error), done func(T, error)) {
	l.workers.Go(func() {
		result, err := call()
		l.runCallback(func() { done(result, err) })
	})
}

// startAction is startCall for a call without a result.
func (l *eventLoop) startAction(call func() error, done func(error)) {
	startCall(l, func() (struct{}, error) { return struct{}{}, call() }, func(_ struct{}, err error) { done(err) })
}
