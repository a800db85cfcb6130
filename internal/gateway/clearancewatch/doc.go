// Package clearancewatch carries clearances and zone lists from a ledger's leader to the watchers on a gateway. It bounds the age of each
// response, and lets equal watchers share one watch of the ledger.
//
// Invariants:
//
//   - No response is valid for longer than the leader has said: every delay, on the way or in this process, is deducted from ValidFor.
//   - A response that is delayed beyond [MaxClearanceDelay] is never "clear".
//   - A watcher gets no state from before its request. It joins a shared watch only when that restarts with a linearizable read.
//   - A slow watcher skips to the latest response. It delays the others by at most notifyTimeout.
//   - Watchers share a watch only if their caller is the same, since the audit log records decisions by caller.
package clearancewatch
