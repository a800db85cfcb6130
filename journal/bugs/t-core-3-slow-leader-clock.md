# T-CORE-3: a leader with a slow wall clock accepted a purged publish again

- **Found by:** a model tester of the core.
- **Symptom:** the gateways' wall clocks were 1 h behind, and the client's was right. A copy of an accepted publish with a `unixms` call ID arrived after the purge. It got 202 instead of 410, and the device got "first", "second", "first".
- **Cause:** `recordPurgedCall` keeps the sender's bound half of `history` before the leader's wall clock, [so that a client whose clock is ahead cannot lock out the others](history3-5-purged-publish-repeats.md). To the ledger, a slow leader looks like such a client.
- **Trigger:** at the purge, the leader's clock is behind the client's by more than the message's age less half of `history`. With the default `history`, that takes a lag of over 7.5 min, and a copy that is delayed for the retention and 15 min.
- **The same elsewhere:** `computeEvictedTime` has the same cap for the table of nonces. In a unit test with a lag of 1 h, the copy of a position report was executed again after 16,384 further reports.

## Failed attempts

Each was built, made the expected failure's copy get the 410, and was then attacked in unit tests.

| Attempt | Why it was dropped |
|---|---|
| No cap | Every copy of a publish was refused. But one call from a clock that is far ahead makes every other call of its sender too old, and `TestPurgedCallFromTheFutureRefusesNoCurrentCall` failed. By reading, a Go client then adopts that `call_time` for all its calls, so its immobilizations get a 409. |
| A second bound without a cap, only for calls whose time differs from the leader's by over half of `history` | A copy whose delay was about the lag was still accepted. After one call from a clock that was a year ahead, a slow leader refused a correct client's new call 30 days later. |
| Put each accepted publish that leads by over half of `history` in the table of nonces | The copy was accepted after 16,384 further publishes. At 19 publishes a second, the result is evicted before the purge. By reading, these results also evict those of rejected publishes. |

## Why a bound is not enough

Take a sender that has published steadily with call times that lead the leader's clock by more than the time until the purge. A call then arrives with the leader's present time.
It is either a late copy, or a new call of a client whose clock agrees with the leader's. Only a record of each purged call tells them apart, and the lead has no limit, so neither has the number of records.
With bounded memory, the ledger must accept the copy, refuse the second client, or refuse the leading publishes in the first place. No second model has reviewed this argument.

## Status

Open; the product is unchanged. `TestDelayedCopyOfAPurgedPublishIsRefusedByALeaderWithASlowClock` is an expected failure.

Fixes left to try: keep the time without a cap, and raise the bound as the leader's clock advances. That covers only a clock that is corrected before the copy arrives, and after one call from the far future, the sender refuses every call older than half of `history` for good.
Or refuse a leading publish with a `call_time`, as for changes of members. A leader without an RTC would then refuse the `safety` publishes of each client that ignores `call_time`.
