package load

import "time"

// For artifact.go.
const (
	// artifactSampleInterval separates two reads of one site's devices.
	artifactSampleInterval = 200 * time.Millisecond
)

// For driver.go.
const (
	// retryDelay separates two attempts of a request whose outcome is unknown.
	retryDelay = 100 * time.Millisecond
	// pollInterval is how often the driver looks for the end of a phase.
	pollInterval = 50 * time.Millisecond
	// ReviewTimeout ends the final reads if none of them is answered for that long.
	ReviewTimeout = 60 * time.Second
)

// For faults.go.
const (
	// rollbackAge is how long before a rollback the copy that it restores is taken.
	rollbackAge = 3 * time.Second
	// leaderLookupLead is how long before a fault the leader is looked up if its voters are on several
	// machines. Otherwise one machine could stop the leader, and a slower one its successor.
	leaderLookupLead = time.Second
)

// For floor.go.
const (
	// drivingStep is how often each robot decides whether and where it drives.
	drivingStep = 50 * time.Millisecond
)

// For resume.go.
const (
	// absenceTimeout is how long the operator waits for a robot to reach a new history, before naming it as absent.
	absenceTimeout = 3 * time.Second
)

// For sample.go.
const (
	// fleetSampleInterval separates the rounds of extra reads of all machines together. A round
	// asks for one clearance and one status, and one in roundsPerListing also lists peers.
	fleetSampleInterval = 100 * time.Millisecond
	roundsPerListing    = 4
)

// For zones.go.
const (
	// maxClearanceWait bounds one request that waits for a clearance.
	maxClearanceWait = 20 * time.Second
)
