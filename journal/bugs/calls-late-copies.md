# Late copies undid later changes (ledger-08; record-01, 09, 20, 27, 28; operator-09; J1, J20)

Three model testers showed these on real processes, with a delaying proxy, a paused gateway or a cut WAN. [The decision](../decisions/call-identity.md) has the options.

| ID | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| record-01 | A Python publish arrived twice | It had no ticket | Both clients send one with each publish, close and release | `TestChangeHasATicketAndRenewsIt` |
| record-27, record-20 | A close undid its holder's release; a `put` undid a deletion | The ledger kept no index of what was deleted, and `put` had no ticket | One table orders the creation and deletion of closures, versions and names | `TestCloseConflictsOnlyWithItsHoldersLaterRelease`, `TestEveryChangeTakesEffectAtMostOnceAndUndoesNoLaterOne` |
| record-28 | A close without a ticket ran again, and its door could not release | Other holders' calls evicted its result | That table keeps each holder's last close | `TestChangesOfOtherHoldersOutdateNoTicketAndEvictNoLatestClose` |
| ledger-08 | The application got `go`, `stop`, `go` | The purge ended the key, and the call had no ticket | The ledger remembers the nonce, and a gateway refuses such changes just after a long pause | `TestCopyOfAPurgedPublishWithoutATicketIsRefusedByItsNonce`, `TestChangeWithoutATicketIsRefusedJustAfterALongPause` |
| record-09 | A removed name was enrolled in another site | Only its own site learned of the removal | Each ledger records when it imports a removal, which covers a partition. A removal by a name without its site also tells the others, which stops the enrollment of a transfer. | `TestRemovalByNameRefusesADelayedEnrollmentInAnotherSite`, `TestRemovalDuringAPartitionRefusesADelayedEnrollmentInAnotherSite` |
| operator-09 | A transfer enrolled a key that was removed meanwhile | Any removed member passed for an interrupted transfer | The ledger refuses the transfer's removal of a removed member, unless the caller meant one | `TestTransferDoesNotEnrollAMemberThatAnotherCallHasRemoved` |
| A lead | After a 412, the Go client removed a robot that had taken the name | It repeated every change | It repeats no removal or transfer | `TestOvertakenChangeIsRepeatedUnlessItIsAStatementOrARemoval` |

The withdrawal of an immobilization had no ticket either, and now has one.

**Cost.** A client's first close or release in a site takes one more round trip, and so does each `zones close` and `zones release`. While another site is silent, the answer to a removal by a name without its site comes 1.2 s late; the removal itself does not.
An enrollment directly after the removal of its name in another site can get a 412, after which the Go client repeats it.
A ledger keeps up to 16,384 more nonces, and as many records of resources.

## What remains

- **late-copy.** A request without a ticket has no part that the ledger issued, so a copy has the same bytes whenever it arrives. A ledger with finite state that has accepted enough calls cannot tell a forgotten call ID from some new one, and must execute both or refuse both.
  Without a call ID, a copy equals the documented reuse of a key. The expected failure is `TestCopyWithoutATicketIsRefusedAfterAnyNumberOfCalls`.
- **Join tokens.** Each copy of `POST /v1/sites/{site}/join-tokens` records a token of its own. Only the answer to that copy has its secret, so a further one admits nobody, but `tokens list` shows it until it expires.
  Equal tokens would need a secret that is derived from the request, which I did not build.
