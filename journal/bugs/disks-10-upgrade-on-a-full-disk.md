# disks-10: an upgrade on a full disk advised emptying an intact voter

- **Found by:** a model tester, on real processes.
- **Symptom:** `sites upgrade` failed with "signal: broken pipe", and advised starting the voter with an empty data directory.
- **Cause:** the gateway could not write the converter's output, and closed the pipe. `exec.Cmd.Run` prefers the child's SIGPIPE to the error of the copy. The command added its advice to every failed conversion.
- **Fix:** the gateway reports the error of its own write. The command says that no log has changed, and advises only a repetition.
- **Test:** `TestConverterReportsTheErrorOfItsOutput`.
