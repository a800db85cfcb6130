// Package receipts has the states of a message's targets in one site, and their transitions. It knows no message and no ledger.
//
// A target is pending, delivered, applied or refused. A [State] holds that for one message, and [Runs] for ranges of archived ones.
//
// Invariants:
//
//   - A State and its sets are immutable. A transition returns a new value, so messages, snapshots and watches share them.
//   - A target leaves the pending state at most once, and a refused target never counts as delivered or applied.
//   - A confirmation after the expiry leaves the target refused. It shows only in [State.GetLate].
//   - Runs are disjoint and ascend. Two of them merge only if they agree on every common target, so a merge changes no answer.
package receipts
