package mqttbridge

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/zonestate"
)

// For config.go.
const (
	DefaultRetryInterval = time.Second
)

// For status.go.
const (
	statusInterval = 250 * time.Millisecond
	// statusValidity is the longest that a consumer may rely on one status.
	statusValidity = zonestate.StatusValidity
)

// For zones.go.
const (
	// zonesInterval is the time between publications while the zone state does not change.
	zonesInterval = 100 * time.Millisecond
	// zoneAckTimeout is how long an id of a zone state may stay unacknowledged before it changes.
	zoneAckTimeout = 2 * time.Second
)
