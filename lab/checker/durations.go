package checker

import "time"

// For artifact.go.
const (
	// MaxConvergenceTime is how long a device may lack its version while it, its site and the origin are healthy.
	MaxConvergenceTime = 20 * time.Second
	// maxFeedDelay is how long a healthy relay may lack what its site's ledger has committed.
	maxFeedDelay = MaxAddedDelay
)

// For clearance.go.
const (
	// maxExpiryLag bounds how late a ledger whose voters have no faults may end retention.
	maxExpiryLag = 2 * time.Second
	// maxExpiryLagAfterFault is what P2 allows any other ledger beyond the length of its outages.
	maxExpiryLagAfterFault = 30 * time.Second
)

// For clone.go.
const (
	// cloneDetectionTime is how long a robot and its clone must both run before the ledger has to know of that, unless a relay fails.
	// The rules for motion hold without the detection.
	cloneDetectionTime = 4 * time.Second
	// cloneRecoveryTime is how long after the end of its clone a node still counts as unhealthy.
	cloneRecoveryTime = 15 * time.Second
)

// For condense.go.
const (
	// faultStartMargin is the distance from the planned start of a fault within which a receipt keeps its exact time.
	faultStartMargin = time.Second
	// MaxFaultLag is how much later than planned a fault may end, if condensed records are to give true latencies.
	MaxFaultLag = 10 * time.Second
)

// For delay.go.
const (
	// MaxAddedDelay is what P5 lets faults add to the delay that the scenario forces on a healthy device.
	MaxAddedDelay = 2 * time.Second
)

// For device.go.
const (
	// CatchUpTime is how long a node without faults may take to hand its application what it is owed:
	// a gap notice, or a message that it must fetch again. Clients keep the fleet running that long after the last change.
	CatchUpTime = 5 * time.Second
)

// For health.go.
const (
	// HealthMargin is how long before a publish a device must be free of faults to count as healthy.
	HealthMargin = 2 * time.Second
)

// For latency.go.
const (
	// SteadyMargin replaces HealthMargin in Sample.Steady, which so omits the devices that may still have a backlog from a fault.
	SteadyMargin = 10 * time.Second
)

// For message.go.
const (
	// defaultMaxCatchUpTime is several times what the largest backlog of a scenario needs.
	defaultMaxCatchUpTime = 15 * time.Second
)

// For reference_schedule.go.
const (
	// referenceStep is the resolution of the reference schedule.
	referenceStep = 10 * time.Millisecond
)

// For zone_delay.go.
const (
	// keyWaitTime is how long after its start a robot may wait for its key. That delays its clearance, but not its receipts.
	keyWaitTime = 4 * time.Second
)
