# Admission stops limiting when a site stalls

This covers the admission side of full-machine, K18 and J54, and reduces K39. Model testers and the runs of the whole fleet found them, and a model review listed the special cases behind them.

| Symptom | Cause | Test |
|---|---|---|
| Closures take 2 to over 20 s without spare CPU (full-machine) | A minimum rate passed however late closures were, and a late closure counted once | `TestClosuresTakeAtMostTwoSecondsOnGatewaysWithoutSpareCPUTime`, `TestSiteWithoutSpareCPUTimeKeepsItsClosuresAndItsThroughput` |
| An idle or stalled site gives no signal | Closures were timed only at members with a recent receipt | `TestFirstClosureOfAStalledSiteLimitsPublishes` |
| Hundreds of broadcasts start at once after a refusal | Publishes that were held for their predecessor took no room | `TestHeldChainDoesNotPassTheWindowWithItsFirstPublish` |
| Without closures, a slow site accepts messages until they expire | The minimum rate exceeded its capacity | `TestMinimumRateDoesNotExceedTheCapacityOfAllTargets` |
| A flood of `safety` messages to few devices, or of large ones, is never refused (K18) | They were in no backlog | `TestFloodOfClosuresToThreeDevicesHasABoundedBacklog`, `TestFloodOfLargeClosuresIsRefused` |
| A sender's publishes to fast targets are refused beside those to slow ones (J54) | The sender had one backlog | `TestBacklogOfSlowTargetsRefusesNoPublishToOthers` |
| A rollout starts waves in an overload | Artifacts bypassed admission | `TestOverloadedSiteAdmitsNoDevice` |

The fix is [one rule](../decisions/admission-by-queueing-delay.md), whose entry has the measurements, the costs and what remains.
