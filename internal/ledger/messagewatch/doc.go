// Package messagewatch has a leader's open watches of messages and of senders. The state machine marks each changed message in the
// [Table], and the leader's next turn reports it. The table is soft state: it ends with the leadership, and callers watch again.
//
// Invariants:
//
//   - A report is computed from the applied state when it is sent, so pacing can merge changes, and cannot invent or reorder one.
//   - A change of a watched message's outcome, its purge, and each change of a safety message are reported in the next turn.
//   - A watch of a sender reports each sequence first in order, as a status or as purged, and again when its outcome is decided.
//   - A watch leaves the table only through the Release function of its call.
package messagewatch
