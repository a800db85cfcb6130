# A skip deleted, repeated or applied other messages (clients-01, 02, 09 and 17)

A model tester of the connectors found all four on real processes.

| ID | Symptom | Cause |
|---|---|---|
| clients-17 | `ID:skipped` deleted an earlier message that a worker was handling | A commit's position was its highest element |
| clients-02 | A late skip moved the position back, and two messages arrived twice | The same, also for a lower one |
| clients-09 | Over MQTT, the skip of 2 answered the repetition of 1, which was never `applied` | The bridge decided that itself |
| clients-01 | A message that a stored cursor stated both ways became `applied` after a restart | Only entries that this start had handed over were checked |

**Fix.** [One set of rules in the inbox](../decisions/skips-and-positions.md), which has the cost. The bridge commits such an acknowledgement, and asks the node whether that has passed its entry.

**Tests.** `TestSkipDeletesNoEarlierEntry`, `TestSkipTakesEffectOnceTheEarlierEntriesAreCommitted`, `TestOnlyACommitWithAStateAndAHandledEntryLowersThePosition`, `TestMessageThatIsStatedBothWaysIsNotApplied`,
`TestSkipOfALaterEntryDoesNotAnswerTheOutstandingOne`, `TestEveryConnectorGetsEachMessageOnce`.
