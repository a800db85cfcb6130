# One committed switch for fixes that change the state machine

A fix that changes what an entry does must start at the same entry on every voter. As with the [settings](site-settings.md), each voter announces
its support, and the leader waits for all of them. A site with a dead voter therefore keeps the earlier rules until that voter is replaced.

| Decision | Reason |
|---|---|
| Two entries | The first changes only the kind of the consensus messages. With one, a voter that was downgraded just after its announcement could receive the entries behind the switch. |
| In the scalars, not in the roster | The second release rejects trailing bytes in the settings. A ledger on empty disks thus switches again. |
| Before the epoch and the settings, if possible | A recovery on empty disks then follows the revised rules. A voter announces itself on first contact for that. |
| Snapshot version 3, written at once | A downgraded voter would replay its own log differently, and could keep the result in a snapshot. It now refuses to open the ledger. A voter that is killed before that snapshot is durable lacks this protection. |

`TestSecondReleaseLogReplaysUnchanged` replays 20 random logs of 800 entries that the code of `0865a17` recorded, and compares the result, the audit events and
the snapshot after each entry. The logs do not fill the tables of nonces, subjects or position sources.

`zoneTable.urgent` is in no snapshot, although it outlives a command while the publication of zones is deferred after a resumption.

## Model review of the last changes

A model that did not write them read the changes to the machine binding, the exclusion of a voter, the lost registrations, the postponed expiry and the generation ends.
It found no entry that an earlier release, a replay or a restored snapshot applies differently. It saw the test of [divergence-1](../bugs/divergence-1-software-version.md) fail without its fix, and found [one other bug](../bugs/confirm-1-copy-without-id.md).

A second model review read every change to `internal/ledger` since `6ac1ff5`: the repeated capabilities, the withholdings, the tables of aliases, the skipped incarnations and the kept revocations.
Each applies only under the revised rules or only in the leader, and it found no divergence. Both releases ignore the `Skipped` facts that relays now forward.
The random test of snapshots reached little of that state, so `TestReplayAndSnapshotAgreeAfterEveryEntryOfTheRevisedRules` now compares a replay with a voter that loads a snapshot after each entry. It fails if a snapshot loses the withholdings or the aliases of publishes.
The later proofs of the clocks change no entry's effect, by reading. A gap within one term is a stamp that every release applies alike, and both releases ignore the four new messages between voters.

A third model review read the changes to `internal/ledger` from `8248d05` to `cf77366`, and found no divergence.

| Change | Why voters agree |
|---|---|
| `positionReport.LacksSequence` | It is set only under the revised rules, so earlier entries and snapshots are unchanged. Without that condition, `TestSecondReleaseLogReplaysUnchanged` fails. It is a value in the snapshot's header, and in no page. |
| `isOriginalOfLostBinding` | Both callers of `identifyStart` require the revised rules, and it reads only stored fields of the member. |
| `bindingDelayedAt`, and the refusal of a registration before the settings | The leader decides both before it proposes an entry. |
| The end of a fork | It changes only the age that a voter reports to the leader. |

20 further logs of 800 entries, which the code of `0865a17` recorded with other seeds, replayed unchanged. The comparison with `77f2f04` is by reading: no changed code applies an entry of a ledger without settings.
The random test of snapshots passed although a snapshot lost `LacksSequence`. `TestSnapshotKeepsEveryFieldOfPositionsAndBindings` therefore compares the states in memory, after delayed reports and starts of lost histories.
It fails if a snapshot loses `LacksSequence` or `Original`.

A fourth model review read the changes to `internal/ledger` after `cf77366`. It found no divergence, but a [panic at the switch](../bugs/switch-1-dropped-member.md).

| Change | Why voters agree |
|---|---|
| `migratePositions` | It reads the zones, the reports, the sources, the shared `ttl` and sequence, and the roster's `InitialZones`. Both releases store those that they have. Before the settings, no code fills a report or a source, and the settings reset `IsNoneStated`, in which voters can differ. |
| `MayHaveUnrecordedReport`, `TTLLacksSequence` | They are set only at or after the switch, and are in the snapshot's header. `checkRevival` computes the former earlier, but only in the leader. |
| `mayPrecede`, and the last case of `mergeReport` | Before the switch, `NamedAt` is 0, so the former is false, and an earlier case of the latter applies. |
| `correctLossEnd` | At a resumption it reads the last stamp, `ResumedAt`, the epoch and the losses, all of which are in the snapshot. Both releases store the same `ResumedAt`. A query passes the leader's clocks, and changes only a copy. |
| `off_site` of a name that was enrolled again | It is part of an answer only. |

`TestSwitchHasOneResultAfterAReplayAndAfterASnapshotOfTheSecondRelease` applies the switch and a resumption at two points of each recorded log, to a replay and to a voter that loads snapshots.
It fails if a snapshot loses `MayHaveUnrecordedReport`, `CorrectedUntil` or `ResumedAt`. `TestSnapshotKeepsEveryFieldOfPositionsAndBindings` fails if one loses `TTLLacksSequence`.

Once, outside the tests, the code of `77f2f04` applied the parts of those logs that precede the settings, and wrote a snapshot after each entry. In 800 comparisons, with both orders of the settings and the revision,
a voter that continued from such a snapshot had the positions, sources and losses of a replay. No voter that [had already diverged](../bugs/t-ops-5-inherited-divergence.md) is repaired by the switch.

A fifth model review read the changes to `internal/ledger` after `0889624`. It found no divergence, but two false clearances: one in the second fix of [switch-1](../bugs/switch-1-dropped-member.md), and a remainder of [t-b25-2](../bugs/t-b25-2-delayed-report-across-switch.md).
It wrote the fixes of both, so their rows are no independent review.

| Change | Why voters agree |
|---|---|
| `CheckpointAt`, `CheckpointDeadline` | They are set only under the revised rules, and are omitted while zero. `TestSnapshotKeepsEveryFieldOfPositionsAndBindings` fails if a snapshot loses either. |
| `NamedAt` and the times of a `ttl` in `migratePositions` | They derive from fields that the second release stores, and that the first never fills. Each source changes independently, in a copy of the map, so the order of iteration has no effect. |
| `invalidateDroppedMembers`, `skipDroppedIndexes` | Both depend on the length of the member table. By reading, every release only extends it, at the same entries, and stores and restores it whole. `TestDroppedMemberHasOneStateAfterAReplayAndAfterASnapshot` compares both paths, and `TestEnrollmentReusesADroppedIndexBeforeTheRevisedRules` fails if an index is skipped before the switch. |
| `getProvenIncarnation` of a dropped member | Only the leader's answer to a relay asks for one. A registration of such a member is refused first. |
