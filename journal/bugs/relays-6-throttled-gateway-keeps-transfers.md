# Robots stayed on a throttled gateway during a patch

A model tester of relays throttled a gateway to 5 Mbit/s. Its 5 robots got a `safety` message behind a patch of 4 MB after 35 s instead of 4 s.

**Cause.** The delay windows keep the queue near 30 ms. A device leaves, and a relay sheds, only from 100 ms on.

**Fix.** A gateway compares its round trips to the site's other gateways with those from before the transfer. If most are late at each of them for 600 ms,
and it moves under 1/16 of its advertised rate, it closes the links whose patches get under half of their leaf's rate. A full radio does not
delay those answers. The tester's script now measures 5.1 s against 3.9 s. Robots of earlier releases need no change.

**Failed attempt.** The reference first counted as idle any interval without a patch to a leaf. The gateway's own pull had already raised it to 65 ms.

**Two gateways.** One late neighbor may have a queue of its own, so the fix first needed two. One is now enough if a queue also limits the window of every patch.
Simulated seeds that miss P5, of 10:

| One of two gateways is throttled to | Before | After |
|---|---|---|
| 20 Mbit/s | 5, by up to 0.5 s | None |
| 10 Mbit/s | 10, by up to 6.2 s | None |
| 5 Mbit/s, on a full radio of 30 Mbit/s | 10, by up to 6.1 s | None |
| 3 Mbit/s | 10, by up to 32 s | 4, by up to 0.5 s |

**Open.** It needs another gateway in the site, and a rate below 1/16 of the advertised one. A relay that is no gateway is not covered.
With a throttle to 10 Mbit/s, 12 robots and a patch of 2 MiB, 4 of 4 seeds miss P5: by 2.2 to 4.6 s if the gateway advertises 100 Mbit/s, and by 17.5 s if it is the site's only one.
`TestMildThrottleOfAGatewayAddsAtMostTwoSecondsToAPatch` and `TestThrottleOfTheOnlyGatewayAddsAtMostTwoSecondsToAPatch` are the expected failures.
The misses at 3 Mbit/s were not traced, and show with too few seeds for an expected failure.

**Cost.** If all gateways of a site are that slow, their patches change relays at most every 3 s.

**Tests.** `TestOnlyAThrottledGatewayShedsItsPatches`. The 1.2 s that remain in the tester's case are within P5. For two gateways:
`TestThrottleOfOneOfTwoGatewaysAddsAtMostTwoSecondsToAPatch`, `TestQueueOfTheOnlyOtherGatewayShedsNoPatch`.

**Slower gateways.** The bound of 1/16 keeps a gateway's own work from counting as a queue, which depends on its traffic and not on its link. It is now at least 62.5 Mbit/s, and at most half of the advertised rate.
`mild-throttle.yaml` then passes with seeds 1 to 12, and its test is a regular one. A gateway of 1 Gbit/s that still carries more than that, and a site's only gateway, remain.
Moving the robots of an only gateway was not built: the witnesses would be across the WAN, whose queue looks the same, and robots leave a fallback as soon as their own gateway is fresh.
