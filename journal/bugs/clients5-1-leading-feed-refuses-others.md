# A feed whose clock was ahead made every other report too old

- **Found by:** a model tester of clocks.
- **Symptom:** after 16,384 reports with call IDs that were 1 h ahead, a client with a correct clock got 410 for every repetition. Its robot then blocked every zone.
- **Cause:** a regression of [ZONES-1](zones-1-delayed-close.md). An evicted call time was capped at the time of the eviction, so each further report raised the bound to the present.
- **Fix:** each result keeps the lead of its clock. The cap precedes the eviction by half of the result's age, or at most 1 minute. That holds for every kind of call.
- **Cost:** the lead up to which a late copy is still refused is shorter by that margin. A result takes one more byte in a snapshot if its clock is correct.
- **Test:** `TestEvictedCallOfAClockThatIsAheadRefusesNoCurrentCall`

## Status

Fixed. Fixes left to try: none known.
