# Frequent cold starts kept a message from expiring

- **Found by:** a model tester of clocks.
- **Symptom:** an idle site had three cold starts, each after 22 s of uptime. A retention of 30 s ended 66 s late, beyond the outages.
- **Cause:** a cold start continues from the last committed time, and an idle leader committed it every 30 s. A shorter uptime thus never counted.
- **Fix:** after a cold start, that interval is 1/16 of the uptime, from 1 s to 30 s. Only the leader's timer changes.
- **Cost:** about 70 empty commands in place of 16 in the first 8 minutes of an idle site, by calculation. Each outage still loses the time since the last command.
- **Test:** `TestRepeatedColdStartsDoNotStopRetention`

## Status

Fixed. Fixes left to try: none known.
