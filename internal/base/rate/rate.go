// Package rate measures how much of something happens per second.
package rate

import "github.com/kernwick/kernwick/internal/base/monotonic"

// Meter is a moving average with a time constant of one second. The zero value is ready to use.
type Meter struct {
	perSecond float64
	updatedAt monotonic.Time
}

// Add counts amount at now, and returns the new average per second.
func (m *Meter) Add(now monotonic.Time, amount float64) float64 {
	m.perSecond, m.updatedAt = m.Get(now)+amount, now
	return m.perSecond
}

// Get returns the average per second at now.
func (m *Meter) Get(now monotonic.Time) float64 {
	return m.perSecond / (1 + now.Sub(m.updatedAt).Seconds())
}
