# The dashboard kept a verdict, misnamed states, and lost clicks and the focus (dashboard-01 to 09)

A model tester found these in Chromium, on `scenarios/small.yaml`. No tile showed a false CLEAR.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 01 | A screen reader's status kept "CLOSED, CLEAR" for another site, or without a quorum | Only a new state changed it | The end of a state's validity replaces it | `TestLiveRegionKeepsNoVerdictOfAnEndedStream` |
| 02 | After a failover, "not voting" named all three voters of a site with a quorum | One text stood for unreachable, recovering and failing | Each has its own text | `TestTextsStateOnlyWhatTheGatewayReports` |
| 03 | Parked and immobilized robots "had not confirmed", although they had | A robot with a lapsed position is an exception in any case | The text says only why the robot counts | The same |
| 04 | The focus fell to the body when tiles moved, or after going back | Only direct children of a list got it back | It returns to the last focused link of any list | `TestFocusFollowsABlockingRobotAndReturnsFromItsPage` |
| 05 | 8 to 20% of clicks on a row were lost | Each change of its age replaced the row | Only its text is replaced | `TestRowOfAMissingDeviceOutlastsAChangeOfItsAge`, `TestMessageListKeepsFocusFilterAndGatewayTime` |
| 06 | A member's page lacked the off-site state and the end of an immobilization | They were omitted | It has both | `TestTextsStateOnlyWhatTheGatewayReports` |
| 08 | On a phone, a blocker's page pushed the verdict off the screen | It did not name the zone | It names the zones that the robot blocks. It still lists each pending zone state. | The same |
| 09 | Texts for programmers, and advice to accept data loss | The page showed each `detail` of the API | A 503 and an unknown name have their own texts, an empty list names its scope, and the API says "ASCII letters" | `TestLiveRegionKeepsNoVerdictOfAnEndedStream` for the 503, and the test of 02 for the list |

**Changed check.** `TestMessageListKeepsFocusFilterAndGatewayTime` required that a focused row is replaced. It now requires that the row stays, with the focus and a new text.

**Open.** dashboard-07: after a failover, nobody knows when a silent robot was last seen. That time is soft state of the leader, and no fix was tried. `TestLastSeenTimeOutlastsTheLeader` is the expected failure.
