package relayrole

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/protocol"
	"github.com/kernwick/kernwick/internal/transport/health"
)

// For first_ages.go.
const (
	// firstAgeTimeout bounds the extra polls and answers for a device that gets no lease.
	firstAgeTimeout = health.PromisedDelay
	// For urgentPeriod, each confirmation that gives no age is followed by another. That spans the commit which ends a suspension.
	urgentPeriod = health.TargetDelay / 2
)

// For link_report.go. A report covers between one and two of these periods, or the time since the device fell silent.
const (
	ratePeriod = time.Second
	// lossPeriod is long because an idle link has only a few packets per second.
	lossPeriod = 30 * time.Second
)

// For overload.go.
const (
	// voterRefusalPeriod ends the refusal, so that a device that reaches no other relay is served too.
	voterRefusalPeriod = 4 * time.Second
)

// For partition.go.
const (
	// partitionHold lets the relay find another parent or a detour first.
	partitionHold = 500 * time.Millisecond
	// standbyRefusalPeriod ends the refusal, so that a device without another relay gets the messages that this one holds.
	standbyRefusalPeriod = 4 * time.Second
)

// For positions.go.
const (
	// positionBatchSpacing is the least time between two batches, each of which costs every voter a sync.
	positionBatchSpacing = 100 * time.Millisecond
)

// For registrar.go.
const (
	// minLedgerTimePerPeriod is the least that ledger time advances in one period, if clock rates differ by 2%.
	minLedgerTimePerPeriod time.Duration = protocol.StartReportInterval * 98 / 100
)

// For relay.go.
const (
	// The tick is the period of retries, polls and timeouts. Only a gateway's decides how fast a ledger's leader is found.
	gatewayTickInterval = 50 * time.Millisecond
	relayTickInterval   = 100 * time.Millisecond
)

// For relay_lists.go.
const (
	// relayRemovalDelay lets a removed relay become stale, and its devices leave it, before a list omits it.
	// A device of the first two releases can crash if a list omits its primary while that is fresh.
	relayRemovalDelay = 5 * time.Second
	// FirstRelayListDelay is the time from a relay's start to its first lists, because a relay may have been removed just before.
	FirstRelayListDelay = relayRemovalDelay
)

// For renewals.go.
const (
	renewalInterval = 250 * time.Millisecond
	// certificateReportSpacing is the least time between two reports, each of which can cost every voter a sync.
	certificateReportSpacing = time.Second
)

// For site_witnesses.go.
const (
	// siteWitnessInterval is the period of the reports, which a recovery may need at any time.
	siteWitnessInterval = 200 * time.Millisecond
)
