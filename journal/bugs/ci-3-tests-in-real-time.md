# ci-3: tests whose verdict depended on the timing of the machine

- **Found by:** a model that repeated the tests in real time, also with their process paused for 300 to 900 ms now and then, and with every third sync delayed by 120 ms.
- **Cost:** none. No assertion, limit or workload changed, and no code of the product.
- **Status:** one race is fixed. Three checks still need a machine that is not overloaded.

| Check | Cause | Fix | Test |
|---|---|---|---|
| `TestMessageInAPublishedGapIsNotAppliedAfterTheLossOfEveryHistory` failed 1 of 120 runs, because its expected failure did not show | The bridge writes its history when a session ends. If that followed the test's removal of the directory, the history survived. | The test stops the bridge before the removal, and then starts it again. | With that write 200 ms late, the former test failed 8 of 8 runs and the new one none. |
| `TestSmokeRun` of `bench/` reported one violation on a saturated machine | The run's details were not kept. Its patch took 5.8 s against a forced delay of 0.58 s, which is a violation of `P5 healthy_delay`, so there was no other. With an empty build cache, the test itself also compiled `nats-server` beside the measured runs. | It builds before the first run, and logs the violations of a failed run. | None: it still fails if other programs starve it. The scenario passed 48 of 48 runs beside other tests, and failed 3 of 3 on a core that it shared with 40 busy loops. |
| Two tests of `internal/gateway/api` got a 503 under the race detector, because a ledger did not answer within 5 s | The package starts one fleet for each processor, beside the packages that saturate them all. The host also took a third of the processors' time. | It takes the exclusive lock, as the other large fleets do. That adds its duration to a run of all tests. | None: other programs can still starve it. |
| The script of [K30](k30-released-robots-on-throttled-gateway.md) can miss its symptom | It compares two patches, and load slows the first. | None. It has four attempts, and CI runs it after the Go tests. | It showed in 9 of 9 attempts whose first patch took at most 4.2 s, and in 8 of 15 under more load. |
