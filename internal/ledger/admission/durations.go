package admission

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/backlog"
)

const (
	// An overloaded site refuses a publish that has waited this long. Both are below a client's failover delay.
	maxNormalQueueingDelay = 200 * time.Millisecond
	maxBulkQueueingDelay   = 100 * time.Millisecond
	// MaxQueueingDelay lets a burst, or the publishes of a stall, wait for room.
	MaxQueueingDelay = 2 * time.Second
	// promptDelay is the backlog, in time, below which a flow is not limited by the window. It is a third of backlog.MaxDelay.
	promptDelay = backlog.MaxDelay / 3
	// probeInterval bounds the work that passes a full window in an overload.
	probeInterval = 500 * time.Millisecond
	// inheritanceDuration covers the retry of a refused predecessor.
	inheritanceDuration = 3 * time.Second
	// saturationReportLifetime spans a few reports, because a saturated gateway sends them late.
	saturationReportLifetime = 300 * time.Millisecond
	// saturationDelay is the queueing delay for which a suspension stands.
	saturationDelay = time.Second
	// saturationMemory spans the reports that one overload causes at different gateways.
	saturationMemory = time.Second
)

const (
	// checkInterval is the period at which the unconfirmed messages are compared with their receipts.
	checkInterval = 20 * time.Millisecond
	// firstReceiptTimeout is how long all targets of a message count. An idle device has sent no recent receipt, and yet may be at work.
	firstReceiptTimeout = 400 * time.Millisecond
	// responderPeriod is the least time for which a receipt shows that its device is at work, and half of the longest.
	responderPeriod = time.Second
	// maxUnconfirmedAge removes a message from the backlog that waits for something other than the site's capacity.
	maxUnconfirmedAge = 10 * time.Second
	// delayLifetime is how long a confirmed closure stands for the site's queueing delay.
	delayLifetime = 500 * time.Millisecond
	// baselinePeriod is the least time for which the shortest delay of a closure is remembered.
	baselinePeriod = time.Minute
	// A leader may start in an overload. Until the backlog has had firstBaselinePeriod to shrink, it takes a delay above initialBaseline for a queue.
	initialBaseline, firstBaselinePeriod = 150 * time.Millisecond, 5 * time.Second
)

const (
	// minFloodDelay is the age of the oldest unconfirmed safety message below which a flood is taken for a burst.
	minFloodDelay = 500 * time.Millisecond
	// floodMemory spans the time after which refused clients return. Each return would otherwise pass as a burst.
	floodMemory = 3 * time.Second
)
