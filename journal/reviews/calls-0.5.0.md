# Model review of calls, transfers and removals

A model that wrote none of these changes tested them on real processes, and then read the changed checks.

## Finds

All are fixed: [a new site failed pending messages](../bugs/tcalls-01-new-site-fails-pending-messages.md),
[a transfer at a gateway of 0.4.0](../bugs/tcalls-02-transfer-at-a-released-gateway.md), [the second copy of a transfer](../bugs/tcalls-03-second-copy-of-a-transfer.md),
[an oversized release](../bugs/tcalls-04-oversized-release-blocks-its-holder.md) and [overridden flags](../bugs/tcalls-05-flag-cannot-be-overridden.md).

Each copy of `POST join-tokens` still records its own token, whose text only that copy's answer has. Equal copies would need a secret that each gateway derives
from the call. That was rejected without an attempt, since a logged call ID and a leaked admin token would then yield the join token.

## What held

Each case ran once or twice, without a random checker.

| Case | Result |
|---|---|
| Running Go and Python clients through a recovery from a survivor, a restore, a recovery without a log and a cold start | Each close succeeded, and each release of a closure that the history has. A publish that waited through a recovery was unknown, and its repetition was accepted. |
| Seven unusual or invalid closes and releases behind nginx | None blocked its holder |
| Resends of `app@1` after six patterns of purged messages | A 412 if a purged message may be a later version. The one after a purged message of another name was accepted. |
| 30,000 waiting messages in a restored single site, a second restore, a cold start and a removal | 30,000 `publish` and 30,000 `outcome` events. The leader had 131 MiB, and 126 MiB without the first restore. Publishing took 32 s and 23 s, in one run each on shared cores. |
| A removal, then an enrollment of that name in another site | Accepted, also while a third site was cut off |
| New clients at gateways of 0.4.0; the command and the Python client of 0.4.0 at new ones | Closes, publishes, resends, removals and enrollments worked, and the releases of the Go and Python clients |

The withholding of a refused machine's results was only read.

## Changed checks

| Check | Verdict |
|---|---|
| `TestOnlyTheFirstUrgentChangeWaitsForATicket` | As strict: one fetch, and the exact ticket of each call |
| `TestOvertakenChangeIsRepeatedUnlessItIsAStatementOrARemoval`, `TestChangeThatIsAlwaysOvertakenEndsWithTheLedgersRefusal` | The same faults. The removal has a new assertion. |
| `TestNoChangeSucceedsOnTheAnswerOfAProxy` | As strict: each change still gets the proxy's answer |
| `TestResendKeepsTheRequiredTargetsAndTheThreshold` | Three rows asserted the bug. They have exact counts, and a new row covers a stated count. |
| `TestResendReachesOnlyTheDevicesThatMissedAPatch` | As strict. `TestWiderResendReachesTheFurtherTargets` has the repetition with another scope. |
| `TestEveryLedgerExcludesAVoterBeforeItsRemoval` | As strict: the exact sequence, with one more call |
| Python's `send_order` in `fleet.py` | As strict: the example raises unless the message is complete |
| The former expected failures resend-share, operations2-1 and K35 | The same faults, and now regular assertions |
| `TestNewClassNeedsADecisionAboutClearance`, `checkTokens` | The same calls, with `--site` and `--to` given once |
| `TestHigherNumberStopsALaterRecoveryThatLackedTheCounter` (not listed) | As strict: it follows the log's new name |
| `TestArchivingChangesNoAnswer` | It was weaker. It now finishes the removals and compares at its end. |
| `TestOnlyASelectionRefusesASecondValue` (changed by this review) | Every former case, and one for an overridden flag |
| [Three property tests of imports and events](../bugs/tcalls-06-models-ignore-the-steps-of-a-removal.md) (changed by this review, and checked by nobody else) | They finish a removal before they export or compare, as the product does |
