package api

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// For audit.go.
const (
	// auditTimeout is how long an export waits for each answer. It covers an election.
	auditTimeout = 3 * time.Second
)

// For event_stream.go.
const (
	// tokenCheckInterval sets how soon a revoked or expired token ends an open stream. A token is valid throughout the second
	// of its expiry, and the stream must end within 2 s of that second's start.
	tokenCheckInterval = 900 * time.Millisecond
	// deadlineExtensionInterval is the least time between two changes of a stream's write deadline.
	deadlineExtensionInterval = time.Second
	// With an interval of at least minAlignedHeartbeatInterval, heartbeats are sent at multiples of heartbeatResolution.
	minAlignedHeartbeatInterval, heartbeatResolution = time.Second, 100 * time.Millisecond
)

// For health_cache.go.
const (
	healthCacheLifetime = 50 * time.Millisecond
)

// For ledger_call.go.
const (
	ledgerTimeout = protocol.CallTimeout
	// fanOutTimeout is how long a request about several sites waits for each.
	fanOutTimeout = 1200 * time.Millisecond
	// rosterTimeout is how long a request waits for gossip to bring a committed roster.
	rosterTimeout      = 2 * time.Second
	rosterPollInterval = 10 * time.Millisecond
)

// For peers.go.
const (
	// presenceTimeout is short because presence only annotates an answer. It is
	// below client.DefaultFailoverDelay, so a cut-off site causes no failover.
	presenceTimeout = 400 * time.Millisecond
)

// For publish.go.
const (
	// maxRetention only keeps the value in range. The ledger applies the configured limit.
	maxRetention = 100 * 365 * 24 * time.Hour
)

// For publish_window.go.
const (
	// A window limits publishes for windowLifetime after the ledger's last refusal.
	windowLifetime = 2 * time.Second
)

// For query.go.
const (
	maxWait = 24 * time.Hour
)

// For status.go.
const (
	// finalReadTimeout bounds the read that refreshes the counts at the end of an unsuccessful wait.
	finalReadTimeout = 500 * time.Millisecond
)

// For upload.go.
const (
	// An upload may be silent, or behind minUploadBytesPerSecond, for uploadBaseTimeout.
	uploadBaseTimeout       = 10 * time.Second
	minUploadBytesPerSecond = 128 << 10
)

// For upload_eviction.go.
const (
	// stallTimeout is how long an upload may be silent, or behind minUploadBytesPerSecond, while another request needs its resources.
	stallTimeout = 500 * time.Millisecond
	// evictionTimeout bounds the wait until evicted uploads have released their resources.
	evictionTimeout      = 250 * time.Millisecond
	evictionPollInterval = 2 * time.Millisecond
)

// For voters.go.
const (
	// reconfigurationTimeout is how long a request waits for a change of voters in which no payload bytes arrive.
	reconfigurationTimeout = 20 * time.Second
	// maxReconfigurationWait bounds the wait while they do.
	maxReconfigurationWait      = 5 * time.Minute
	reconfigurationPollInterval = 50 * time.Millisecond
)
