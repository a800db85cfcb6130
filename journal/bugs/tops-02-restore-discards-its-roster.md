# A second restore discarded the roster of its backup

- **Found by:** a model tester (tops-02, and its converse as a lead).
- **How it showed:** After a recovery without a log, or the restore of an older backup, the restore of the latest backup lost its robot classes, zones and labels. A zone was then clear with a robot of the lost class in it.
- **Cause:** The charter took the roster with the higher version for the newer one, but every later history has a higher version, whatever it began from.
- **Fix:** [The first roster of a history](../decisions/first-roster.md).
- **Test:** `TestRestorePrefersItsBackupToAHistoryThatBeganWithoutIt`
