# Robots stayed on a throttled gateway during a patch

A model tester of relays throttled a gateway to 5 Mbit/s. Its 5 robots got a `safety` message behind a patch of 4 MB after 35 s instead of 4 s.

**Cause.** The delay windows keep the queue near 30 ms. A device leaves, and a relay sheds, only from 100 ms on.

**Fix.** A gateway compares its round trips to the site's other gateways with those from before the transfer. If most are late at each of them for 600 ms,
and it moves under 1/16 of its advertised rate, it closes the links whose patches get under half of their leaf's rate. A full radio does not
delay those answers. The tester's script now measures 5.1 s against 3.9 s. Robots of earlier releases need no change.

**Failed attempt.** The reference first counted as idle any interval without a patch to a leaf. The gateway's own pull had already raised it to 65 ms.

**Open.** It needs two other gateways in the site, and a rate below 1/16 of the advertised one. A relay that is no gateway is not covered.

**Cost.** If all gateways of a site are that slow, their patches change relays at most every 3 s.

**Tests.** `TestOnlyAThrottledGatewayShedsItsPatches`. The 1.2 s that remain in the tester's case are within P5. With two gateways, one of them at 10 Mbit/s, a patch
is 4.7 to 6.1 s later than P5 allows, in 4 of 4 simulated seeds: `TestThrottleOfOneOfTwoGatewaysAddsAtMostTwoSecondsToAPatch` is an expected failure.
