package protocol

import "time"

// MaxHolderCount bounds the closures of one zone.
const MaxHolderCount = 64

// Causes that only the clearance of a zone has.
const (
	// CauseOpen means that no holder has closed the zone.
	CauseOpen Cause = "open"
	// CauseUnsupported means that the robot's class does not read zone state, and that no closure of the zone has a payload.
	CauseUnsupported Cause = "unsupported"
)

// CloseZone closes a zone for a holder, in place of that holder's earlier closure.
// It is answered with ClosureID.
type CloseZone struct {
	Zone, Holder string
	Reason       string      `cbor:",omitempty"`
	Payload      ZonePayload `cbor:",omitzero"`
	// IsAdministrator permits replacing the closure of another Request.Caller.
	IsAdministrator bool `cbor:",omitempty"`
}

// ReleaseZone ends a holder's closure, if ClosureID is its latest.
type ReleaseZone struct {
	Zone, Holder, ClosureID string
	// Payload is published if this release opens the zone.
	Payload ZonePayload `cbor:",omitzero"`
	// IsAdministrator permits releasing the closure of another Request.Caller.
	IsAdministrator bool `cbor:",omitempty"`
}

// ZonePayload is what robots can read about a closure or a reopening. Without Data there is none.
type ZonePayload struct {
	ContentType string
	Data        []byte
}

// ZonesQuery lists the declared zones with their holders and clearances.
type ZonesQuery struct {
	Level Level
	// Watch streams each change, and a heartbeat about every ClearanceHeartbeatInterval.
	Watch bool
	// AcceptsPackedList is set by a gateway whose DecodeResponse reads ZoneList.Packed.
	AcceptsPackedList bool `cbor:",omitempty"`
}

// ZoneList has the clearance of each declared zone at one instant. A zone is closed if it has Holders.
type ZoneList struct {
	Zones []Clearance
	// ValidFor and IsHeartbeat are as in Clearance, for the whole list.
	ValidFor    time.Duration
	IsHeartbeat bool
	// Packed replaces each Clearance.Blocking in the encoded form.
	Packed *packedBlockers `cbor:",omitempty"`
}

// Holder describes one standing closure of a zone.
type Holder struct {
	Name, ClosureID, Reason, Caller string
	ClosedAt                        time.Time
	PayloadSize                     int
}
