# Model review of histories and phases

A model that wrote none of the code read the planner, the voters' standings, the cold start, the hold and the witnesses.
It ran targeted system tests, and `sites start`, `recover` and `resume` on real processes, also with bad input.

## Finds

**1. A restored or wiped robot let excluded voters clear a zone (K8).** The last release prevented that. The simpler rule
`possible_fork` assumed that the position feed had left, and the test had been changed to match. The rule that
[discounts restarted robots](../bugs/k8-forced-recovery-forks.md#a-restored-robot) is back, with both its tests. Every robot now has a marker,
so it covers robots without `zone_state` too. Its cost is the earlier one, now also at sites without `zone_state`: with a silent voter,
a silent robot, and only restarted robots connected, no zone is clear.

**2. A site resumed while a robot with a lost enrollment ran (t-b28-1).** Enroll a robot, reinstall all gateways, and recover,
even with `--dir`: the roster lacks it, it gets no closure, and no clearance waits for it. Its certificate proves the loss, so this was decidable.

| Option | Verdict |
|---|---|
| Enroll it from its certificate | That has no class, labels or binding, and the lost history may have removed it |
| Hold a serving site when it dials | The certificate does not say whether it is a robot, so a forgotten scanner would stop a warehouse |
| Refuse the resume until it is enrolled again or named absent | Built: `TestRunningRobotWhoseEnrollmentIsLostPreventsTheResume` |

A device that is off during the whole hold stays unnoticed. It gets no lease.

**No find.** No power cut needed an operator or halted a site: at 160 instants 0.25 ms apart while voters join, at 100 more during that change,
and in 480 pairs of cuts with own and borrowed voters. Nor did a voter that had missed its demotion. `power_cut_test.go` keeps a smaller sweep, and
interrupts a recovery without borrowed voters. The simulator writes the charter file in one step, so slow real disks may still show the window after a join that
[the design](../decisions/charter.md#what-remains) names.

**Not fixed.** Relays tell a device with a lost enrollment that it "was removed". Before the first start, a misspelled site in `sites start`
reports another site's missing quorum.

## Changed checks

| Check | Verdict |
|---|---|
| `TestRestoredOrWipedRobotDoesNotLetTheOldMajorityClearAZone`, `TestOnlyARobotThatWouldRevealARecoveryPermitsAClearance` | Were weaker; restored. A robot without `zone_state` now counts, since it has a marker. |
| `TestVoterThatOnlyTheRosterHasDroppedJoinsAColdStart` | Restored unchanged |
| `TestDownloadedSnapshotKeepsTheInlinePayloadsOfTheReplacedLog` | As strict: it fails if `PrepareReplacement` keeps nothing. With the other follower it delivers the first message and loses the second, which fits a follower whose appends are batched for 50 ms. |
| The merges of lost rosters | Weaker by design. A lost robot class is no longer restored when its roster turns up, so the runbook has the operator check the settings. |
| The others | Compared by name with the journals' lists, and not line by line |

## Undecidable cases

| Row | Verdict |
|---|---|
| K6 | Holds. Every disk and packet equals that of a power cut, which must need no operator. A counter outside the volume, such as a TPM's, would decide it, but is new hardware. Waiting for every robot would let one that is off stall the site. |
| K8 | Holds for the fork: destroyed and cut-off voters are both silent, and a dead voter looks like a recovered one. It did not cover find 1. Blocking on every silent robot while a voter is silent would close more cases, and stall a site for one failed gateway and one parked robot. |
| ledgerfixes-1 | Holds. Two recoveries that share no gateway and no fleet directory cannot order themselves. The loser's log is kept, and the winner is held. |
| K11 | Holds once the ledger has lost every epoch that the device names. The feed and the device are then equal whether the purged sequences were handled or reused. Only the wider gap loses nothing silently. |
| K15 | Holds. The survivor's log is the same whether its tail was committed or replaced, and a released device takes no serial behind its position. |
| operations2-1 | Decided by `--dir`, or by any gateway that knows the site. Not undecidable otherwise either: the last release also used a device's or relay's memory of the site. Without `--dir` the product is now weaker, which `TestRecoveryWithoutTheFleetDirectoryDoesNotCompleteWithoutAnAddedSite` shows as an expected failure. A refusal of the resume would not fix it, because a held ledger completes messages. |
