// Package admission decides when a leader proposes a publish: now, after a wait, or never.
//
// A [Controller] belongs to one period of leadership. It measures the delays of commits and deliveries, and adjusts two rate
// limits for normal and bulk publishes, which wait in front of the log.
//
// Invariants:
//
//   - A safety publish never waits. It is refused only while the site is overloaded and its sender is among the heaviest.
//   - The replay of an accepted publish is never refused.
//   - Each call is submitted, answered with an error, or cancelled by its caller. The controller only reads the state.
package admission
