# switch-1: voters panicked at the switch if a lost roster had dropped a member

- **Found by:** a model that reviewed the [switch to the revised rules](../decisions/revised-rules.md). No release has the bug.
- **Symptom:** a site loses history under an earlier release, and enrolls a robot before it hears of the lost roster, which has a higher version and fewer members.
  At the upgrade, the entry of the switch panicked with an index out of range. On real processes upgraded from `77f2f04`, two of three voters panicked, and the site lost its quorum.
- **Cause:** the earlier rules adopt such a roster whole, and keep the states of the members that it lacks. `migratePositions` indexed the roster with such a member if it had a position, and `weakenGuarantees` if it had a stop guarantee.
- **First fix, incomplete:** both steps checked the index. A developer who followed the review's lead found two more effects, and so did a model tester of the fix (t-b26-2, t-b26-3).
  In a rolling upgrade from `0865a17`, the first upgraded leader panicked in `getProvenIncarnation`, before the switch, and the site lost its quorum.
  After the switch, the next enrolled robot got the dropped index with its immobilization, which could clear a zone. The tester showed on real processes that it also got the receipt of a closure message, and the zone was clear.
- **Second fix, replaced:** the switch listed each such index as removed. A model tester of that fix (review-2) let the dropped robot run. Upgraded gateways keep the roster that had it, and the leader
  [merges](review-1-forked-rosters.md) its further indexes, but not one that is listed as removed. The robot was thus gone for good, and a closure was clear without it in 4 of 4 upgrades. Without that fix it blocked.
- **Fix:** the switch ends the position and the immobilization of each dropped member, so a robot that the merge restores blocks until it is reported. Only an enrollment lists the remaining indexes as removed, and takes the next one.
  A dropped member has no proven start. By reading, the other code indexes the roster only with members that it has.
- **Cost:** such a site needs one position report after the upgrade.
- **Limits:** an enrollment before the switch still reuses the index, as part of K17. A robot stays dropped, like any lost enrollment, if no gateway has its roster any more, or if an enrollment precedes the merge.
  No clearance then waits for it, and a report of its position is refused.
- **Regression (t-b28-1):** a model tester of the fix had two robots dropped, and enrolled one before the merge. Both stayed dropped, and a zone was clear with the second in it. Before the fix, the merge restored the second,
  but the new robot took the place and the receipts of the first. Both clear a zone wrongly on the same trigger, so the fix stays. Refusing enrollments until the merge would last for good if no gateway has that roster.
- **Tests:** `TestRevisedRulesBeginAfterALostRosterDroppedAMember` and `TestRevisedRulesBeginAfterALostRosterDroppedAMemberOfTheFirstRelease`. Each panicked before the first fix.
  `TestStartOfADroppedMemberIsJudgedBeforeTheRevisedRules` and `TestEnrollmentInheritsNothingFromAMemberThatALostRosterDropped` fail with only the first, and `TestDroppedRobotBlocksAgainAfterTheMergeOfItsRoster` with the second.
  On real processes, cold and rolling upgrades from both releases restore a running robot with confirmed and pending closures, and it blocks while it is paused. The earlier testers' scripts pass.
- **Status:** the panics are fixed. The limits are open, and `TestDroppedRobotBlocksAgainAfterAnEnrollmentAndTheMergeOfItsRoster` is the expected failure.
