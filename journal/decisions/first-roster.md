# The first roster of a history

A charter has two rosters: that of its log or backup, and the newest that the gateways remember. If the latter is of a later history,
it may continue the former, or may have begun from an older backup or from the files of `kernwick init`. Its version did not show which.

| Option | Result |
|---|---|
| The higher version, as before | Discards the backup's settings after a first attempt, which gave a false clearance |
| Always the backup, across histories | After any recovery or upgrade, loses the later changes that the gateways remember, such as a withdrawn stop guarantee |
| The ancestors in the roster | Exact, but relays of 0.4.0 refuse a roster with an unknown field, and some devices relay |
| One count of changes that each history continues | A first attempt with more changes of its own than the backup still replaced it |
| **Chosen:** a history's first version states how many changes it inherits | No new field |

The remembered roster replaces the logged one only if it has everything that a successor must have: at least as many inherited changes, the same members at their indexes,
every zone, and no shorter `FormerStopTime`. Across histories, the result has the zones and robot classes of both, since those only make a clearance wait.
For the same reason it has the [weaker of their stop guarantees](../bugs/trecovery-01-second-restore.md).
If the logged roster stays, it gains the remembered members whose indexes and names are free.

## What remains

- The conditions are necessary and not sufficient. The successor of an attempt that had more changes than the backup, and all its members and zones, still replaces its labels and declarations. So can any history once both counts have reached their bound of 32,768.
- If the backup's roster stays, a declaration such as `reports_position` that the other history has withdrawn returns. Only a stop guarantee leaves a trace of its withdrawal; without one, that history looks like one that never had the declaration.
- A robot class that was dropped in a later history returns with the restore of an earlier one.
- 0.4.0 began each history at a count of 0. Against a backup from before such a recovery, later labels and declarations can be lost.
