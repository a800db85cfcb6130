package daemon

import "time"

// For backlog.go.
const (
	// maxBacklogDuration bounds the time for which the receiver works without emptying its socket. A gateway's
	// socket holds many seconds of small datagrams, and behind such a queue every link and election times out.
	maxBacklogDuration     = 250 * time.Millisecond
	backlogWarningInterval = time.Minute
)

// For certificate.go.
const (
	// RenewalPeriod is how long before its expiry a certificate causes warnings.
	RenewalPeriod          = 30 * 24 * time.Hour
	renewalCheckInterval   = time.Minute
	renewalWarningInterval = time.Hour
)

// For handover.go.
const (
	// handoverCheckInterval is about the time of an election in a LAN.
	handoverCheckInterval = 2 * time.Millisecond
)

// For known_rosters.go.
const (
	knownRostersRetryInterval = time.Second
)

// For runtime.go.
const (
	memoryLimitInterval = 250 * time.Millisecond
)

// For startspacing.go.
const (
	// grantRecordInterval separates the updates of the owner file's modification time. Each covers two intervals in advance.
	grantRecordInterval = 150 * time.Millisecond
)

// For turn.go.
const (
	// maxReceiverDelay is how far past its deadline the receiver may be before other goroutines stop advancing the engine.
	maxReceiverDelay = 20 * time.Millisecond
)
