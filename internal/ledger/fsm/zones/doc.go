// Package zones has the closures of zones, publishes them to the robots as messages, and decides whether a zone is clear.
// It also moves the ledger between its phases, because a hold and a halt end every clearance.
//
// CloseZone starts a closed period, and PublishZones sends a state that lists the zone. ConfirmZones records the receipts.
// ReadZoneClearance then finds the zone clear if each robot in it has confirmed, and no other robot can enter without the closure.
//
// Invariants:
//
//   - A confirmation counts only if the start that holds the robot's key has made it, for a message of the present closed period.
//     A change of that start withdraws all of them.
//   - The latest state and payloads of each member stay retained, however old they are.
//   - A member never leaves the subscribers, because it would take its last state for the current one.
//   - A wait counts from a permit.Mark, whose time is never before its commit. Package permit has the rules for one robot.
//   - Outside the serving phase no zone is in a clear period, and relays give no lease.
package zones
