# A position lost the receipts of handled frames (record-03 and 04)

A model tester showed both on real processes. They were known from reading as J14.

| ID | Cause | Fix | Test |
|---|---|---|---|
| record-04 | A position dropped its oldest runs beyond 1,024 | The server keeps each uncommitted run in memory, and one element stands for those that the text omits. The text is now bounded in bytes: with a long sender name it could exceed the Go client's buffer. | `TestPositionStatesTheFramesThatItsTextOmits` |
| record-03 | Only the start that wrote a position resolved its earlier frames | [A token that outlasts the process](../decisions/skips-and-positions.md#a-position-after-a-restart) | `TestStoredPositionAppliesItsEarlierFramesAfterARestart`, `TestRestoredTokenFileDoesNotApplyASkippedFrame` |

record-03 remains after a reboot, as stored-position. `TestStoredPositionAppliesItsEarlierFramesAfterAReboot` is its expected failure.
