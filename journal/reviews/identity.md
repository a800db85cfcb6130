# Model review of joining, renewal and root rotation

The reviewer followed [the manual](../../docs/reference/identity.md) on real processes, with two sites of three gateways each. These were single runs of throwaway scripts, without load.

## What held

| Trial | Result |
|---|---|
| `kernwick-device join`, and its `node` | Joins, connects and is parked |
| A used, an expired and a revoked token; a name of another site | Refused, each with its cause. The used and the revoked one stay refused after the restore of an earlier backup whose gateways remember the roster. |
| Another site's issuer | `TestIssuerOfAnotherSiteAdmitsNobody` passes |
| An unapproved robot with a position, switched off | Blocks no zone. Once approved, it blocks. |
| `rotate` while a site's gateways are paused, then a crash of the other site's gateways and a robot | `retire --force` refuses until that site answers. A repeated `rotate` completes. |
| A robot that is off until after `retire --force` | Blocks its zone, and returns after `members renew` |
| A crash of all gateways after `retire` | Both sites clear their zones |
| `gateways add` and `sites add`, during and after a rotation | Work. `retire` refuses until the new site has the root. |
| Backups from before and during a rotation, restored after `retire` on empty data directories | The former root stays retired |
| A read-only credentials directory | The leaf keeps working, warns, and prevents `retire`. It renews within a minute of the repair. |
| The C leaf, enrolled or joined | Works through a rotation and a restart as `cannot_renew`, until `retire --force`. One that joined during the rotation outlasts it. |
| `KernwickTokenExpiring` | `TestAlertRules` runs its case in promtool |

## Findings

- **A restore can skip an approval (join-restore, fixed).** A robot joined after the backup. The gateways remembered it as a member, but its parking was only in the lost log, so it got a lease at the resume.
  It blocks zones like any other robot. Parking every such robot again was rejected: one that was approved after the backup may be driving, and would then block no door.
  The roster now has [a flag](../decisions/identity.md#decisions) that withholds the lease and excuses nothing. `TestRecoveryKeepsTheNeedForAnApproval` covers a backup, an earlier log and no log.
- **An unapproved device counts in receipts.** It is a required target from its `join`, so one that is off keeps a message `pending`, and its receipt counts toward a threshold.
  The word "approve" suggests otherwise. The manual now says so.
- The running nodes of a site that is added during a rotation are `not_seen`, with the advice to start them. The manual now has the remedy.
- `kernwick-device join` advises `kernwick node`, although the device may have only `kernwick-device`. It now names its own program.

## Changed checks

| Check | Verdict |
|---|---|
| The issuer's generations in `TestExportHasEveryFieldOfARoster` | As strict: the values become valid, stay non-zero, and the whole roster is compared |
| `MemberState.Certificate` ends with a history | Sound. Relays report it again, and a member without a report counts as dependent. |
| `HasRenewals` is zeroed in the import test | Sound. No rule of the ledger reads it. |
| The failover allowance of `isKnownDuplicate` | Weaker than the earlier 4 s, and equal to the manual's present 4 s plus 2 s for each failing relay, except that two faults of one relay count twice. The exemptions for a clone do not grow. |
| `TestReturningVoterFetchesOnlyThePagesThatItLacks` | As strict: the same page limit and comparison, after a wait for the background count |
| `TestCallersThatWaitForEachCommitAreRarelyDeferred` | Stricter: the same 10% for one caller, and also for three |
| `TestStarvedDeviceDoesNotSearchForAnotherRelay` | **Weaker than the manual.** It passes if a starved device searches or probes, and with `isStarved` always false (31 links against 59, instead of 24 against 60). `TestStarvedDeviceNeitherSearchesNorProbes` now fails for each of these three defects. |

Not tried: a partition by packet loss, robots of earlier releases, TLS, a restore without any remembered roster, and a crash inside one `rotate` call.
