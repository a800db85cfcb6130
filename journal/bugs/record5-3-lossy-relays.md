# record5-3: a robot alternates between two lossy gateways

- **Found by:** a model tester who checked a record of requests against the promises.
- **Symptom:** with 50% loss on two of five gateways, a robot with a clean radio confirmed 50 KB messages up to 7.4 s late, throughout the fault.
- **Cause:** the selector compared only the primary and the standby, and had no measure of loss. Both also held the credit that a third link needs.
- **Fix:** a link keeps a cumulative sum of its lost and delivered packets (`link/lossscore.go`). A lossy relay ranks last in its site for 30 s, gives up its standby link if its replacement waits for credit, and is left for a fresh relay without loss (`uplink/demotion.go`).
- **Cost:** a device whose own link loses that much changes its relay up to three times in 30 s for no gain, and briefly has no standby.
- **Tests:** `TestRobotsLeaveTwoLossyGateways`, `TestOnlySteadyHeavyLossMakesALinkLossy`.

| Variant, simulated with 30 robots | Longest delay of the first 5 s of messages |
|---|---|
| Before, 4 seeds | 7.8 s to over 10 s |
| Demotion after two failovers within 10 s, 4 seeds | 7.5 s to over 10 s: a lossy standby is rarely better, so there are few failovers |
| Also demotion by loss, 12 seeds | 1.6 to 6.7 s |
| Also the standby gives up its credit, 12 seeds | 1.4 to 2.7 s |
| **The same without the rule on failovers,** 12 seeds | 1.4 to 2.7 s, and at most 1.0 s in the next 40 s |
| That variant on 8 unused seeds | 1.5 to 1.9 s, and once 2.7 s |

In three faults on real processes, no robot used a lossy primary for more than 0.25 s. In two of them, 50 KB from *another site* still took 3.3 and 3.5 s to reach robots on clean gateways. The probable cause is a lossy WAN subscriber.

## Status

The alternation is fixed on upgraded devices. The failover itself can exceed 2 s while lost packets hold credit, as in [K28](k28-lost-packets-hold-credit.md).
For robots of `0865a17`, `tools/bug-check/run.py record5-3` is the expected failure: one lacked 400 KB after 7 s in 6 of 6 runs, where upgraded robots needed at most 2.0 s.
Fixes left to try: use `Link.IsLossy` in the choice of the WAN subscriber and of a pull's source; let a gateway whose links to all other gateways are lossy shed its released robots.
