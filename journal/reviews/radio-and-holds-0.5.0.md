# Model review of the patch budget, the holds and the streams' timers

A model that wrote none of these changes tested them on real processes, and then read the changed checks. The machine was fully loaded, so only large effects count.

## Finds

- Fixed: [a full radio starved the patch of a robot on another path](../bugs/tradio-01-full-radio-starves-another-path.md).
- Open: [robots that return to an older patch delay a new one](../bugs/tradio-02-return-delays-a-new-patch.md), for longer than before the budget.

## What held

Each case on real processes ran once for each commit.

| Case | Result |
|---|---|
| 15 of 18 robots on one radio are paused during the oldest patch | A new patch of 1 MiB takes 1.1 s, as without them |
| A new patch of 1 MiB beside an older one of 6 MiB; a `safety` message behind it | 1.2 to 1.5 s, and 4.2 s before the budget; 0.8 to 0.9 s. The same with robots of 0.4.0. |
| The earlier reproductions of the areas delivery and disks, and limits-07 | 18 hold. The 6 that fail are the known issues delivery-05, 08 to 11 and disks-11. |
| 70 robots with 150 broadcasts a second, a closure every 4 s, and 15 robots that return from pauses of 8 s | No violation. The longest healthy delay was 1.8 s, and 1.7 s before the changes. |
| 288 open streams of four kinds over HTTP/1.1 | Revocation ends them within 0.2 s, and expiry within 1.3 s. The others outlast the write timeout. |
| In the link's simulator: gateways whose wall clocks differ by a third of a second; scanners among robots; no jitter, or 20 ms | Patches still end oldest first |

Only read: the processor count, the quiet socket, and the write timeout of a client that stops reading. Not tested: a full disk on the oldest patch, relays that feed other sites, and heartbeats over HTTP/2.

## Changed checks

| Check | Verdict |
|---|---|
| `TestPatchesBesideDoorsOnAFullRadioAddAtMostTwoSeconds`, `TestPatchReachesARobotBetweenTheEndOfItsThrottleAndTheExpiry` | Weaker without need. **All four seeds are restored**, and pass. The second now also forbids late deliveries. |
| `TestOneOfTheAcceptedPatchesCompletesOnAFullRadio` | Stricter, since it requires the first patch within its retention. **Its control is restored.** |
| The former expected failures of relays3-4 and power-save | Same faults and limits, and one more fleet size |
| `TestSafetyDataIsNotCopiedBesideALatePatch`, now two tests | The rule is narrower, and both of its sides are asserted |
| `TestLatePatchDoesNotStarveNormalData` | Keeps its workload, and adds a heavier one |
| `TestWindowRaisesItsBaseWhileItStillShrinks` | As strict: a base equal to the sample implies a delay below the target |
| `TestBackoffHasAMinimumWhileBroadcastsSaturateTheSite` | Deleted with its rule. Its successor asserts exact backoffs. |
| `TestHoldFollowsTheLoadOnlyBesideClosuresOrABacklog` | Same holds and tolerance beside closures, and three more cases |
| The congested relay of `burst_test.go` | Same limits. Its congestion and its recovery are longer, because the half-life without closures now reaches 30 s instead of 3. |
| Two tests of the ledger's fact queue | They still wait 80 ms |
| `TestProcessorCountFollowsLoadCollectionsAndReservations` | Follows the new thresholds, with one more step |
