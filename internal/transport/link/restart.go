package link

import "time"

// GetRestartDelay is credit.Budget.GetRestartDelay.
func (e *Endpoint) GetRestartDelay() time.Duration { return e.budget.GetRestartDelay() }
