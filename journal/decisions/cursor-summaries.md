# Only the node shortens a cursor

## Problem

[Stated cursors](stated-cursors.md) left five known issues. A cursor bounded itself at 32 ranges of a sender. It joined handled ranges across sequences that it took for
other devices', which stated an omitted entry (omitted-skip). Otherwise it forgot the oldest, although no commit had passed them (forgotten-range).
`Advance` gets only an ID, so the cursor has neither fact. The node has both.

## Decision

A cursor is exact. A commit returns a summary (`internal/device/inbox/summary.go`): ranges are joined only where the node has no entry between them, and dropped only
once a durable checkpoint has their outcome. A sender's ranges are a linked list that copies of the cursor share. `Node.Commit` stores the summary in the list's element, so
it also shortens a copy that has advanced meanwhile, as with a committer goroutine. `receive` and the bridge get it from the socket with `summarize`.

| Option | Verdict |
|---|---|
| The predecessor in `ID` | Silently breaks `entry.ID == parsed`, and does not say what is committed |
| A joined range carries a count, which the node verifies | A wiped node cannot count the purged part, so a standing closure would lose its receipt |
| A table of handed-over entries for the whole process, which `Advance` reads | Also serves a cursor that is parsed for each entry, but is global state, and ambiguous with two nodes in a process |
| A limit of 1,024 ranges, and no joins | 6 to 25 KB of text for each sender of an ordinary program, and still a limit on a catch-up |
| **A summary from the commit** | Chosen |

A program that parses its cursor for each entry stores it before the commit, and so never gets a summary. It keeps the last 1,024 ranges of a sender.
The inbox also dropped handled ranges beyond 1,024 before it had reported them. It now drops only reported ones.

## The other three

| Issue | Result |
|---|---|
| omitted-last | Fixed. Messages between two epochs of a cursor count as bypassed only if the node has no entry of the later epoch. Testing `isRead` alone, as first proposed, is wrong: a bridge reads a recovered message before it learns that its consumer is past it (`TestCursorOfALostEpochWithdrawsAMessageThatWasHandedOver`). |
| connectors2-4 | A release is now a summary too, so the cursor that it is passed has the entries as skipped. It also cancels what the subscription's cursor stated: a program that only releases got `applied` after a wipe. The case that is [proved undecidable](../bugs/connectors2-4-released-cursor.md) remains: the text was stored before the release, and not again. |
| bare-id | Kept, since a committed ID states its entry. It is no matter of summaries: the consumer sends the same bytes for a message that it handles and for one that it skips. The only sound rule trusts a bare ID only for a message that was published after this start. Every released or MQTT 3.1.1 consumer would then lose `applied` for all that is published while its robot is off, and stall its zone at that level. |

## Changed checks

| Test | Now |
|---|---|
| `TestFullCursorJoinsOnlyRangesThatFollowedEachOther` | It asserted both bugs. `TestCursorNeverJoinsSequencesByItself` |
| The two `TestJoinedRangeDoesNotApply...`, one an expected failure | `TestOmittedEntriesAreNeverAppliedAndHandledOnesAlways`, `TestOneCommitAppliesEveryHandledEntryBetweenManySkips`. The application of the property tests now omits entries. |
| Both `TestCursorStatesOnlyTheEntriesThatItIsGiven` | The expected text: `+` joins any ranges of one kind, and two skips no longer span the sequences between them |
| `TestPositionStaysBoundedAcrossSubscriptions` | Counts ranges instead of elements, with the same limit |
| `TestReceiveResumesInItsDirectoryAfterATransferToAnotherSite` | Its fake node answers a commit with a cursor |
