# A stop did not reach a site, and a recovery downgraded devices

- **IDs:** record-29; delivery-01 and 12.
- **Found by:** two model testers, on real processes.
- **Symptom:** A site that refused one version ignored a rollback. After the origin's recovery a rollout was `paused`, and other sites kept admitting devices.
  A recovered site sent the devices of a paused rollout their earlier version.
- **Cause:** A site installed a plan only whole. The pause after a loss changed no plan. Only a site itself knew whom it had admitted.
- **Fix:** A site applies the stops of a plan whose versions it lacks. A recovered origin tells each site to close the stages of earlier epochs.
  The origin records admissions and returns them. A recovered site offers nothing before it has the origin's plan, nor to devices that it may have admitted without a report.
- **Cost:** A site that is recovered without the WAN serves no artifact of another site, also not to a wiped device. The origin commits changed admissions up to twice a second for each site.
- **Limits:** [What no ledger knows](../decisions/rollout-evidence.md#what-no-ledger-knows).
- **Tests:** `TestStopsReachASiteThatRefusesAVersion`, `TestLossOfTheOriginsHistoryClosesTheStage`, `TestRecoveredSiteSendsNoEarlierVersion`
