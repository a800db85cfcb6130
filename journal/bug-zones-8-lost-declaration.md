# ZONES-8: a recovery left a zone open whose declaration was lost

- **Found by:** a model tester of zones. It was taken for fixed until every tester's script was run again.
- **Symptom:** a zone was declared and closed while a voter was down. After a recovery from that voter, a robot in the zone was current with the zone open. Declared again, the zone was open too.
- **Cause:** `recovery` closed only the zones of the recovered roster, and a robot takes each unlisted zone for open.
- **Fix:** while `recovery` holds any zone, it also closes each zone that the roster gains. The state then has `recovering` and lists the open zones,
  and a node keeps closed each zone of its previous state that is in neither list. Both need the [revised rules](revised-rules.md).
- **Cost:** a zone that is really new must be released too, if it is declared during a recovery.
- **Rejected:** withholding the state while `recovery` stands. That would cover every robot, but would stop them all, and no zone could be clear meanwhile.
- **Second fix:** a node stores every zone that a state has closed, before its receipt, and starts from that list. Storing the latest state instead would cost a further write for each change.
  The C leaf has constant memory, so it reports no valid state while the state has `recovering`.
- **Its cost:** one record at the first closure of each zone. After a restart, an undeclared zone is closed even if it had been released. A robot with the C leaf stands still until the last release of `recovery`.
- **Also rejected:** `max_staleness_ms` of 0 while `recovery` stands. That reaches earlier releases and lets zones be clear, but one forgotten release would stop a whole site at its upgrade.
- **Open:** until the zone is declared again, it is open for a robot of an earlier release, and for one with an empty disk. Neither they nor the ledger have its name.
  If nobody declares it again, it opens with the last release of `recovery`.
- **Tests:** `TestZoneThatIsDeclaredDuringARecoveryIsClosed`, `TestUndeclaredZoneStaysClosedDuringARecovery`, `TestUndeclaredZoneStaysClosedAcrossARestart`, `TestLeaf/HasNoValidZoneStateInARecovery`.
  `TestUndeclaredZoneStaysClosedOnAnEmptyDisk` is an expected failure.
