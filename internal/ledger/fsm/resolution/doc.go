// Package resolution has what a message still needs from other sites. A publish never waits for a silent site, so a ledger can accept
// a message before that site has evaluated its selectors. The site then either freezes its targets later, or verifies those that were
// frozen on its gossiped roster. Package messages applies the answers, and decides the outcome.
//
// Invariants:
//
//   - A [State] is immutable, and each With method returns a copy. A nil State means that every site was resolved on acceptance.
//   - Sites only leave Unresolved. One that has answered with other targets stays in it as outdated, and is not asked again.
//   - Once EndCause is set, no answer is accepted.
//   - While [State.CanRequire] holds, the message may lack a required target.
package resolution
