# A device above the header was dropped silently

- **Found by:** a model tester (tops-12, tclients-09).
- **How it showed:** `members import` succeeded without that device, if its row had a stray quote, or a class that `classes.yaml` lacks.
- **Cause:** The check saw only the cells before a parse error, and recognized a device only by a known class.
- **Fix:** An unparsable row is split at its separators, and any row with one word each under `name` and `class` is an error. That also refuses a title such as `Site,Rotterdam`.
- **Test:** The table of errors in `internal/gateway/fleet/file_test.go`
