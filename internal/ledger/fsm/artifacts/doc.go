// Package artifacts has the artifacts of one ledger: the catalogs and plans of its own, the copies of other sites' plans, the
// stored versions, and the messages that bring them to the site's members. See journal/decisions/artifacts.md.
//
// Only the origin gives a plan a revision. Every site, the origin included, derives its messages from its copy and its roster alone.
//
// Invariants, after each command:
//
//   - A plan's revision only increases, and the site stores every version that the plan can assign to one of its members,
//     unless it has applied the rollback of a later plan (copies.go).
//   - While the site is serving, the last message of an artifact that targets a member has the version that is offered to
//     it, and is retained. In any phase, a last message with another version has expired. Relays offer no earlier one.
//   - A member is offered its assigned version, or nothing while the site lacks that or may have lost a later one.
//   - The assignment of an unfinished rollout counts only for the members that their site has admitted.
//   - A confirmation or a refusal belongs to the member's latest start.
//   - The observer holds one reference to each stored version that is not in the state itself.
//   - Slices and sets are replaced, never modified, except Table.Artifacts and Artifact.Publications, which a snapshot copies.
package artifacts
