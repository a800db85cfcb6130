# A sender stream started over without `rewound`

- **Found by:** a model tester of clocks and clients.
- **Symptom:** a stream resumed with its token after a forced recovery. Sequence 2 named another message than before, and no event had `rewound`.
- **Cause:** the [fix of REVIEW-5](review-5-reused-sequences.md) set the flag only if the start was below `first_sequence`. That is 1 while the sender's first message is pending.
- **Fix:** every token whose history the ledger cannot show sets it.
- **Cost:** none.
- **Test:** `TestSenderWatchFromTheFirstSequenceOfALostHistoryIsRewound`

## Status

Fixed. Fixes left to try: none known.
