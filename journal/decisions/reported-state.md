# Reports that said more than the ledger knew

Model reviews of the dashboard and of daily use found these. No clearance was wrong.

## Presence after a change of leader

Presence is each leader's own memory. A replica that led again showed a robot as last seen 83 s ago instead of 14 s, and a new leader showed a whole site as offline for 2 s.

| Option | Verdict |
|---|---|
| Replicate the times | A log entry for each report, for a value that only explains |
| Take the time of the audit log's `unreachable` event | At least 5 s late, and later still across an election |
| Trust only what this leader has observed without a pause | Chosen. Otherwise the time is absent and the connection unknown. |

The gaps between reports cannot measure a pause: a borrowed leader whose site is cut off gets none, and would never call anyone unreachable.
So it is measured between the leader's own turns. Cost: after an election or a pause of 0.8 s, a robot that stays off has no `last_seen_at`.

## Clear periods at the level `applied`

The audit log had periods only for `delivered`, so it showed a zone clear 2 s before a door at `applied` was told so. Following both levels
for every closure would double the commits of sites that never ask for `applied`. The leader starts to follow that level when it first has to
say "clear" at it, and withholds that answer until the start is committed, as for `delivered`. A flag in the zone lets a later leader record the end.
The first such answer for a closure costs one more commit. An export omits the flag, so an upgrade leaves that period without an end event.

## Labels that differ in letter case

`label:vendor` and `Label:Vendor` in two files gave two keys, and a publish was `complete` with half of the robots. Lowering every key would
change what existing selectors match. One table of spellings now serves `init`, `sites add`, `members import`, `enroll` and `label`. A column's
key adopts the fleet's spelling, since the case of column names is documented as ignored. Any other near-duplicate, values included, is an error.

The HTTP API still accepted a second spelling. A check there cannot be complete, since two sites that are cut off from each other can each accept one, and a fleet of 0.3.0 may have both.
Refusing such a selector at a publish would block messages, `safety` ones too, and needs a further verdict from each silent site. So selectors now ignore the letter case of user labels, and a change
replaces a key in any case. That does widen a selector in a fleet which used `rev=a` and `rev=A` on purpose, as the breaking changes say. The commands keep their error, now for that reason.

A class stays exact, because settings are keyed by it. The API accepted the class `Robot`, whose member then blocked no zone. A ledger now refuses a class that it knows only in another letter case.

## Changed checks

None.
