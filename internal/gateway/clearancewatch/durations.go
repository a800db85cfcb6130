package clearancewatch

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
)

// For shared_watch.go.
const (
	// minRenewalInterval is the least time between two unchanged responses to the watchers of a shared watch.
	minRenewalInterval = protocol.ClearanceHeartbeatInterval / 2
)

// For validity.go.
const (
	// maxUsualAge is the age of a response above which a new watch measures the delay again.
	maxUsualAge = 2 * protocol.ClearanceHeartbeatInterval
	// maxAgeGrowth is how much older than the first a response of a distant ledger may be.
	maxAgeGrowth = 50 * time.Millisecond
	// MaxClearanceDelay is the longest delay after which a response is still valid until the next one.
	MaxClearanceDelay = protocol.MaxClearanceValidity - protocol.ClearanceHeartbeatInterval - maxAgeGrowth
)

// For watcher.go.
const (
	// Go's scheduler has no priorities, so thousands of runnable watchers would delay the protocol and every
	// other request. At most notifyBatchSize are woken at once, and those that block are left after notifyTimeout.
	notifyBatchSize = 256
	notifyTimeout   = 5 * time.Millisecond
)
