package client

import (
	"slices"
	"time"
)

// CauseOpen is the Clearance.Cause of a zone that no holder has closed.
const CauseOpen = "open"

// CauseReleased is the Clearance.Cause for a caller whose own closure has been released or replaced.
const CauseReleased = "released"

// CauseStopped is the Blocker.Cause with which the audit log lists a robot in Clearance.Stopped.
const CauseStopped = "stopped"

// MaxZonePayloadBytes bounds the payload of a Closure or a Release.
const MaxZonePayloadBytes = 16 << 10

// Closure closes a zone for one holder, in place of that holder's earlier closure.
type Closure struct {
	Site, Zone string
	// Holder names who needs the zone closed, such as a door. The zone is closed while it has any holder.
	Holder string
	Reason string
	// Payload is optional. Every robot of the site gets it as a message, and again after each start while the closure stands.
	Payload     []byte
	ContentType string
	// Level applies to the clearance in the result.
	Level Level
}

// ClosureResult is a committed Closure, and the clearance of its zone.
type ClosureResult struct {
	// ClosureID is the Release.ClosureID that ends this closure.
	ClosureID string `json:"closure_id"`
	Clearance
}

// Release ends the closure of one holder.
type Release struct {
	Site, Zone, Holder string
	// ClosureID must be the holder's latest, so that a delayed release cannot end a newer closure.
	ClosureID string
	// Payload is optional. Every robot of the site gets it as a message if the zone then has no holder.
	Payload     []byte
	ContentType string
}

// Holder is one standing closure of a zone.
type Holder struct {
	Name      string `json:"name"`
	ClosureID string `json:"closure_id"`
	Reason    string `json:"reason,omitempty"`
	// Caller names the token that made the closure.
	Caller      string    `json:"caller,omitempty"`
	ClosedAt    time.Time `json:"closed_at"`
	PayloadSize int       `json:"payload_size,omitempty"`
}

// RequireClosure returns the clearance of a zone as it applies to the caller that made the closure closureID:
// CauseReleased unless that closure stands, because whoever holds the zone instead may reopen it at any time.
func (c *Clearance) RequireClosure(closureID string) *Clearance {
	areHoldersUnknown := c.Cause == CauseSilence || c.Cause == CauseLapsed
	if areHoldersUnknown || slices.ContainsFunc(c.Holders, func(holder Holder) bool { return holder.ClosureID == closureID }) {
		return c
	}
	return c.copyAsReleased()
}

// RequireHolder returns the clearance of a zone as it applies to holder: not clear unless a closure
// of that holder stands, whoever made it. A caller that has closed the zone itself uses RequireClosure.
func (c *Clearance) RequireHolder(holder string) *Clearance {
	if !c.Clear || slices.ContainsFunc(c.Holders, func(other Holder) bool { return other.Name == holder }) {
		return c
	}
	return c.copyAsReleased()
}

func (c *Clearance) copyAsReleased() *Clearance {
	released := *c
	released.Clear, released.Cause = false, CauseReleased
	return &released
}

// ZoneState is the state of one declared zone. Only a closed zone can be clear.
type ZoneState struct {
	Clearance
	Closed bool `json:"closed"`
}

// ZoneStates is every declared zone of a site at one instant.
type ZoneStates struct {
	Zones []ZoneState `json:"zones"`
	// History, ValidForMillis and ElapsedMillis are set in event streams, and are as in Clearance.
	History        string `json:"history,omitempty" doc:"As in Clearance."`
	ValidForMillis int64  `json:"valid_for_ms,omitempty" doc:"As in Clearance, for every zone."`
	ElapsedMillis  int64  `json:"elapsed_ms,omitempty" doc:"As in Clearance."`
}
