// Package job describes blocking work that the protocol core hands to its driver.
package job

import "github.com/kernwick/kernwick/internal/base/monotonic"

// Job is a disk write, a sync, or a long computation. The driver may run several at once.
type Job struct {
	// Run does the work on any goroutine. It must not touch state that the core uses meanwhile.
	Run func()
	// Finish runs in the core, after Run has returned.
	Finish func(now monotonic.Time)
	// IsLong means that Run may compute for more than a few milliseconds.
	IsLong bool
}

// Submit queues a job. It never calls Run or Finish before it returns.
type Submit func(Job)
