// Package aio performs file I/O without waking the Go runtime's monitor thread.
//
// In a process that is mostly idle, one ordinary blocking system call costs
// about six more context switches than the call itself: the monitor wakes,
// polls, and hands the processor to another thread. On Linux these functions
// park only the goroutine, or return at once. Elsewhere, and whenever the kernel
// lacks a feature, they make the ordinary call. journal/measurements/runtime.md has the measurements.
package aio

import (
	"sync/atomic"
	"syscall"
)

// maxInlineBytes bounds a read or a write during which the runtime cannot preempt the goroutine.
const maxInlineBytes = 256 << 10

var allowsInlineWrites atomic.Bool

// AllowInlineWrites makes WriteAt copy to the page cache without telling the
// runtime, which saves about 40% of the CPU time of a small durable write. It
// is off by default because a write that the kernel delays then stalls every
// goroutine. Turn it on in a process that is only a leaf, which cannot confirm
// anything during that delay anyway. See journal/measurements/runtime.md.
func AllowInlineWrites() { allowsInlineWrites.Store(true) }

// WakeMonitor makes an ordinary system call, which wakes the runtime's monitor
// thread. While that sleeps, nothing preempts a goroutine that computes for long.
func WakeMonitor() {
	var status syscall.Stat_t
	_ = syscall.Fstat(-1, &status) // It fails at once.
}
