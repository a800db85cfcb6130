# A device without CPU time found a third relay late (starved-1)

A [model review](../reviews/batches-and-failover.md) found it. A robot that was paused for 70% of the time, and whose relays were cut off from the ledger, got a closure after 23 s in the simulator.

**Cause.** A device that ran late took its relays for overloaded, and neither probed nor dialed promptly.

**Fix.** It now backs off only when [two relays answer late](../decisions/overload-backoff.md), after it has deducted its own lateness. That entry has the cost.

**Tests.** `TestStarvedDeviceLeavesRelaysThatAreCutOffFromTheLedger` was the expected failure, and passes its limit of 4 s with seeds 1 to 5. `TestStarvedDeviceFindsAThirdRelay` kills the relays instead.
