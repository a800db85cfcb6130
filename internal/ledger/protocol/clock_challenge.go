package protocol

import (
	"time"

	"github.com/kernwick/kernwick/internal/base/monotonic"
	"github.com/kernwick/kernwick/internal/ledger/ledgertime"
	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/receipt"
)

// ClockSample is the token of a device's latest poll, which should be its clock in microseconds.
type ClockSample struct {
	_      struct{} `cbor:",toarray"`
	Member memberset.Index
	// Incarnation is 0 on a link that has named no start, such as that to a standby.
	Incarnation receipt.Incarnation
	Token       uint64
	// The device has read Token after ReadAfter, which is 0 if unknown, and at least Age before the report.
	ReadAfter ledgertime.Upper
	Age       time.Duration
	// Since the challenge from AckedAt, the link that carried Token has had an acknowledgement. Token follows the challenge from
	// PolledAt. Both are values of ClockChallenge.IssuedAt, or 0.
	AckedAt, PolledAt monotonic.Time
}

// WatchClockChallenges is a relay's stream of responses with a ClockChallenge.
type WatchClockChallenges struct{}

func (*WatchClockChallenges) isOperation() {}

// ClockChallenge asks the relays for a StartReport with a sample of each of Members, as soon as that device has answered.
type ClockChallenge struct {
	// Issuer is random for each period of leadership, and IssuedAt is on that leader's monotonic clock.
	Issuer   uint64         `cbor:"1,keyasint"`
	IssuedAt monotonic.Time `cbor:"2,keyasint"`
	Members  memberset.Set  `cbor:"3,keyasint"`
	// NeedsPoll means that an acknowledgement is not enough.
	NeedsPoll bool `cbor:"4,keyasint,omitempty"`
	// AsksStandbys includes the links without a session.
	AsksStandbys bool `cbor:"5,keyasint,omitempty"`
	// IsRepeated has an acknowledgement reported even with NeedsPoll, so that only a silent device gives no answer.
	IsRepeated bool `cbor:"6,keyasint,omitempty"`
}
