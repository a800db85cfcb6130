package main

import "time"

// For audit_explain.go.
const (
	// defaultZoneHistory is the period that the explanation of a zone covers without --since.
	defaultZoneHistory = 24 * time.Hour
)

// For issuer.go.
const (
	rosterPollInterval = 100 * time.Millisecond
)

// For members_enroll.go.
const (
	// removalSpreadTimeout is how long an enrollment waits until its site learns of a removal in another.
	removalSpreadTimeout = 5 * time.Second
)

// For progress.go.
const (
	// The intervals limit how often progress is drawn on a terminal, and written to a log.
	terminalRefreshInterval = 50 * time.Millisecond
	logRefreshInterval      = time.Second
)

// For publish.go.
const (
	defaultPublishWait = 30 * time.Second
)

// For sites_histories.go.
const (
	defaultStartWait = 2 * time.Minute
)

// For sites_resume.go.
const (
	// robotJoinTimeout is how long running robots and a position feed may need to reach a new history.
	robotJoinTimeout = 10 * time.Second
	holdPollInterval = 250 * time.Millisecond
)

// For tokens.go.
const (
	defaultTokenLifetime = 365 * 24 * time.Hour
)

// For tokens_records.go.
const (
	defaultJoinTokenLifetime = 24 * time.Hour
	// recordTimeout is short, because a token must also be creatable while no gateway answers.
	recordTimeout = 3 * time.Second
)

// For voters.go.
const (
	voterProgressInterval = 2 * time.Second
	// voterStallTimeout is how long a command waits for a change of voters that needs an operator.
	voterStallTimeout = 30 * time.Second
)
