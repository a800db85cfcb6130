package protocol

import (
	"time"

	"github.com/kernwick/kernwick/internal/model/roster"
	"github.com/kernwick/kernwick/internal/transport/credit"
)

const (
	// StartReportInterval is the period of a relay's StartReport.
	StartReportInterval = 500 * time.Millisecond
	// SilenceTimeout is how long all other starts of a robot must be silent before a new one gets its key.
	// A copy can replace both links of a running start, which dials again only when their credit lapses.
	SilenceTimeout = credit.Lease + 3*StartReportInterval
)

// MaxLookahead bounds SetPositions.Lookahead. It exceeds the wait for any stop guarantee.
const MaxLookahead = 2 * roster.MaxValidity

// ClockChallengeTimeout is how long a clear answer waits for the devices. A running device needs at most that long after a pause of
// all voters to dial again, attach and poll.
const ClockChallengeTimeout = 1800 * time.Millisecond

// CallTimeout is how long a gateway waits for a ledger. It covers an election, after which a silent ledger has probably lost its quorum.
const CallTimeout = 5 * time.Second

// WithdrawalTimeout is how long a survey waits for every gateway to store a revocation or a retirement. It covers a handshake, gossip and a sync.
const WithdrawalTimeout = 2 * time.Second

// For limits.go.
const (
	// MaxImmobilization bounds Immobilize.Duration.
	MaxImmobilization = 24 * time.Hour
	// MaxPositionTTL bounds SetPositions.TTL.
	MaxPositionTTL     = roster.MaxValidity
	DefaultPositionTTL = 10 * time.Second
	DefaultRetention   = time.Hour
	// ClearanceHeartbeatInterval is the longest silence of a healthy clearance watch.
	ClearanceHeartbeatInterval = 250 * time.Millisecond
	// MaxClearanceValidity bounds Clearance.ValidFor.
	MaxClearanceValidity = time.Second
)

// For operation_rollouts.go.
const (
	MaxSoak = 30 * 24 * time.Hour
)
