# tcalls-05: a script could not override a flag

- **Found by:** a model review of the fix of tclients-07.
- **Symptom:** `--wait 1s --wait 2s` was a usage error, as was a second `--token` or `--api`. A wrapper script with defaults worked with 0.4.0.
- **Cause:** the fix refused the second value of every flag.
- **Fix:** only the flags that select members, sites, zones or classes refuse it. A user may expect those to accumulate, and `complete` or `clear` for the last value would pass for all of them. Nobody expects two timeouts or tokens to accumulate.
- **Test:** `TestOnlyASelectionRefusesASecondValue`.
