// Package core has what every part of the state machine needs: the last stamp, the epoch, the phase, the position in the audit
// log, and the rosters of all sites with the selectors over them. It knows no message, position or zone.
//
// [Scalars] is one struct because a snapshot stores it as one map. It includes a few counters that only a higher part changes.
//
// Invariants:
//
//   - Sites is sorted by name, and a site is never removed. Own is nil until the ledger has a roster.
//   - A roster, and each slice and map in Scalars, is replaced and never modified, so snapshots share them.
//   - Audit positions only increase, and are equal on all voters.
//   - [StateCore.InvalidateClearances] or [StateCore.InvalidateZone] follows each change, in any part, that can alter a clearance.
//     Nothing else changes the version by which the leader decides to evaluate again.
package core
