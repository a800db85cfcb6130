# Clients lost the order or gave up in rarer cases (tclients-01 to 04, 07, 08, 10)

A model tester of the clients showed these on real processes of 0.4.0. The fixes of [wrong outcomes](calls-outcomes.md) cover tclients-02, a second `Publisher`, and tclients-03, a key with spaces.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| tclients-01 | After a restart and a failed repetition with its `CallID`, a delayed `go` followed `stop` | The client kept only its own copies for cancellation | It keeps a call with a supplied ID too, also an unsent one. A gateway's lasting rejection of that cancellation frees the sender. | `TestCallOfAnotherProcessIsCancelledBeforeTheNext` |
| tclients-04 | A robot got `one`, `three`, and `Flush` returned nil | An error of `Submit` did not count as a failure | It stops the `Publisher` | `TestFailedSubmitStopsThePublisher` |
| tclients-07 | `publish` was `complete` without its first `--require` | The last value of a flag won | A [selection flag](tcalls-05-flag-cannot-be-overridden.md) refuses a second, different value | `TestOnlyASelectionRefusesASecondValue` |
| tclients-08 | A huge key blocked a Python sender for good | Only the query was bounded, and the cancellation got the same 431 | The headers count too | `TestInterleavingsThatNeedMocks` |
| tclients-10 | A `safety` publish with an old ticket gave up after 1.5 s | After 1 s, a client could not tell whether a 410 was about its own message | The ledger states for how long no accepted message has been purged, and the gateway passes on half of that | `TestDelayedPublishGetsANewTicketIfTheLedgerRemembersItsWholeAge`, `TestDelayedCopyOfAPurgedPublishIsRefused` |

**Cost.** A script that overrides a flag by repeating it, and a program that continues with a `Publisher` after an error of `Submit`, must change.
