# A site of 0.4.0 ignored the pause after the origin's recovery

- **ID:** trollout-04.
- **Found by:** a model tester, on real processes of both releases.
- **Symptom:** An upgraded origin was restored, and showed its rollout as `paused`. A site of 0.4.0 sent the version to a device that returned later.
- **Cause:** That pause changes no plan. It travels in a key that 0.4.0 ignores, and only to sites that report an open stage, which 0.4.0 does not.
- **Fix:** The origin reads the plan of such a site, and returns it with a closed stage and the next revision number. The site keeps every change that the origin has lost.
- **Cost:** That site shows as `ahead` until the next change of the artifact, such as `rollouts resume`.
- **Test:** `TestLossOfTheOriginsHistoryClosesTheStageOfAReleasedSite`
