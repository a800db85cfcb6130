package engine

import (
	"cmp"
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/device/inbox"
)

// Zones is a device's zone state, and how long it may act on it.
type Zones struct {
	inbox.Zones
	// ValidFor is the time until the staleness reaches the state's limit, or 0 if the state is not current.
	ValidFor time.Duration
	// Problem says why ValidFor is 0.
	Problem string
}

// GetZones returns the zone state. A relay reports a device as current only after its
// receipt for a state, so the state is at least as new as the staleness says.
func (e *Engine) GetZones(now monotonic.Time) Zones {
	health, zones := e.GetHealth(now), Zones{Zones: e.inbox.GetZones()}
	switch {
	case !health.Ready || health.Removed:
		zones.Problem = health.Problem
	case zones.IsOutdated:
		zones.Problem = "the latest zone state was skipped or refused"
	case zones.State == nil:
		zones.Problem = "the site has sent no zone state; it does so only if the device is a robot whose class has zone_state"
	case zones.State.MaxStalenessMS == 0:
		zones.Problem = "the site is held until an operator resumes it"
	case health.Staleness >= zones.State.GetMaxStaleness():
		zones.Problem = cmp.Or(health.Problem, "the staleness has reached max_staleness")
	default:
		zones.ValidFor = zones.State.GetMaxStaleness() - health.Staleness
	}
	return zones
}
