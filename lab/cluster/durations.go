package cluster

import "time"

// For estimate.go.
const (
	idleDeviceCostPerSecond  = 500 * time.Microsecond
	idleGatewayCostPerSecond = 80 * time.Millisecond
	deviceCostPerDelivery    = 200 * time.Microsecond
	gatewayCostPerDelivery   = 150 * time.Microsecond
	gatewayCostPerPublish    = 10 * time.Millisecond
	leaderCostPerPublish     = 5 * time.Millisecond
)

// For operator.go.
const (
	inspectionInterval = 2 * time.Second
)

// For options.go.
const (
	// DefaultStartTimeout is the default of Options.StartTimeout.
	DefaultStartTimeout = 2 * time.Minute
)

// For process.go.
const (
	// stopTimeout is how long a node may take to exit after SIGTERM, before it gets SIGKILL.
	stopTimeout = 5 * time.Second
	// pauseTimeout is how long the threads of a node may take to stop after SIGSTOP.
	pauseTimeout = time.Minute
)

// For readiness.go.
const (
	pollInterval = 20 * time.Millisecond
)
