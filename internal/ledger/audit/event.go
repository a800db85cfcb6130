// Package audit stores the events of one site's ledger on one voter, and merges
// the logs of all voters into one stream. docs/reference/audit.md specifies the files.
//
// The ledger numbers the events as part of its replicated state. Every voter
// therefore derives the same events, and a missing range can be detected.
package audit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kernwick/kernwick/internal/model/memberset"
	"github.com/kernwick/kernwick/internal/model/message"
)

// Position identifies an event of one site. Numbers are dense and start at 1 in
// each epoch. The zero value precedes every event.
type Position struct {
	_      struct{} `cbor:",toarray"`
	Epoch  message.Epoch
	Number uint64
}

// After reports whether p follows other.
func (p Position) After(other Position) bool {
	return p.compare(other) > 0
}

func (p Position) compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Number, other.Number))
}

// Time is Unix time in milliseconds, from the wall clock of the ledger's leader. Zero means not set.
type Time int64

// ConvertTime truncates instant, and maps the zero time.Time to 0.
func ConvertTime(instant time.Time) Time {
	if instant.IsZero() {
		return 0
	}
	return Time(instant.UnixMilli())
}

// ToUTC is the inverse of ConvertTime.
func (t Time) ToUTC() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(t)).UTC()
}

// Kind is the type of an event. The values are stored, so new ones go at the end.
type Kind uint8

// The kinds. docs/reference/audit.md lists the fields of each.
const (
	KindEpoch Kind = iota + 1
	KindRecovery
	KindHistoryLost
	KindPublish
	KindReceipt
	KindClearance
	KindPosition
	KindPositionTTL
	KindRegister
	KindImmobilize
	KindExpire
	KindRemove
	KindEnroll
	KindLabels
	KindZones
	KindVoters
	KindAddSite
	KindRevokeToken
	KindSettings
	KindDuplicate
	KindZoneClose
	KindZoneRelease
	KindZoneClear
	KindZoneClearEnd
	KindResolve
	KindConnection
	KindPhase
	KindStart
	KindBind
	KindLease
	KindPark
	KindArtifact
	KindRollout
	KindAuthority
	KindToken
	KindCertificate
	KindOutcome
)

var kindNames = strings.Fields(`epoch recovery history_lost publish receipt clearance position position_ttl
	register immobilize expire remove enroll labels zones voters add_site revoke_token
	settings duplicate zone_close zone_release zone_clear zone_clear_end resolve connection phase start bind lease park
	artifact rollout authority token certificate outcome`)

func (k Kind) String() string {
	if k == 0 || int(k) > len(kindNames) {
		return fmt.Sprintf("unknown_%d", uint8(k))
	}
	return kindNames[k-1]
}

// ListKinds returns every kind.
func ListKinds() (kinds []Kind) {
	for index := range kindNames {
		kinds = append(kinds, Kind(index+1))
	}
	return kinds
}

// ParseKinds parses names of kinds that are separated by commas.
func ParseKinds(text string) (kinds []Kind, err error) {
	for name := range strings.SplitSeq(text, ",") {
		index := slices.Index(kindNames, name)
		if index < 0 {
			return nil, fmt.Errorf("kind %q must be one of %s", name, strings.Join(kindNames, ", "))
		}
		kinds = append(kinds, Kind(index+1))
	}
	return kinds, nil
}

// The values of Event.State in a receipt.
const (
	StateDelivered = "delivered"
	StateApplied   = "applied"
	StateRefused   = "refused"
	// StateLate is a receipt after the message expired.
	StateLate = "late"
	// StateFailed is a result of the application.
	StateFailed = "failed"
	// StateReconfirmed is a repeated receipt of a closure after the device restarted.
	StateReconfirmed = "reconfirmed"
)

// The values of Event.State in a resolve, beside the cause for which the site stays unresolved.
const (
	StateUnresolved = "unresolved"
	StateFrozen     = "frozen"
	StateUnverified = "unverified"
	StateVerified   = "verified"
)

// Event is one entry of the audit log. It is immutable once appended, and so are its slices.
type Event struct {
	// Position is stored once for each block.
	Position Position `cbor:"0,keyasint,omitzero"`
	Kind     Kind     `cbor:"1,keyasint"`
	Time     Time     `cbor:"2,keyasint"`
	// Caller is the name of the API token, or empty if a device or the ledger caused the event.
	Caller string `cbor:"3,keyasint,omitempty"`
	// Previous is set in the first event of an epoch, to the last event before it.
	Previous Position `cbor:"4,keyasint,omitzero"`

	Message MessageID `cbor:"5,keyasint,omitzero"`
	// Members belong to Site, or to the ledger's site if that is empty. In a clearance they are the robots in the zone.
	Site    string        `cbor:"6,keyasint,omitempty"`
	Members memberset.Set `cbor:"7,keyasint,omitzero"`
	Zones   []string      `cbor:"8,keyasint,omitempty"`
	State   string        `cbor:"9,keyasint,omitempty"`
	// Detail may be a user's or a device's text.
	Detail   string        `cbor:"10,keyasint,omitempty"`
	Duration time.Duration `cbor:"11,keyasint,omitempty"`

	Publication *Publication `cbor:"12,keyasint,omitempty"`
	Decision    *Decision    `cbor:"13,keyasint,omitempty"`
}

func (e *Event) getPrevious() Position {
	if e.Position.Number == 1 {
		return e.Previous
	}
	return Position{Epoch: e.Position.Epoch, Number: e.Position.Number - 1}
}

// MessageID is the stored form of a message.ID.
type MessageID struct {
	_        struct{} `cbor:",toarray"`
	Sender   message.Sender
	Epoch    message.Epoch
	Sequence uint64
}

// ConvertID returns the stored form of id.
func ConvertID(id message.ID) MessageID {
	return MessageID{Sender: id.Sender, Epoch: id.Serial.Epoch, Sequence: id.Serial.Sequence}
}

func (id MessageID) getSerial() message.Serial {
	return message.Serial{Epoch: id.Epoch, Sequence: id.Sequence}
}

// String returns the ID as the API shows it, or "" for the zero value.
func (id MessageID) String() string {
	if id.Sender == "" {
		return ""
	}
	return message.ID{Sender: id.Sender, Serial: id.getSerial()}.String()
}

// Publication holds the parameters of an accepted message.
type Publication struct {
	_                                          struct{} `cbor:",toarray"`
	Priority                                   message.Priority
	Subject, To, Require                       string
	TargetCount, RequiredCount, ThresholdCount int
	Size                                       uint32
	Digest                                     message.Digest
}

// Decision is the result of a clearance.
type Decision struct {
	_ struct{} `cbor:",toarray"`
	// IsWatch distinguishes a change in a stream from a single answer.
	IsWatch, IsClear bool
	Level, Cause     string
	Blockers         []Blocker
	Overrides        []Override
}

// Blocker is a robot that prevented clearance.
type Blocker struct {
	_      struct{} `cbor:",toarray"`
	Member memberset.Index
	Cause  string
}

// Override is a robot that would have prevented clearance if it had not been declared immobilized.
// If Until is 0, it was parked.
type Override struct {
	_                    struct{} `cbor:",toarray"`
	Name, Reason, Caller string
	Until                Time
}
