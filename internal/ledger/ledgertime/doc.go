// Package ledgertime has the types of time in a ledger's commands and state.
//
// No voter knows exactly how much real time has passed between two leaders, so each [Stamp] has two bounds. A rule that must
// not act early, such as an expiry, uses [Lower]. A statement that must not last too long, such as a position, uses [Upper].
// [Wall] is for display and the audit log. Package clock keeps these bounds.
package ledgertime
