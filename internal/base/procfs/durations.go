package procfs

import "time"

// For fields.go.
const (
	// tickDuration is the unit of the times in /proc.
	tickDuration = 10 * time.Millisecond
)

// For process.go.
const (
	// stopPollInterval separates two readings of the states of a process's threads.
	stopPollInterval = 2 * time.Millisecond
)
