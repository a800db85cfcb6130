# A skip speaks only of its own entry

## Problem

A commit set a sender's position to its highest element, whatever that stated. So `ID:skipped` deleted earlier entries that a worker was still handling, and a late one moved the position back beside a newer state.

## Decision

`internal/device/inbox/position.go` has the rules for every connector. A skip is deferred until commits cover the entries before it. Only a commit with a state lowers a position. The first commit that passes an entry decides its receipt.

## Options

Only the choices were built. The others were rejected by reasoning.

| Question | Options | Choice |
|---|---|---|
| Which entries hold a skip back? | The design named those that the present subscription has handed over. But a skip that is repeated after a restart or a wipe precedes every handover, and would delete the earlier entry. | Every entry after the subscription's cursor, stored or still to arrive. A release discards unread entries. |
| Is a skipped gap notice a skip? | It was stored like a handled one, and so passed earlier entries | Yes: `ID:7:skipped` |
| Does a new subscription omit a deferred skip? | `previous_sequence` and positions would then span an entry without a frame, and could state it as handled | It gets the entry again, so nothing is stored for a deferred skip |
| Does a subscription's cursor pass earlier entries if it ends in a skip? | Handing over its holes repeats handled messages for a program that stores only its last ID | It does. A program stores its cursor only once no earlier entry is in progress. |
| A sequence in a handled and a skipped range | A cursor that drops its oldest ranges could keep only the handled one | A cursor subtracts the skip at once |

**Cost.** A program that omits an entry and then only skips frees nothing more of that sender, until it handles or releases an entry.

## A position after a restart

A frame is written before the program skips an earlier one, so a stored position cannot have its exceptions. A restarted node therefore counted its earlier frames as skipped.

| Option | Judgment |
|---|---|
| Sync each skip, and trust the position on the same disk | A restored disk lacks the skip and looks the same: a false `applied`. It also costs a sync for each skip. |
| Hand the earlier frames over again | Repeats handled messages |
| A token that exists only while no commit has excluded a frame | Chosen. It is a digest of the boot ID and of a file's content, inode and change time, so no copy or old volume has it. An exclusion deletes the file before it is acknowledged. |

**After a skip.** Deleting the file lost the receipts of all earlier frames at a restart. The file now lists up to 256 exclusions under the same token: a single skip or a release exactly, and any other commit by its position.
A second file has the digest, so a restored copy of either matches nothing. Each exclusion costs two small writes without a sync. A 257th ends the token, and only a program that commits positions gets a new one before its next subscription.
Tests: `TestStoredPositionAppliesItsEarlierFramesAfterASkipAndARestart`, `TestStoredPositionKeepsItsExclusionsAcrossAWipe`, `TestFullTokenFileEndsItsToken`.

**What remains (stored-position).** After a reboot, or once the token has ended, the earlier frames count as skipped. For a reboot no fix exists: a volume from just before a skip equals that of a program that never skipped.
