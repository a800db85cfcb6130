# t-b27-4: a robot that two overlapping sources report lapses at each move

- **Found by:** a model tester of the fix of [t-b25-3](t-b25-3-agreeing-sources-lapse.md).
- **Symptom:** two agreeing trackers reported at 1 to 3 Hz, each with a `source_sequence` and its previous answer as `as_of`. In 41 of 42 moves the robot lapsed until the other tracker's next report, which blocked every zone. At 5 and 10 Hz, and with one tracker, it did not.
- **Cause:** the report of the move counts as delayed, and was issued before the other source's last report arrived. Nothing shows which of the two is newer.
- **Attempts:** none. To let the later arrival win is the false clearance of [t-core-1](t-core-1-close-reports.md).
- **Test:** `TestMoveThatOverlappingSourcesReportCausesNoLapse`, an expected failure.

## Status

Open.

## Leads

The same tester had no time for these. None has been run.

- A heartbeat with a shorter `ttl` does not shorten a contested position.
- A report that lacks its required `as_of` gets a deadline from its arrival.
- A feed that always overlaps itself may keep its shortest `ttl`.
