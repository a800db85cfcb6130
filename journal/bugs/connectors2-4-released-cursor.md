# A released closure became applied after a wipe (partly fixed)

A model tester of the connectors released a closure, committed the next message with the same stored cursor, and wiped the node. The closure became `applied`.

**Cause.** Only the node's disk knew of the release. The cursor said that every entry was handled.

**Fix.** A cursor can have `ID:released`. `Cursor.Release` adds it, and so does the socket in each frame of that sender after a release. A bare ID would also have ended the `delivered` receipts of a forwarding program.

The node also adds its stored releases to each cursor that it is passed, in place, so a Go program needs no change. That covers a socket's frames after a restart too.
A field of `ID` was rejected, since programs compare IDs with `==`.

**What remains.** A program that stored its cursor before the release, and not again before the wipe, has the same text as one that committed the entry.
After a wipe the node has the same input in both cases, so it can only report both as applied or neither.

**Failed attempt: neither.** A subscription or commit released every message that the present disk had not handed over. The expected failure then passed, and so did 60 random simulations.
But a program that never releases anything lost `applied` for each handled message that a wiped node fetched again, and its zone stayed blocked at that level until a new closure.
15 tests failed, among them `TestReleasedMessageIsNotAppliedAfterAWipe` and `TestCursorAheadOfWipedDisk`. That affects every program, and the bug only one that omits a documented call, so it was undone.

`TestReleaseAfterTheLastStoredCursorOutlastsAWipe` is an expected failure.

Tests: `TestReleaseOfAnAdvancedCursorOutlastsAWipe`, `TestCursorGetsTheReleaseOfAnEarlierStart`, `TestCursorKeepsAReleaseAcrossAWipe`, `TestFrameAfterAReleaseHasItInItsPosition`.

## Model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**Not proved.** The node's input is the same, but the ledger's is not: it has `applied` only for the committed entry, unless that claim was lost with the disk.
Left to try: a cursor that is ahead of the disk only restores an `applied` that the ledger already had. Such claims need a mark, and so a new device message.
Unlike the failed attempt, that costs `applied` only for commits that were not reported before the wipe.

## Failed attempt: restore only what the ledger had

The prototype was the device's half of that proposal: a cursor ahead of the disk claimed no `applied`. The marked claim was not built, since by design it changes nothing for a receipt that the ledger lacks.
The expected failure then passed, and `TestHandledMessageIsAppliedAfterAWipeBeforeItsCommit` failed: a program that follows the manual had handled a message, which never became `applied`. It was undone.

## Model review of the final argument

**The proof below covers less than the bug.** In its histories the disk fails before the release. In the expected failure the node has executed the release, so an attached node could have reported it before the wipe.
The reviewing model did not write the argument, and ran nothing for it.

## Failed attempt: report the release

**What a relay sees already.** A release sends nothing. An `Applied` claim that starts inside a delivered run shows an earlier release, but only after a later commit on the same disk, by which time the node has added the release to the cursor.

**The prototype** needed no new message type. The device repeated a released range as `Skipped`, which released relays do not forward. A relay took that after a `Delivered` claim of the same session for a release, and cut the range from every later `Applied` claim.
With 3 s between the release and the wipe, the message was no longer `applied`. Two runs refuted it:

- A program that read the message again after the wipe, handled it and committed it never got `applied`, as it does today. Its claim equals one that rests only on a cursor, and a claim of wire format v1 has no field that could tell them apart.
- The expected failure still showed, because its node closes before the report. A detached node reports nothing either.

It was undone. Storing the releases in the ledger would change neither result, and robots of the released versions would send no report.

## Model review of the third attempt

**The proof holds for a release that no relay could have learned of, as in the expected failure.** The attempt does not show that narrowing needs new kinds of claim. It encoded a release as an order of existing claims,
and an upgraded device could mark a new handover in the same way, since it knows whether an `Applied` rests on one. That would help only while the relay remembers the release, or once the ledger stores it.
The reviewing model did not write the argument, and ran nothing for it.

## Status

Open after three failed attempts, and proved for a release that no relay could have learned of. Two programs store the same cursor with their effects, and the disk fails before their next call. One would have committed the entry, and the other released it.
No node, relay or ledger has seen a difference, and both programs then commit that cursor. Withholding `applied` in both leaves a handled message without its receipt for good, and stalls its zone at `level=applied`.
Only the program can record the difference, with `Cursor.Release` or `ID:released`. One that only ever releases is not affected.

Fixes left to try: none for that case. Narrowing the bug needs two further signals, a release and an `Applied` that rests on a new handover, as new claims or as the review proposes.

## Under the rule that the first commit is final

[That rule](../decisions/skips-and-positions.md) decides between two commits that one disk has seen. In the two histories above, the new disk sees one commit, with the same text, so the proof stands.
Its two new means do not help either:

- **Memberships.** A wipe keeps the membership, so both cursors name the same one. If each disk had its own, neither would confirm anything, which is the first failed attempt.
- **The token of a position.** It outlasts a wipe only in the same boot, and withholds `applied` otherwise. A replaced disk needs a reboot, so a token in every cursor is that attempt again.

A release that waits until the ledger has stored it leaves the proof's case, in which the disk fails before that call. Nothing was built for this section.

## A decidable remainder on the socket

The proof assumes that the wipe takes every trace of the release. If only the data directory is emptied, [the file of positions](../decisions/skips-and-positions.md#a-position-after-a-restart) stays beside the socket, and it now lists each release.
A later start of the same boot marks those entries as skipped in a subscription's cursor. A program that gets such an entry again and handles it still makes it `applied`.
The bug remains for an embedded node, after a reboot, and for a commit that precedes the subscription. Test: `TestReleaseAfterTheLastStoredCursorOutlastsAWipeInTheSameBoot`.
