# Delays that the buffer limit forces (K28, K32, K37): open

The simulator found them. In each, P3 works against P5: a sender cannot tell a lost packet from a late one, so it holds its credit for 1 s.

## Loss without a fault (K37, K32)

A robot's 64 KiB must hold one round trip and one second of lost packets: rate × (25 ms + loss × 1 s). At 4% loss that allows 1.0 MB/s with the
whole buffer, and the primary has 57 KB of it. A trace shows 53 KB in use throughout, 20 to 40 KB of it for lost packets, and 0.7 MB/s.
At 10% the bound is 0.52 MB/s, about half of the link, so no sender that keeps P3 can keep P5 for a long transfer. Redundancy would not help, because a lost copy holds credit too.
Only a larger buffer or a shorter packet lifetime would.

An attempt let promoted data use the reserve for closures while lost packets fill the window. Of seeds 1 to 8 of `lossy-patch.yaml`, 4 still missed P5 instead of 8, by up to 0.39 s instead of 0.29 s, so it was not kept.
All 8 pass with a buffer of 74 KiB. With 64 KiB, that window would leave nothing for a standby or a handshake.

## A failover during a transfer (K28)

The failed primary's window stays reserved for 1.4 s. Its successor has 3.5 to 10 KB, which the closures alone fill, and the backlog then needs up to 2 s more.

| Attempt, on seeds 1 to 40 of `lossy-failover.yaml` | Seeds that miss P5 | Largest excess |
|---|---|---|
| None | 8 | 1.22 s |
| A busy window of at most 52 ms of the robot's rate | 4 | 0.88 s |
| A busy window that follows the round trip and the lost packets | 7 | 1.04 s |

The fixed limit was not kept. It slows every lossy transfer, and so made one seed miss by 0.88 s although that robot's relay had not failed.

### A partial fix

Most misses of `lossy-relay-failure.yaml` were large payloads that never caught up. Their link stayed paced and kept a reserve for closures until a payload was 5 s old, and copies of closures took much of the rest.
A payload that is requested behind an unfinished one from 500 ms ago now makes the link's patches *late*. They then have no pacing and no extra reserve, and closures are not copied.

| Variant | Seeds that miss P5 | Largest excess |
|---|---|---|
| None | 8 of 8 | 3.6 s |
| No copies beside any bulk data | 7 of 8 | 1.4 s |
| No pacing and no reserve for any bulk data | 8 of 8 | 2.4 s |
| Both, which gives up [the pacing](../decisions/bulk-pacing.md) | 1 of 8 | 0.6 s |
| **Both, only while patches are late** | 2 of 12 | 1.0 s |

Of 12 unused seeds, 4 miss P5, by up to 1.9 s. `lossy-failover.yaml` did not improve: 7 of 24 unused seeds miss it, against 6 before.
The cost is that a lost closure on such a link waits for its repetition, about a round trip more.

## Tests

`TestPatchIsLateIfItQueuesBehindAnOlderOne` and `TestSafetyDataIsNotCopiedBesideALatePatch` cover the partial fix.
`lab/sim/known_delays_test.go` has the expected failures. Each commit changes what a seed does, so each test tries several, and its scenario must show the bug with most.

| Bug | Scenario | Seeds that show it | Seeds that the test tries |
|---|---|---|---|
| K28 | `lossy-failover.yaml`, which the test no longer uses | 4 of 36 | |
| K28 | `lossier-relay-failure.yaml` | 8 of 8; without its faults, none | 8 |
| K29 | `only-gateway.yaml` | 22 of 40 | 16 |
| K32 | `heavy-loss.yaml` | 8 of 8 | 4 |
| K37 | `lossy-patch.yaml` | 23 of 24 | 8 |

## Model review

A model review that did not write the argument ran nothing for it, so its proposals are untested.

**The bound holds for K32,** given a packet lifetime of 1 s. A lost packet and a late one look the same, and reusing the credit of a late one exceeds the buffer. That lifetime is this project's assumption, and not the brief's.

**It does not prove K37 or K28.** At 4% loss the trace has 0.7 MB/s against a bound of 1.0, and attempts have reduced the misses of both. A better division of the buffer is left to try.

## Since then

A [flight limit](../decisions/flight-limit.md) removes the misses of K28 at 3% loss. `lossier-relay-failure.yaml`, K32 and K37 remain.
