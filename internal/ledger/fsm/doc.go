// Package fsm is the deterministic state machine of one site's ledger.
//
// A [State] consists of the parts in the packages artifacts, zones, messages, members and core. Each part embeds those that it may use,
// and changes its own fields. This package dispatches each [Command], orders the changes that span several parts, deduplicates
// calls, and writes and reads snapshots and exports.
//
// Invariants:
//
//   - Equal states and commands give equal states, audit events and results. Time comes only from a command's stamp, and
//     limits only from the command itself. A local time, such as AppliedAt, affects only reads.
//   - A state that is restored from a snapshot continues as the original does. Caches and indexes are rebuilt.
//   - A call takes effect at most once: each copy meets its result, or a floor above its ticket (nonces.go).
//   - A lock changes only through applyLockEvent, and a roster only through installRoster, which apply the effects on all parts.
package fsm
