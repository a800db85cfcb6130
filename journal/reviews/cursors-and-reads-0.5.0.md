# Model review of device notices, long reads and the CI phases in 0.5.0

A model that wrote none of `2fad9ba7`, `47758758`, `97c3cba0` and `004ce125` read them, and tested the first three on real processes with 2 cores of a shared machine.

## Finds

- [The Python client of 0.4.0 lost receipts](../bugs/released-python-client-after-a-transfer.md) on a transferred or re-enrolled device. Two cases remain.
- [A skip passed an unhandled message](../bugs/skip-passes-a-recovered-entry.md) after a start on a full disk.
- [The read gate slowed short reads fourfold, and three floods still delayed closures](../bugs/read-gate-scope.md).
- The manual gave the gate's wait as 3 s. It is 2.5 s.

[Commit padding](../bugs/damaged-last-commit.md) costs twice the computed bytes, and no latency. It stays.

## What held

| Case | Result, in one run each |
|---|---|
| 10 readers of two senders with 14,000 messages each, 8 of them slow. One site ran 0.4.0, so each release was leader and caller. Each site's leader was killed twice and paused twice. | Every reader got every outcome, and none went back to `pending`. Two streams repeated statuses, as the manual allows after a failover. |
| A chain of 300 publishes with `after`, with long and short selectors and two priorities, from 60 clients at three gateways | In order, without a 412 |
| 500 clients read the sites, one site, its zones, or the status of a message to 4,000 members, beside 60,000 pending messages | Closures took at most 0.71 s, and `members label` 0.9 s |
| 200 clients list 4,000 members; 300 list the peers of that message | Closures took at most 0.3 s. `members label`, which lists all members, took 1.9 to 5.1 s beside the first flood. |
| A voter starts while all reads of its Raft and audit logs fail, or of its payloads. It restarts twice with readable files, and becomes the leader. | A robot got all 25 messages in order |
| A wiped robot's cursor ends at a purged message of a later leader | No false notice in 13 s |

Not tested on real processes: a start on a full disk, stored positions, a lost epoch, and the dashboard in a browser.

## Changed checks

| Check | Verdict |
|---|---|
| `TestMessageOfAFailedSyncIsNotConfirmedAfterACrashOnAFullDisk` | Keeps its fault. It now allows the handover, which is the new rule, and forbids a claim also after a commit. |
| `TestDeliveredMessageIsReadableAfterACrashOnAFullDiskThatCannotVerifyIt`, `TestRecordSurvivesASectorFailureThatOutlastsTheTimeout`, `TestStoredPositionAppliesItsEarlierFramesAfterASkipAndARestart`, `TestCursorWithOnlyALostEpochGetsANoticeWithoutALaterMessage` | Former expected failures with the same faults and stricter results |
| `TestRecordThatBecomesReadableAgainDoesNotReplaceNewerOne` | Stricter: it keeps the former result for the inbox, and adds the other logs |
| `TestTransferredNodeTakesAnUnnamedCursorOfItsOwnEntries`, `TestUnnamedCursorIsFormerAlthoughAnotherSubscriberHasReadItsLastEntry` | As strict. They expect the new first notice. |
| `TestCredentialsShowThatTheNameHadAnotherMembership`, in place of an expected failure | Sound together with the inbox's tests of a marked node. It covers `members enroll` and `join`. |
| `TestRetainedNoticeCoversTheUnreadOnesThatItReplaces`, `TestRestoredTokenFileDoesNotApplyASkippedFrame` | As strict. The first waits for the same position, and the second restores both files. |
| `TestConcurrentMemberListsShareABoundOnMemory` | Keeps its fault. Its bound rose from 16 to 64 MiB, which the manual now states, with 3.2 times the members. It also got a lower bound. It counts only encoded bytes. |
| `TestUnreadSenderStreamHoldsFewStatuses`, `TestRepeatedSelectorIsParsedOnce`, the two tests of replays and reports | The same loads and bounds, no longer expected to fail |
| `.ci/run` | Every test still runs as strictly. Before and after, the lists have each of the 155 packages once, with and without the race detector, and with the same timeouts, seeds and variables. All four upgrades run, and a failed one fails its job, although it hides the job's second one. The script was read, and not run. |

The reviewing model changed two checks itself, which no other has reviewed. `TestTransferredNodeTakesAnUnnamedCursorOfItsOwnEntries` and `TestSenderThatTheCursorOmitsGetsANoticeAfterATransfer` expect `applied 7-7` in place of `1-7`. Both cover the same message.
