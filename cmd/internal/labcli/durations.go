package labcli

import "time"

// For demo.go.
const (
	// demoTimeout bounds a step that is expected to succeed.
	demoTimeout = time.Minute
	// demoPauseDuration is how long the demo shows the paused robot as pending.
	demoPauseDuration = 3 * time.Second
)

// For sim.go.
const (
	// simProgressInterval is the least real time between two lines of progress.
	simProgressInterval = 15 * time.Second
)
