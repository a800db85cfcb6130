# Model review: stated cursors and the MQTT bridge

It examined [stated cursors](../decisions/stated-cursors.md) and [the bridge's lanes](../decisions/bridge-lanes.md) against the manual and the examples of `a102d81a`:
the cursor and its text, the inbox's statements, the socket, the Python client, the bridge's acknowledgements, and the C leaf's zone state.

## Finds

| Find | Fix | Test |
|---|---|---|
| A socket program that committed a `position` now and then got `applied` only for those frames. The released Python client does that. | A position states the earlier frames, as below | `TestCommitOfAPositionAppliesTheEarlierFrames` |
| The released Python robot got 410 for each release, so it freed nothing and would grow stale. The released Go robot did not compile. | `Release` is a commit that states every entry as skipped | `TestReleasedMessageIsFreedAndNotAppliedByALaterCommit` |
| A program that committed after every entry could still get `applied` for an omitted or skipped one: a later range covered it before the checkpoint | The first commit that passes a read entry is final | `TestJoinedRangeDoesNotApplyAnEntryThatAnEarlierCommitOmitted`, `TestLaterCommitDoesNotApplyASkippedEntry` |
| `ID:released` did not mask a range of the new text, which the released client keeps next to it | It does | `TestStoredCursorsOfEarlierReleasesConvert` |
| The Python client joined ranges over an omitted entry | Frames have `previous_sequence`, and it joins only those | `TestCursorStatesOnlyTheEntriesThatItIsGiven` |
| The MQTT 3.1.1 test expected the removed history file | That assertion is gone | |

The released Python client, Python robot, Go robot and `example_test.go` then passed the present tests of the examples, copied in unchanged for one run.

### What a position states

| Option | Verdict |
|---|---|
| The earlier frames as skipped | Loses the receipts of a documented loop |
| The earlier frames as handled | Frames are written ahead of the program's skips. A stored position would state a skipped frame after a wipe. |
| A log of frames in the server | Correct, but needs memory for each frame |
| A keyword that only this start of the node resolves | Chosen. The statement and its exceptions are lost together. A restart loses the receipts of uncommitted earlier frames, and a wipe confirms them as `delivered` only. |

My first version resolved the keyword in a subscription's cursor, and repeated the result in later positions. That made the statement durable without its exceptions.

## False receipts that remain

Each needs a program that states an entry that it has not handled.

| Case | Why it is not removed |
|---|---|
| An MQTT consumer acknowledges a skipped repetition by its bare ID | The bytes equal those for a handled message. Distrusting them after a wipe takes every such receipt from released and MQTT 3.1.1 consumers, and a restored disk does not know that it repeats. A record in the bridge invents a receipt when it is lost. It is an expected failure. |
| A released program stored the bare ID of a gap | The text equals that of a handled message, and the message's ID is fixed by the publish. Trusting it only in the start that handed it over loses the receipt of a closure that was handled before a crash. |
| A Go program omits `Skip`, with over 32 ranges before its next commit or a wipe | `Advance` gets only an ID, so the omission looks like a sequence of another device. Never joining loses the receipts of a correct program's batch, and a predecessor in `ID` breaks comparisons of IDs. It is an expected failure. |
| A program releases an entry and stores a cursor that advanced over it | That cursor states it. The released node patched the cursors that it was passed, which this one does not. |

## K5

A message in the gap of a late cursor is never `applied`, and its clearance ends. It is `delivered` until then, which needs the assumption that a robot does not move before it presents its cursor.
Decidable but not built: a gap notice for a message that a cursor passes without stating it, such as a cursor that has only a lost epoch. That message stays `pending`, and the program is not told.

## Changed checks

| Test | Verdict |
|---|---|
| `TestUnmarkedInboxOfAnotherNodeConfirmsNothing` | The reversal is right. The program's cursor is past the message, so it never gets it, and a receipt would be false. The test still requires that the wiped node confirms a new message. |
| `TestSyncWaitsForARelease`, `TestBridgeForwardsWithoutReadAccessToItsOwnTopics` | Restored |
| The history tests of the bridge | Weaker for a consumer that sends bare IDs. `TestBareAcknowledgementOfASkippedRepetitionIsNotApplied` has that fault. |
| The tests in which a release outlasts a wipe without being in the program's cursor | Not covered: the last case above |
| `TestPositionOfAFrameStatesNoEarlierFrameAsHandled` | Deleted here, since it asserted the first find. `TestCommitOfAPositionAppliesNoFrameThatTheProgramExcludes` and `TestStoredPositionDoesNotApplyAReleasedFrameAfterAWipe` have its fault. |
| The other deleted tests | Compared with their replacements by name and subject only |
| New | `TestLeafKeepsTheLastZoneStateWithoutValidityAfterAGapOrARefusal`, `TestHeldSitePermitsNoMotionThroughTheSocketOrTheBridge` |
