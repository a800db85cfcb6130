# A Go sender whose clock was behind got unknown outcomes

- **Found by:** a model tester of clocks.
- **Symptom:** on a healthy fleet with 20 ms of delay, every Publisher of a machine that was 2 h behind stopped with `ErrOutcomeUnknown`.
- **Cause:** a regression of [the fix of purged publishes](history3-5-purged-publish-repeats.md). Each call began with the local time and got a 410. The client abandoned its second copy at that answer, and so could not exclude that it had taken effect.
- **Fix:** after such a 410 the client waits up to four failover delays for its other copies. It also dates later calls from that `call_time` and its monotonic clock, less 0.1%, unless its wall clock is later.
- **Cost:** that wait, if a gateway is silent. The outcome of that one call is then still unknown, which is a right answer.
- **Test:** `TestClientWhoseClockIsBehindIsRefusedOnlyOnceDespiteASecondCopy`

## Status

Fixed. Fixes left to try: none known.
