package run

import (
	"time"

	"github.com/kernwick/kernwick/internal/node/relayrole"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

// For api.go.
const (
	// attemptTimeout bounds a request that the client does not repeat through another gateway by itself.
	attemptTimeout = 2 * time.Second
)

// For barrier.go.
const (
	// barrierPollInterval separates two reads of a barrier.
	barrierPollInterval = time.Second
)

// For diskprobe.go.
const (
	// diskProbeInterval separates two syncs of measureLongestSync.
	diskProbeInterval = 100 * time.Millisecond
)

// For run.go.
const (
	// progressInterval separates two lines of progress.
	progressInterval = 5 * time.Second
	// barrierMargin is how long after the last arrival at a barrier every machine has seen it.
	barrierMargin = 5 * time.Second
	// barrierTimeout is how long after the end of a phase a machine counts as failed.
	barrierTimeout = 20 * time.Second
	// warmUpDelay lasts from a new fleet's readiness until its devices have stored their first relay list. Each has run for
	// credit.ReclaimDelay by then. They all create a file at the same instant, which stalls a disk that they share by 15 to 50 ms.
	warmUpDelay = relayrole.FirstRelayListDelay - credit.ReclaimDelay + 500*time.Millisecond
)

// For stalls.go.
const (
	timerProbeInterval = 10 * time.Millisecond
	// A timer or a sync stalls for the time that it takes beyond these.
	usualTimerLag, usualSyncTime = 2 * time.Millisecond, 20 * time.Millisecond
)
