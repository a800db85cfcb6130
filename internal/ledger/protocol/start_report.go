package protocol

import (
	"time"

	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/identity"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// Relays report which starts they hear. From that the leader finds duplicates, and ends the wait of a new start.
// Both can only delay a lease or a clearance, so a lost or late report never gives a wrong answer.
const (
	// MaxSightingPeriodCount bounds a StartReport. A running start is heard in at least one of that many periods.
	MaxSightingPeriodCount = int(SilenceTimeout/StartReportInterval) + 1
	// MaxLockChangeCount bounds the grants and the sightings of one command.
	MaxLockChangeCount = 1024
)

// StartReport has the sightings of a relay that no leader has answered, oldest first.
// It is answered with IncompleteStarts, and with the Time by which the relay dates later sightings.
type StartReport struct {
	Periods []SightingPeriod `cbor:"1,keyasint,omitempty"`
	// Samples are from polls that arrived after SampledSince.
	Samples      []ClockSample `cbor:"2,keyasint,omitempty"`
	SampledSince Time          `cbor:"3,keyasint,omitzero"`
	// ChallengeIssuer is the Issuer of the challenges that Samples answer.
	ChallengeIssuer uint64 `cbor:"10,keyasint,omitempty"`
	// Capabilities answers the last Response.IncompleteStarts.
	Capabilities []StartCapabilities `cbor:"4,keyasint,omitempty"`
}

// SightingPeriod lists starts from which a relay has received data after the time Since.
type SightingPeriod struct {
	_      struct{} `cbor:",toarray"`
	Since  Time
	Starts []receipt.Start
}

// Time is a reading of a ledger's upper clock. Relays date their reports with it.
// The zero value means that there is no reading.
type Time struct {
	_ struct{} `cbor:",toarray"`
	// Timeline changes whenever the ledger may have missed some real time, as in a cold start.
	Timeline uint64
	Upper    ledgertime.Upper
}

// Add returns t + duration, or the zero Time if t is zero.
func (t Time) Add(duration time.Duration) Time {
	if t != (Time{}) {
		t.Upper += ledgertime.Upper(duration)
	}
	return t
}

// StartCapabilities is what one start has advertised to a relay.
type StartCapabilities struct {
	Member       memberset.Index       `cbor:"1,keyasint"`
	Incarnation  receipt.Incarnation   `cbor:"2,keyasint"`
	Capabilities identity.Capabilities `cbor:"3,keyasint"`
}
