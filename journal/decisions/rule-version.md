# A rule version, and the upgrade from 0.4.0

## Problem

Most fixes of 0.5.0 change what the ledger does with a command. Nothing on a voter's disk named the rules, so a new voter would have replayed a
log of 0.4.0 under the new ones. It could then refuse a close that the old leader had acknowledged. `sites upgrade` converted only the releases without histories.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How do the rules change? | One stop for each site: 0.4.0's own code exports the log, and a new history imports it | A switch in the log, as 0.3.0 had. It caused seven bugs (`export-and-upgrade.md`). |
| Where is the version? | In the charter file, as an array of the version and the record | A new key in the record. 0.4.0 ignores unknown keys, so after a downgrade it would apply a new log under its rules. It cannot decode the array, and exits. |
| And if that file is damaged? | Each log's name ends with the version | The file alone. A voter without it falls back to its last log, and would open one of 0.4.0. |
| What keeps voters of two versions apart? | Each version has its own 32 first bytes of the messages between voters. Both releases already ignore unknown ones. | A higher relay protocol version: no message and no revocation would pass between upgraded and other sites, for as long as 60 sites take. A version byte in each message: a copy of every Raft message. |
| How many converters? | One program. The build moves the packages of 0.3.0 below another import path. | Two programs: an operator who rescues one survivor's log would have to know its release. |
| Which log is the best? | The later history, then the order of Raft. Two histories with one number need `--source`. | Raft's order alone: terms of conflicting histories say nothing about each other. |

## What an upgrade must not forget

The export of 0.4.0 was written for backups, whose restore assumes the worst. An upgrade assumes that nothing is lost, and so has no wait.
It therefore needs these, which now have keys:

| State | Without it |
|---|---|
| The wait of an unfinished hold, and its lost members | Robots move while excluded voters may still run, and beside a robot that no clearance waits for |
| A halt, and the history that its witness has | The upgrade would end a halt without consent, perhaps with a number that is already used |
| That the ledger has once lost its log, and the witnesses of another site | A message can be `complete` without a forgotten site |
| Certificate uses | Devices that are off vanish from the expiry metric and from `authority retire` |
| `IsUnverified` of an artifact's content | The origin never sends the lost bytes again |

A voter's log counts toward the majority only if it is of the best log's history, has lost no entries, and is no copy. The first start of this
release replaces the file `provenance`, so it records a copy in the charter file.

## Holes in the first plan

| Hole | Closed by |
|---|---|
| A gateway of 0.4.0 can get the command, since the default addresses are those of the whole fleet. It drops the new keys, and plans a charter by its own rules. | The command asks each address for its rule version, and uses only the matching ones. A voter refuses a charter without that version. |
| `sites start` on a site that awaits its upgrade advised `sites recover --accept-data-loss`, because the fleet directory marks it as started | It prints the site's own diagnosis |
| The log ends after a charter, and before that history's first epoch, which is what begins its hold | The converter applies that epoch |
| The fleet directory has a binding that the ledger has since removed | An upgrade without a loss makes the directory equal to the ledger |

## Cost

Each site stops once, and its robots stand still until the resume. A gateway copies its feed again after the upgrade, because an import has no lease records.

## Tests

`TestUpgrade` runs from all four releases. From 0.4.0 there are also a rolling restart by mistake, a held site, a halted site and copied directories (`e2e/upgrade_phases_test.go`).

| Changed check | Now |
|---|---|
| `TestRecordedDataDirectoriesOpenInPlace` for 0.4.0 | Upgrades first, and so omits what a new history changes, as the test of the earlier releases does. It requires the continuation of the stored feed only for an archive with the present rules. |
| `TestMessagesBetweenVotersKeepTheirRecordedBytes` | Has the first bytes of version 2 |
| `TestUpgrade` from 0.4.0 | Expects a delivery to the site that is not upgraded, and a link to a released voter |
