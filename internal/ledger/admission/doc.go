// Package admission decides when a leader proposes a publish or a member change: now, after a wait, or never.
//
// A [Controller] belongs to one period of leadership. Normal and bulk publishes wait in front of the log, where they delay
// nothing else, while too much of their priority is uncommitted or unconfirmed. The limit follows the site's queueing delay,
// which closures measure. See journal/decisions/admission-by-queueing-delay.md.
//
// Invariants:
//
//   - A safety publish never waits. It is refused only while its sender has a large backlog that is late.
//   - A copy of an accepted or proposed publish is never refused, and takes no room.
//   - Each call is submitted, answered with an error, or cancelled by its caller. The controller only reads the state.
//   - A window's backlog is the sum of its publishes in the log and its unconfirmed messages.
package admission
