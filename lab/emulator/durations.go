package emulator

import (
	"time"

	"github.com/kernwick/kernwick/internal/transport/datagram"
)

// For counters.go.
const (
	// ReportInterval is the least time between two reports of a node's counters. A
	// kill loses what the node counted since its last report.
	ReportInterval = 100 * time.Millisecond
)

// For delayline.go.
const (
	// tickDuration is the resolution of delays. Datagrams that are due in one tick share a wake-up.
	tickDuration = time.Millisecond
	// maxQuietDelay is how late a quiet datagram reaches the socket if no other follows it.
	maxQuietDelay = 20 * time.Millisecond
)

// For monitor.go.
const (
	periodDuration = datagram.MaxLifetime / periodCount
)

// For remote_queues.go.
const (
	wanUsageStep = 2 * time.Millisecond
)

// For transit.go.
const (
	// lookahead is how long before its arrival a datagram may enter a queue. It lets
	// a datagram cross a path without backlog in one step. A later arrival waits,
	// so that it takes no capacity from datagrams that arrive before it.
	lookahead = 2 * time.Millisecond
)

// For transport.go.
const (
	// pausePollInterval is how often a paused node in a shared process checks whether it may resume.
	pausePollInterval = 5 * time.Millisecond
)
