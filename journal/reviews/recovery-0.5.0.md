# Model review of recoveries, restores and the upgrade from 0.4.0

A model tester that wrote none of the change ran it as separate processes, and found [three bugs of a second restore](../bugs/trecovery-01-second-restore.md).

## What held

| Test | Runs | Result |
|---|---|---|
| The scripts of tupgrade-01 to tupgrade-09 | 1 each | Eight pass. tupgrade-06 has no false success, but still exits with 3 [beside 0.4.0](../bugs/ttrust-04-unconfirmed-withdrawals.md). |
| A demoted leaving voter returns, and it, a staying voter or the new one is removed | 1 each | The expected voters remained, and a cold start succeeded |
| The converted file of a lagging survivor of 0.4.0 is restored beside a later log | 1 | Its messages, payloads, closure, label and `publish` events survived |
| A voter of 0.4.0 with two imports and a damaged charter is converted | 1 | The latest import was chosen, and every payload delivered |
| All voters are replaced while the reader of an export pauses for 22 s | 2, and 1 control | No false gap. The export stops without its last line, and must be repeated. |

`e2e/upgrade_conversion_test.go` now covers both conversions, and the audit truncation key.

## Changed checks

| Check | Verdict |
|---|---|
| `TestBackupRestoresASiteWithTheCommands` | As strict. It keeps both refusals, and still compares the existing file. |
| `TestRunningRobotWhoseEnrollmentIsLostPreventsTheResume` | Stricter. The fault is the same, and the hold must name the lost relay too. |
| `TestGoldenHistoryWritesEveryKindOfFile` | As strict, with one more kind of file |
| `LeavingVoters` in `import_fields_test.go` | Stricter: the field must survive an export |
| `fakeVoters` in `migration/upgrade_test.go`, not listed by the author | As strict. The fixture gains a history and a rule version, and no assertion changes. |
| `TestUpgrade` | Now asserts that a released voter is reachable, as an earlier review asked |
| `TestRecordedDataDirectoriesOpenInPlace` | Weaker while 0.4.0 has the only archive: its in-place comparison needs one with rule version 2 |
