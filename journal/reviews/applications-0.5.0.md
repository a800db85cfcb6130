# Model review of commits, cursors and memberships in 0.5.0

A model that wrote none of the change read it, tested it on real processes, and fixed what it found.

## Finds

| Find | Effect |
|---|---|
| [A cursor of 0.4.0 after a transfer](../bugs/unnamed-cursor-after-a-transfer.md) | A false `applied`, and no gap notice |
| [The notices of a former membership](../bugs/membership-notice-repeated-or-lost.md) | Lost at a restart, or repeated without end |
| [A commit with a state after a skip](../bugs/state-commit-undoes-a-skip.md) | `safety_waiting` stayed true |
| [Connectors beside a node of another release](../bugs/connectors-beside-a-node-of-another-release.md) | The bridge stopped forwarding during an upgrade |

Two limits of [memberships](../decisions/cursor-membership.md#limits) lose a notice, and had no expected failure. They are now the known issues omitted-sender and unnamed-cursor.
[bare-id](../bugs/bare-id-after-a-wipe.md) and [connectors2-4](../bugs/connectors2-4-released-cursor.md) stay open.

## What held

- A load of 70 s on eight connectors, before the fixes: 2,181 messages, 12,782 targets and 64 faults, of which 9 were wipes of a device.
- Three schedules of `TestEveryConnectorGetsEachMessageOnce`.
- `receive` of this release beside a node of 0.4.0, and both notices of a transfer across a restart.

Not run: cursors and directories of releases before 0.4.0, a rotation of the authority (by the code it keeps the membership), and results across a recovery.

## Changed checks

| Test | Change | Verdict |
|---|---|---|
| `TestIdleSendersLoseNoCommitAndNoAppliedClaim` | A skip does not pass an omitted entry | Same faults and seeds. It expects a lower durable position in just the case that the rule changes. |
| `TestRecordsMatchGoldenBytes` | Adds the padding and the copy | As strict: the earlier bytes are unchanged |
| `TestCommitDoesNotRewriteEveryRun` | Its bound applies to one copy | It still catches a rewrite of every run. The bytes on disk may double, which is the recorded cost of the copy. |
| `TestCommitSurvivesADamagedEarlierCheckpoint` | Damages both copies | Keeps its fault, which one flipped bit would no longer cause |
| `TestCommitOfManySendersSurvivesADamagedEarlierCheckpoint` | Passes a count of 1 to the helper | Unchanged in effect |
| `TestCommitOfACopyJoinsTheSequencesOfOtherDevices`, `TestFramesCarryTheGapsOfTheirSender` | Expect the membership | As strict: they compare the whole text |
| `TestOneCommitAppliesEveryHandledEntryBetweenManySkips` | Expects 33 ranges, not 32 | As strict: the uncommitted range no longer joins a named one |
| `TestEachStepOfAWriteIsSyncedBeforeTheNext` | Drops the sync of the output directory before a batch | Sound: the sync now follows the renames of each batch, and the trace is still exact. With one batch, it does not show that order between two. |
| `TestResultNeedsADeliveredMessage` in `lab/systemtest` | Reports after the commit | Keeps its fault, a result for another device's message that reaches the ledger. The inbox's test covers the earlier refusal. |
| `TestPositionStaysBoundedAcrossSubscriptions`, `TestPositionKeepsEveryUncommittedFrame`, `BenchmarkStoreBatch` | New arguments | Unchanged in effect |

None had to be restored.

## Model review of these fixes

A second model read them, and tested them briefly on real processes. It found [another false `applied`](../bugs/unnamed-cursor-after-another-subscriber.md); nobody has reviewed that fix.
A cursor of 0.4.0 got its notice after a transfer, also after a restart. Eight orders of skips, commits with a state and crashes applied no skipped or unhandled message. The bridge was not run.
