# Model review of the rollouts of 0.5.0

A model tester that had written none of [the change](../decisions/rollout-evidence.md) ran it on real processes: two sites with three gateways and up to three devices each.

## Found and fixed

- [A restored origin trusted the waves of its backup](../bugs/rollout-after-a-restore-of-its-origin.md)
- [A site of 0.4.0 ignored the pause after the origin's recovery](../bugs/rollout-pause-misses-a-released-site.md)
- [A recovery of long ago kept a new artifact from a site's devices](../bugs/rollout-earlier-recovery-withholds-versions.md)

## What held, in one run each

- An upgraded origin with a site of 0.4.0, and the reverse: a failure, `resume` over the budget, `retry`, `pause`, the completion, `cancel` and two rollbacks, through gateways of both releases.
- A recovery of the upgraded site under an origin of 0.4.0.
- The upgrade of both sites during a failed rollout. The failure stayed, and after the completion two rollbacks returned the right versions.
- A window in two time zones, with `max_failed` 50% and the level `applied`. A retry waited for the window, and a stopped application held the wave.
- The restore of another site from a backup that preceded the rollout. No wave started during its hold, and no device got an earlier version.

Not tried: a percentage that is exceeded, windows across midnight or a change of daylight saving time, large versions, and a rollout with more than two sites.

## Changed checks

| Check | Verdict |
|---|---|
| `lab/systemtest` reads `RemainingSoak` for `SoakEndsAt`, in two places | As strict: both are set from the start of a soak |
| `TestExportHasEveryFieldOfAnArtifact` follows `Plan.Replaced` and calls `ImportTable` | As strict |
| The reference model lets a new rollout reach a device whose admission to an earlier one was lost | Weaker than its first version, and justified: an operator has asked for that rollout, and the manual says so |
| The reference model ignores a retry that a recovered site has missed, and expects its failures back | As strict, and on the safe side: the rollout stays `failed` |

The fixes above changed one more, which has had no independent review: `TestExportHasEveryFieldOfAnArtifact` exempts the new `FirstHistory`, which ends with the origin's history.
