package engine

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
)

// HandOver prepares a planned stop: the node transfers the leadership of its ledgers, and accepts none. It
// reports whether Close would now cause no election. Until then the driver advances the engine and calls it again.
func (e *Engine) HandOver(now monotonic.Time) (isComplete bool) {
	return e.relay == nil || e.relay.HandOver(now)
}

// GetRestartDelay is credit.Budget.GetRestartDelay.
func (e *Engine) GetRestartDelay() time.Duration { return e.endpoint.GetRestartDelay() }
