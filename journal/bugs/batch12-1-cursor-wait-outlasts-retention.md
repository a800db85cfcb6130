# A message expired while a crashed node waited for a cursor

- **Found by:** a model tester of the fix of [K5](k5-bare-cursor.md), which caused it.
- **Symptom:** After SIGKILL, a ready node stored a `safety` message with a retention of 2 s. The application subscribed 4 s later and handled it, but it ended as `refused(expired)`.
- **Cause:** A crashed disk equals a restored copy of a running one, so the node withheld all new confirmations for 5 s. That included messages that are newer than the start, which no cursor can have as a gap.
- **Fix:** A ready node has held every retained `safety` message, so a further one is new. If the disk has the previous start, the node confirms that message and its sender's later ones at once.
  Other disks keep the whole wait, because readiness can miss a message of an unreachable site.
- **Cost:** If readiness misses such a message on a restored copy of the previous start, and it arrives before the cursor with its gap, it is `delivered`, as with a late cursor. That case was not run.
- **Test:** `TestSafetyMessageAfterReadinessDoesNotWaitForACursor`. The tester's script fails before the fix and holds after it. Its matrix of restores still holds.

## The ledger postpones the expiry

An offer carries neither its retention nor its time of publication, so the node could not exempt the other messages. Under the [revised rules](../decisions/revised-rules.md), a due retention now runs on in steps of 0.5 s
while a pending target of the own site has registered a restart in the last 7 s: the 5 s of the wait and the 2 s of a failover. That ends 14 s after the retention, however often the node restarts.
The bound uses the message's `clearableUntil`, so it needs no new state and covers archived messages. `expire` still ends the retention at once, and a closure message clears no zone after its own retention.

**Cost.** The other targets of such a message are `expired` that much later too, and one that returns meanwhile still gets it.

**Tests.** `TestWipedRobotConfirmsAMessageWithAShortRetention` and `internal/ledger/expiry_postponement_test.go`. The first replaces the inbox's expected failure, since the node still withholds that claim.

## Targets in other sites

A ledger sees no registration of another site. A waiting node claims its messages as `Skipped`, and its relay now forwards that claim if it ends at a retained message of another site. It repeats the last one for the first 5 s of the session.
The leader commits those members, at most five times a second, and they postpone an expiry for 7 s as a registration does. Earlier releases pass such a claim on and ignore it.

**Cost.** One small fact for each withheld claim, and a command. A leader of the second release counts the claim as a sign of life, so a restart of half a site's devices can look like congestion to it for 5 s.

**Tests.** `TestWithholdingOfAnotherSitePostponesAnExpiry`, `TestSkippedClaimIsForwardedOnlyForARetainedMessageOfAnotherSite`, and the second case of `TestWipedRobotConfirmsAMessageWithAShortRetention`.

## Status

Fixed once the sender's site has the revised rules and, for a target in another site, its relay is upgraded. Like a receipt, the registration or the report must reach the ledger before the retention ends.

Fixes left to try: none known.
