# Planted defects that histories masked

**Problem.** After [histories got an identity](charter.md), two defects of `lab/mutation` no longer caused `P6 lost_message`:
"a majority suffices for a cold start" and "restarted voter votes at once". Both scenarios wiped a voter. An empty voter
now has no log until a running leader contacts it, so it takes part in no election and no cold start, whatever the mutated rule says.

**Decision.** The scenarios roll the voter's disk back instead. The simulated disk does not show that it is a copy, so only the
mutated rule protects the entries. The replacements and the expected rule are unchanged. Disabling the second defence in the
mutant was rejected: that would not show that each rule is necessary by itself.

| Defect | Scenario | Seeds with `P6 lost_message` |
|---|---|---|
| A majority suffices for a cold start | `cold-start-rollback.yaml` | 1 and 2, of 2 |
| Restarted voter votes at once | `voters-rollback.yaml` | 8, 11, 16, 17 and 20, of 20 |

Witnesses mask neither. In the cold start a robot's evidence halts the site, and the checker still reports the loss.

**What went wrong.** The first attempt only replaced `wipe` with `rollback` at 3 s, and exposed nothing. The lab copies the
disk 3 s before a rollback, and takes no copy for one at or before 3 s, so the disk was empty again. The faults are now 1 s later.

## Changed checks

- The two defects use the new scenarios. `TestUnmodifiedProductPasses` runs those, and still runs `cold-start.yaml` and
  `voters.yaml`. No planted defect uses these two any more.
- "double handoff" has a new anchor in `Inbox.Subscribe`, and still restarts a subscription at the deleted serial.
- "passed message is applied" has a new anchor in `recordHandled`, and still treats every committed entry as handled.
