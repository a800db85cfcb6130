// Package clock keeps one voter's estimate of ledger time, across elections and pauses of machines.
//
// The leader stamps each command from its monotonic clock. A follower gets its lower bound from the stamps that it applies,
// and its upper bound by asking the leader. Two sources reveal that a monotonic clock has stood still: the clocks of the other
// voters (clockpeers.go), and those of devices (clockdevices.go), for which a clear answer waits (clockproof.go).
//
// Invariants:
//
//   - The lower clock never advances more than real time.
//   - The upper clock never advances less than real time, except across a gap. The first stamp after a gap has FollowsGap,
//     and ends every deadline in the state.
//   - A [Clock] is soft state. It affects the replicated state only through stamps.
package clock
