# switch-1: voters panicked at the switch if a lost roster had dropped a member

- **Found by:** a model that reviewed the [switch to the revised rules](revised-rules.md). No release has the bug.
- **Symptom:** a site loses history under an earlier release, and enrolls a robot before it hears of the lost roster, which has a higher version and fewer members.
  At the upgrade, the entry of the switch panicked with an index out of range. On real processes upgraded from `77f2f04`, two of three voters panicked, and the site lost its quorum.
- **Cause:** the earlier rules adopt such a roster whole, and keep the states of the members that it lacks. `migratePositions` indexed the roster with such a member if it had a position, and `weakenGuarantees` if it had a stop guarantee.
- **First fix, incomplete:** both steps checked the index. A developer who followed the review's lead found two more effects, and so did a model tester of the fix (t-b26-2, t-b26-3).
  In a rolling upgrade from `0865a17`, the first upgraded leader panicked in `getProvenIncarnation`, before the switch, and the site lost its quorum.
  After the switch, the next enrolled robot got the dropped index with its immobilization, which could clear a zone. The tester showed on real processes that it also got the receipt of a closure message, and the zone was clear.
- **Fix:** the switch first lists each such index as removed, as a forced recovery does with the indexes that it skips, and resets its state. Before the switch, such a member has no proven start.
  The other code that runs before the switch indexes the roster only with members that it has.
- **Cost:** one roster version in such a site. An enrollment before the switch still reuses the index, as part of K17.
- **Tests:** `TestRevisedRulesBeginAfterALostRosterDroppedAMember` and `TestRevisedRulesBeginAfterALostRosterDroppedAMemberOfTheFirstRelease`. Each panicked before the first fix.
  `TestStartOfADroppedMemberIsJudgedBeforeTheRevisedRules` and `TestEnrollmentInheritsNothingFromAMemberThatALostRosterDropped` fail without the second. The upgrades from both releases pass on real processes.
- **Status:** fixed, except for an enrollment before the switch.
