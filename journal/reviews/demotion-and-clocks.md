# Model review of demotions, held registrations, the clock challenge and site witnesses

The subjects are [the demotion of voters](../decisions/voter-demotion.md), [admin-10](../bugs/admin-10-cold-start-needs-removed-voter.md), [K2](../bugs/k2-copied-key.md),
[K13](../bugs/k13-stopped-quorum-clocks.md), [random-3](../bugs/random-3-late-frozen-targets.md) and [operations2-1](../bugs/operations2-1-unknown-site.md). Times are simulated.

## Finds

Each test failed before its fix.

| Find | Fix | Test |
|---|---|---|
| **False `complete`.** Only the history that began without a log believed a witness of a lost site. After a second recovery or a restore, a message completed without that site, although the robots that knew it were connected. | `HasLostLog`, which a later history inherits and a restore sets | `TestSecondRecoveryDoesNotCompleteWithoutAnAddedSite` |
| **A false gap.** A poll waited about 0.2 s on a robot that was throttled during a patch, and became the anchor. The next one seemed to lead, and with one or two running devices that ended every position and immobilization. | A lead is measured against the median of five polls | `TestThrottledRobotsEndNoImmobilization`, `TestPollsThatWaitOnTheirDeviceShowNoLeadAndHideNoPause` |
| Without a quorum, `kernwick sites` asked for a demoted voter too, or else for a recovery | The advice names the voters that a log needs | `TestAdviceDoesNotAskForADemotedVoter` |
| The manual omitted two costs of a demotion that its decision lists | Text | |

In 1,440 throttled periods with 1 to 8 robots, the best poll gave 4 false gaps and the median none. Both reveal a pause of 0.3 s in 16 of 16 runs.
One of 0.25 s was revealed during a patch, in 8 of 8 runs, and no longer is. Three polls of five that wait can still cause a gap.

Two alternatives were not built. Dating a token by the previous poll is sound, but hides a pause of a poll's interval. Reading the clock when the packet leaves would not help released robots.

## Examined without a find

- **Demotions.** 36 random runs of 14 steps, with 3, 5 and borrowed voters: power cuts, pauses, isolation, full disks, one old disk, cold starts and changes of voters, at waits around the minute.
  They had 52 demotions, lost no closure, and ended with every voter active. In 36 further runs, a demoted leader returned during or after a cold start, from each of six faults.
  An idle ledger stores the demotion. A demoted voter can be replaced or removed, and the removal of a second one is refused. On real processes, once: a kill, a restart of a second voter, and the return of the first.
- **A copy beside its original** confirmed nothing in 144 runs with 10% loss, a killed or paused leader or primary, a cold start, a restart of the copy, or a pause of the original for 0.4 s, nor after two kinds of recovery.
  Without the held answer, each kind fails.
- **Restarts.** A robot that restarts at once confirmed within 1.82 s in 720 restarts, with up to 5% loss, borrowed voters and a WAN of 80 ms. After a crash loop or with its leader, it took at most 1.71 s.
- **Pauses of all voters** for 40 to 47 s gave no clear answer, with 1 to 5 gateways and with fallback gateways.
- **A clear read** with over half of the running robots impaired took a median of 43 ms when they were throttled, 0.55 s when throttled during a patch, and up to 1.2 s when they had just fallen silent. None took over 1.81 s.
- **By reading only:** late freezes, and the order of campaigns.

## What remains

- A message after the resume still completes without a lost site if no witness has connected before its acceptance.
- A recovery from a log that predates the second site believes no witness. Believing one would let a mistyped fallback fail messages after any forced recovery.
- No robot of an earlier release, and no C leaf, ran here.

## Changed checks

All three are as strict as their predecessors. `TestColdStartWithAnOldDiskAfterARemovalLosesNothing` keeps its fault, and requires the closure.
`TestCopyBesideItsOriginalConfirmsNothing` covers 4 s more. The deleted `TestVoterProofNeedsALinkThatPrecedesAnOldProbe` tested a message that no longer exists.
