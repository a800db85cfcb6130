# Robots chose a removed gateway, and then panicked

**Found by** a model tester of the operator's tools (OPERATOR-6).

**Symptom.** After `gateways replace`, some robots had no relay for 3 s. A pause of the leader in that time crashed 7 to 10 of 20.

**Cause.** `Selector.SetRelays` left the removed relay in `dialed`. It became the primary again and stayed fresh forever, while no dialed relay was, which `updateReturnTimer` takes for impossible.

**Fix.** `SetRelays` removes it from `dialed`, so the primary is always a dialed candidate. No cost.

**Test.** `TestRemovedRelayIsNotChosenAgain`. In the tester's case, 0 of 20 robots now crash.
