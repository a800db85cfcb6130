package protocol

import "slices"

// HasSameResult compares two clearances apart from their validity.
func (c *Clearance) HasSameResult(other *Clearance) bool {
	return c.Clear == other.Clear && c.Cause == other.Cause && c.Total == other.Total &&
		slices.Equal(c.Blocking, other.Blocking) && slices.Equal(c.Overrides, other.Overrides) &&
		slices.Equal(c.Holders, other.Holders) && slices.Equal(c.Stopped, other.Stopped) && slices.Equal(c.Parked, other.Parked)
}

// Deny makes the zone not clear for a cause that concerns the whole clearance. An empty cause changes nothing.
func (c *Clearance) Deny(cause Cause) {
	if cause != "" {
		c.Clear, c.Cause, c.ValidFor, c.IsProvisional = false, cause, MaxClearanceValidity, false
	}
}

// IsOfZone reports whether the query concerns the closure of a zone, and not a message.
func (q *ClearanceQuery) IsOfZone() bool { return q.ID.Sender == "" }

// NeedsClockProof ignores SkipsClockProof for a single read, and for a message, whose clear result is also an audit event.
func (q *ClearanceQuery) NeedsClockProof() bool {
	return !q.SkipsClockProof || !q.Watch || !q.IsOfZone()
}

// CausePossibleFork concerns the whole clearance: a voter and robots are silent, and no connected robot is a witness.
const CausePossibleFork Cause = "possible_fork"

// AddsException reports whether c relies on an immobilization, a parking or a stop guarantee that earlier does not.
func (c *Clearance) AddsException(earlier *Clearance) bool {
	return slices.ContainsFunc(c.Overrides, func(override Override) bool { return !slices.Contains(earlier.Overrides, override) }) ||
		slices.ContainsFunc(c.Parked, func(robot Parking) bool { return !slices.Contains(earlier.Parked, robot) }) ||
		slices.ContainsFunc(c.Stopped, func(robot BlockingRobot) bool { return !slices.Contains(earlier.Stopped, robot) })
}
