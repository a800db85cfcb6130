# A cold start with four of five voters lost entries

Known from the design of [consensus](../decisions/consensus.md): two voters had old disks, and the third voter that had an entry was 2 s late. The random simulation avoided that combination.

**Cause.** Four logs share only two with the majority that committed an entry, and no disk shows that it is old.

**Fix.** A cold start needs every voter, as it always did with three. Treating the late voter as a witness was not built: it would report the loss, and not prevent it.

**Cost.** Five voters no longer resume after a power cut while one is dead. It must return, on any disk, or the operator runs `sites recover`.

**Tests.** `TestColdStartWithTwoOldDisksWaitsForTheLateVoter`. `TestRandomFaults` now injects outages beside two damaged disks, and passes 4,000 seeds.
`TestColdStartNeedsEveryVoter` and `TestColdStartWaitsLongerTheLessCertainItsNeed` required the old behavior, and now require the wait.
