# Robots with the C leaf delayed each clear answer (tclears-02)

- **Found by:** a model tester of the rule that a clock proof needs a robot's poll, on real processes.
- **Symptom:** beside four Go scanners and two C robots with a `ttl` of 2 s, the median of 60 closures with `wait` rose from 33 ms in 0.4.0 to 208 ms, on a shared machine.
- **Cause:** a relay requests a poll through the device's standby. The C leaf has none, so each proof waited for its poll interval of 300 ms.
- **Fix:** the leaf polls after a PING without data or notes. Together with [one proof for a wait](../decisions/clock-proof-of-a-wait.md), the median is 16 ms.
  Firmware that does not do so stays correct, and delays a clear answer by up to its poll interval.
- **Test:** `TestLeafPollsAfterAPingWithoutDataOrNotes`.
