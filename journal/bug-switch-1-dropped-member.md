# switch-1: voters panicked at the switch if a lost roster had dropped a member

- **Found by:** a model that reviewed the [switch to the revised rules](revised-rules.md). No release has the bug.
- **Symptom:** a site loses history under an earlier release, and enrolls a robot before it hears of the lost roster, which has a higher version and fewer members.
  At the upgrade, the entry of the switch panicked with an index out of range. On real processes upgraded from `77f2f04`, two of three voters panicked, and the site lost its quorum.
- **Cause:** the earlier rules adopt such a roster whole, and keep the states of the members that it lacks. `migratePositions` indexed the roster with such a member if it had a position, and `weakenGuarantees` if it had a stop guarantee.
- **Fix:** such a member has no position in the fleet file and no declared guarantee. Only entries that panicked have another effect.
- **Same kind:** the other steps of the switch do not index the roster. A simulated site with such a member passed the switch, closures, changes of settings and cold starts.
- **Not examined:** a later enrollment gets that index, and with it what remains of that state.
- **Tests:** `TestRevisedRulesBeginAfterALostRosterDroppedAMember` and `TestRevisedRulesBeginAfterALostRosterDroppedAMemberOfTheFirstRelease`. Each panics without its part of the fix. The run on real processes passes.
- **Status:** fixed.
