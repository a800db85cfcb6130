# Model review of admission and failovers in an overload in 0.5.0

A model tester who wrote neither reviewed [admission by the queueing delay](../decisions/admission-by-queueing-delay.md) and [the overload backoff](../decisions/overload-backoff.md).
The control was `6c470a40`. About 30 small scenarios ran in the simulator, and those that differed much were repeated on real processes, on a shared machine.

## Finds

- [Slow devices stopped the publishes to healthy ones](../bugs/slow-devices-limit-admission.md). Three causes are fixed, and that of slow disks in part.
- [Relaying devices delayed elections](../bugs/relaying-devices-delay-elections.md). Fixed.

## What held

| Case | Where | Result |
|---|---|---|
| Bursts of 40 to 200 plain publishes of 100 B to 20 KB at an idle site | Real, with the fixes | No refusal; at most 0.7 s |
| Bursts of large and mixed payloads from ordered Publishers | Real | No refusal or violation |
| Eight gateways pause for 6 s | Real, with the fixes | All 12 devices are fresh after 0.6 s, also with devices of 0.4.0 |
| A leader is killed, or paused repeatedly | Simulated | 0.5 and 0.8 s, as before |
| One or two gateways pause, and robots have 105 ms of jitter | Simulated | 0.9 and 1.6 s, against 0.8 and 1.4 |
| Half of the robots pause; patches beside small `bulk` messages; a WAN of 1 Mbit/s | Simulated | No refusal |

A burst of 500 messages of 8 KiB is accepted within 1.2 s instead of 0.3 s. After all robots are switched off at once, publishes to them wait for up to 6 s.
Rollouts, the demotion of a dead voter, and an overload on real processes were not tested.

## Changed checks

| Check | Verdict |
|---|---|
| The two tests of the usual load beside late devices | They keep their faults, and assert the new rule. That gave up the only bound on refusals beside late devices. `TestSlowDevicesDelayNoOther` restores it for healthy targets. |
| `loadedSite` reports no paused robot as connected | True of a relay only 2.5 s after the pause. `TestSilentTargetsCauseNoRefusal` thus no longer covers that time, in which publishes do wait now. Weaker. |
| `TestBurstStartsSlowlyAndIsNotRefused` | Looser without closures, as the rule requires. It adds a deadline for the whole burst. |
| `TestLargePayloadWaitsForRoomOnlyBeforeItIsStaged`, the tests of `backlog` | As strict for the new rule |
| `TestSaturatedGatewayCausesRefusalsAtTheUsualLoad` | Renamed, and the report now comes from the leader. A new test covers other gateways. |
| The expected failure for K39 | It needs one of 8 seeds to fail, and each seed that runs has a control. Acceptable. |
| The tests of K18, of gateways without spare CPU, and of a starved device whose relays are cut off | Now regular tests, with the same limits |
| The tests of a starved leaf's handshakes, polls and dial grace; the starved rows of the timeout extension | Deleted with their rules. Nothing now bounds the handshakes of a device that alone lacks CPU time. |
| The tests of probes, alerts and rotation | The same limits with late answers as the trigger. A rotation may take 7 s instead of 6, as the new formula requires. |
| `TestDeviceWithLateRelaysRarelySearchesForAnother` | The same ratio and final check. The pauses moved from the robots to the relays. |
| `TestStarvedDeviceFindsAThirdRelay` | It replaces a test that asserted the bug |
| `TestDiscardKeepsRelaysAndTheNewestPacketOfEachLeaf` | As strict for the new rule |
