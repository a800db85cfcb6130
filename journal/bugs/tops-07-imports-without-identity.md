# Imported logs were not recognized, or were taken for each other

- **Found by:** a model tester (tops-07, operator-10 and a lead).
- **How it showed:** With a damaged charter, an upgraded or restored voter had no log, or opened a superseded one. A recovery kept the logs of two interrupted restores as one. A restore made a gateway that its backup had removed the only voter.
- **Cause:** The name of an import has no number, every import ends at the same position, and the plan ignored the backup's removals.
- **Fix:** An adopted import gets an empty file with its number. The converter replays each candidate of 0.4.0 and takes the latest, and such a site is told to upgrade, not to recover without its log. Imports of different charters need `--source`. A restore whose voters are all removed is refused.
- **Test:** `TestDamagedCharterKeepsTheLastAdoptedImport`, `TestReleasedLogWithADamagedCharterNeedsTheUpgrade`, `TestInterruptedImportsOfTwoChartersAreDifferentLogs`, `TestRestoreNeedsAVoterThatTheBackupHasNotRemoved`
